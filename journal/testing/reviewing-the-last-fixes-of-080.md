# Trying to break the last fixes of 0.8.0

> A model that wrote none of them read each fix, and attacked it. It found a hang in sound fleets before that landed, answers that crossed after a fork, and one wait that is now a known issue. The final code broke no rule.

## The problem

Four known wrong answers and three stalls were mended after the [last check](the-last-check-of-080.md). That check had caught a fix which could destroy the last good copy of an entry.
So the question for each fix was whether it can lose data, or do worse than its bug. A check below is by reading alone unless it says that something ran.

## The fixes

| Fix | What we tried | Result |
|---|---|---|
| [B23](../storage/bugs/b23-another-nodes-file.md#withheld-until-it-is-vouched-for), as first written | Fleets with no foreign file, of one to five replicas, with stranded tails and power cuts during the vetting | **58 of 200 seeds hung,** all with one replica. The vetting waited for a sure witness, which waited for the withheld entries. With that wait removed, 1,500 seeds pass. The script is now `repair::sound_fleets` |
| B23, as it landed | 252 swaps of a sealed segment between two nodes, in the fleets that releases 0.1.0 to 0.4.0 wrote | Every answer was right, and no other node set anything aside. In 14 the sound segment before the foreign one was fetched again too. Six of the swaps are now a test |
| The same | A foreign segment that ends the log | Its replica waits for an operator. That is [J29](../storage/bugs/j29-a-foreign-segment-ends-the-log.md). We first proposed to believe both segments, which would have been unsafe |
| [C25](../rules/bugs/c25-a-report-outlives-a-pardon.md) | On real nodes, reports that name a rival pardon of the same number, and one that names the live pardon | The first are refused, and the last counts. With the fix taken out, the same run broke promise T 73 times. The independent check had never reported after a pardon, and now does |
| [B20](../consensus/bugs/b20-generation-repeats.md), for votes, cursors and payers | Whether a payer can wait for ever in a generation that an older release began | It cannot, since the upgrade begins another. An executor of 0.7.0 went on after a real upgrade, and paid each approval once |
| B20, for requests that sign no id | Its `interrupted` takes the place of `too_late`, and skips that refusal's gate | No leader of that generation logs such a request, so no overwritten tail holds it. The code now says so |
| [J28](../fleet/bugs/j28-a-repair-overlooks-a-stand-in.md) | Whether a node outside the placement can supply a wrong entry, or make a replica give one up | It can lend only what a checksum or a shared prefix proves, and has no say in a verdict |
| [J26](../fleet/bugs/j26-patience-outlasts-starvation.md), [J27](../fleet/bugs/j27-a-successor-with-checkpoints-to-store.md), and a newcomer's read | Whether the simulator's new report of no wait is true of real nodes, and whether two leaders can pass a shard back and forth | A real loop reports its wait in every tick. An heir must have no backlog. All three change only timing and routes |
| An inbox stream rejoins one shard | Half the independent check's streams now ask for that, and each is judged as a new stream from `missed` on | They passed, in a run with 27 batches that said `missed` |
| [A relay reports at half its block](../fleet/early-majorities.md) | Whether a gate can open on fewer answers | Only the time of a report changes |
| Python's own connections | Whether a write that was sent can pass for unsent, or an answer for that of the next request | Only a failed connection or handshake counts as unsent. A connection is used again only after one whole answer |
| The same, as a user | Names, ids, references, tokens and addresses with line breaks, spaces and accents. Expired, misnamed and untrusted certificates. A fork | Bad input and bad certificates were refused before anything was sent, and a token is cut at its first line. **After a fork, 26 of 8,215 reads gave the other process's answer,** since both used one connection. A child now drops those that it inherits, and none of 3,420 did |
| Later speed changes | A leader with no work rests, a stall ends a reading of the load, busy feeds and streams are paced, and huge pages are split | Each changes only when something happens |
| The command line's work moved into libraries | 63 commands on real nodes, of which 39 fail in eight ways, with the builds from before and after | The exit codes and both outputs were the same, but for ids and times |
| The libraries' payer and the executor share one rule | A freeze and a loss in either order | The payer now hears of the loss at the thaw, or from the feed's next page. It pays nothing in between |

## What is said to be past mending

Both cases need a request that signs no `generation_id`, and both stay listed.

| Case | Verdict |
|---|---|
| B20, if a clock was wrong | Its twin holds. Sixteen bits cannot tell all starts of one disk apart |
| B20, if the request had over a minute | Its twin holds only because 0.7.0's signing by file must go on working. Refusing such requests would close it |
| C19, within a day of the last restart | Its twin holds. Promise L forbids that twin only for a rotation that had to wait. For the others it is the manual's rule that a proved epoch could have run after the backup |

The guard for B20 has a price. After an outage of 30 s, the upgrade included, a client of 0.7.0 whose items live under a minute is refused for up to a minute.

## The independent check failed on that guard

We had told the guard's author that the check always signs the id. That was wrong: it leaves the id out of one request in four. So a short run, with the seed 922192, broke the rule on `interrupted` 291 times.
The case that we traced was such a request, signed seven seconds into a generation that a correction of the clocks had begun. Fast clocks then made it late, and it got `interrupted` in place of `too_late`, as the guard intends.

The check now allows that only for an open or a proposal with no id, past generation 0, that is too late and was due within a minute of its generation's first read.
Our first allowance, with which that record passed, also excused reads. One of the check's own lies caught that.

A full rehearsal, with the seed 749444, then met a race in the check itself. It starts an executor for half a second, only to leave a state, and took any exit code but 0 for a failure.
In that half second a decision was approved with a revoked key's vote, so the executor rightly exited with 11. That step now releases the hold and runs again, as the check's other executors do.

The same rehearsal crashed in a script whose proposal the guard had held. Its shard had been down for three seconds, but idle before that. The script now signs anew, as the refusal advises.
And a vote for a refused proposal is now `unsettled` for as long as that proposal is in time, which in the check can be an hour. So the check no longer sends such a vote again. A second model read these four changes.

## Changed tests and judges

| Change | Verdict |
|---|---|
| The tests of B23, C25 and J28 that were expected to fail | Each is replaced by a stricter one. J28's old schedule is kept as a second test |
| Scripts past generation 0 sign the generation's id | Their assertions are the same. `repeats` and `.ci/old-clients` still send requests without one |
| The readers' judge excuses what a page passed over with a `loss`, if older disks then bring it back | It is more lenient, and promise O allows it |
| The inbox's judge waits until a deposed leader has stepped down | A skipped decision is still caught at the next poll, unless it has ended by then |
| The checker lets a second rollback of the fleet bring back an expiry after an approval | It was more lenient than the manual, which named only the other order. Those disks never saw the approval, so the manual now says it too |
| The simulator starts every node before it vets their stores | The stage had broken its own premise. The wait for an absent replica has a test of its own |
| The tests of J26, J27, a newcomer's read and a patient roll call | They have the same limits or lower ones, on the same schedules or more |
| A script lets one order to rebuild be refused, if a wiped replica has heard of a term since the status was read | It names that refusal, and the next order must pass. Its seeds 367 and 383 fail on older code too: they sign for the generation that a fallback read shows, before the rebuilt shard has begun the next |
| The simulator expects no note of vetting from a store with no segment | Only the judge makes that case. Every other store is judged as before |
| Python refuses keys under OpenSSL's old encryption, and takes OpenSSH's 3DES | The test follows a change for users, which has an upgrade step |

## The runs on the final code

Each ran once, on a release build of `db03f51b`. They were pinned to eight cores of a busy 32-core machine, and other work shared those cores.

`audit/run --jobs 3` drew the seed 958103, and took 20 minutes. It made 1,299,442 calls under 99 faults, and **all 100 rules held**. No node's log has a panic.
Its record has 113 reports that name a pardon, 215 batches that say `missed`, and 1,638 refusals by the guard on requests with no id.

| Promise | Rules | Checks made |
|---|---:|---:|
| P1 to P5 | 19 | 5,589,900 |
| D | 4 | 1,359,332 |
| R | 4 | 400,140 |
| F | 6 | 443,968 |
| L | 7 | 101,102 |
| W, and inbox streams | 8 | 621,906 |
| I | 4 | 7,814 |
| O | 7 | 1,506,506 |
| U | 6 | 70,425 |
| S | 11 | 1,090,062 |
| T | 5 | 2,389 |
| Backups and outages | 8 | 31,267 |
| Access, replies and proofs | 10 | 1,429,559 |
| Recovery within 45 s | 1 | 1,367 |

It still [does not judge](the-last-check-of-080.md#what-is-promised-and-what-the-check-does-not-judge) a repeated generation's number, a misdated backup or a foreign segment. Nor has it a rule on when the guard may say `on_hold`.

`quorate bench workloads/peak.toml --nodes 5 --scale 0.1 --faults all` found **no violation in 23,074,074 records** under 51 faults, and left nothing unanswered.
It approved 643,509 decisions and executed 310 rotations, while 1,502 decisions expired, 3,574 were interrupted and 652 came too late. Its generator was 522 ms late at p99, so it called its own rates and waits void.
The run before had 3,790 expired, 51 interrupted and 9 too late. We did not trace that difference.

`quorate demo` exited with 0.

A running cluster of 0.7.0, with five nodes and about 60,000 decisions, was then stopped and upgraded. It was healthy two seconds after its start.

- Three certificates from before were the same afterwards. Open decisions passed with a vote from either release's client, and an open proposal executed. One that was waiting read `interrupted`.
- An executor went on from its old state, and in all paid each of 217 approvals once. An old reference found its decision.
- Each disk in turn was wiped and refilled. An export then still verified, with all 217.
- The bench of each release found no violation on it, and 0.7.0's backup restored.

## A later run that failed

After the [cure for C26](open-seeds.md#the-last-run-of-080), the full check ran again with seed 135401. It had seven jobs in place of three, beside a sweep of seeds, a peak and CI, at a load of up to 160 on 32 cores.
It made 1,410,842 calls under 97 faults, and **failed** in the plan `backups`.

An executor had 45 s to catch up. Its first life and the release of 403 held approvals took 44 s, so the limit ended the plan before a second life could finish.
That broke the rule on time once, and the rule that the executor runs every approval 478 times. The evidence keeps 20 of those, and the one that we read is of an approval that had not been run. The six rules on backups were not reached.
The same limit was [missed under load before](checking-vouching-and-ticks.md). It was not changed.

To test that cause, we ran that plan alone, once, with the same seed and binary (`fac902cf`), beside CI only. It passed in 117,686 calls, the rules on backups included. That does not make the full run a pass.
