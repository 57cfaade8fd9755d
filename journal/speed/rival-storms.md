# Storms of rival proposals

> What makes a storm of rival proposals dear, and what was cut.

The aim: beside half the peak, 1,500 committees a second each get five rival proposals for 5 s (`workloads/rivals.toml`).
Rotations keep a p99 under 250 ms, and other writes under twice their calm one. **It is not met yet**; see the end, and [the meter](../serving/load-control.md) that has since spared the bystanders, and [what made governance cheaper](cheap-governance.md).

Every member votes on every rival, so the storm is 7,500 proposals and about 140,000 votes a second. At first, on five
8-core machines, it took the p99 of every kind of request to between 7 and 12 s.

CPU figures below are seconds of `perf` samples, summed over five nodes on one shared machine with IFMA, for a third of that
storm (12,500 proposals). The machine was overloaded, so its waits meant nothing, and like runs differed by a third.

## The causes

| Cause | How it showed | Cure |
|---|---|---|
| Each key of a proposal was checked alone, at 40 µs | 11.0 of the fronts' 25.4 s in `curve25519-dalek` | Multiply by the group's order in the engine's lanes: 1.2 s |
| Every replica checked each proposal alone, and each entry's votes in one small call | 4.7 s of the loops in the engine | Audits: 1.7 to 2.0 s with all that they call |
| The leader's window priced time as if it were bytes | Rotations waited 6 to 8 s while reads waited 0.3 | Cheaper votes, and a quarter of the price once sealed |
| An audit that met a new key waited for the verifier's write lock, and so for every front's round | Waits for a futex under the audit | It only tries the lock, and does without the tables if that fails |
| A vote was a chain of waits for memory, and a search through all earlier votes | 2.1 s to apply commands, apart from audits | Prefetching and a filter: 1.7 s |
| A backlog made each request dearer: turns are trees, and each tick rebuilt them | 8% of a saturated loop | Only a request that has to wait takes turns |
| The generator ran one lane, whatever the storm | Its own lag | Proposals and large committees count towards its lanes |

## Keys

| Option | Verdict |
|---|---|
| Check only the keys that a proposal adds | Only the shard knows the parent, so it would run on the loop: 40 ms for 1,000 new keys |
| Remember the keys that were sound | Not built. A node meets most keys first in the storm, and the memory needs a bound |
| **Check eight at once** | Chosen. It has no state. Odd encodings go to the reference, as odd signatures do |

## Audits

Replicas check a rotation's signatures again so that one node's bad memory cannot put a link in the chain that never verifies.
For that it is enough to check before the signatures *have an effect*. Four rivals of five never get so far.

| Option | Signatures a second on each replica | Verdict |
|---|---|---|
| Each as it is applied, as before | About 125,000, in 7,500 lone calls and an entry's handful at a time | A call costs eight lanes and an inversion, however few it has |
| The same on another thread, while the entry is replicated | The same | Not built. It keeps all the work, decodes each entry twice, and makes applying wait for a thread |
| **Only when votes would pass or end a proposal** | About 22,000, in 1,500 calls | Chosen |

- A committee of 1,000 would then stall every replica at its last vote. So an audit also follows every 32nd vote, and each by a P-256 key.
- *When* to audit follows from the log alone, so all replicas strike a forged vote at the same entry. How much a replica has
  audited is not stored: after a restart it checks true signatures again, which changes nothing.
- Entries of earlier releases are applied by their own rule, since a replay must skip what they skipped.
- The price: a vote that its node wrongly let through shows as counted until the audit, as it always has on a decision.
  At first it also cost the member's true vote. [Forged votes](../rules/forged-votes.md) has the cure.

## The window

Heavy requests may have 512 KiB of cost behind barriers, so a shard takes that much for each commit. A vote cost 4,400, so the
storm asked for 700 MB a second of 20 shards, which they cannot give once commits take 15 ms. That is the wait with cores to spare.

With audits a vote costs about 1,200. I thought that was enough, but it only moved the cliff to commits of 40 ms, and a busy
loop passes that. The window has two jobs: to bound one entry's time, and the bytes in flight. A rotation's requests now pay in
full for the first, and a quarter for the second. In the simulator, with syncs of 40 ms, 240 proposals of 64 members took 310 ms, and now 144.

## Large committees

`assemblies.toml` was slow for another reason. A decision knew its voters by 64 bits, one for each seat modulo 64. Among 400
seats these soon fill, and then each vote read all the earlier ones, on every replica: 2.8 of the loops' 7.3 s. From the 64th
seat on there is now a bit for each, in front of the packed votes and never stored, so a small committee's decision keeps its size.

Side by side at 0.3 of that workload, in one run on the overloaded machine, a core then carried 271 decisions a second, against 233 for
0.2.0 and 135 for 0.1.0. The medians of a vote were 59, 319 and 463 ms. Other changes to the loop are in those figures too.

## Wrong guesses

- The intake's helper thread. A proposal went there only from 32 members, and these have at most 31.
- The witness. All its work for links was about 6% of the loops, a good part of it in growing buffers. Those are now sized
  at once. A link is still encoded for its digest and again for the disk.
- The whole proposal in each vote's reply. It is a tenth of the fronts' time, and they have room. It costs the *client* more: a sixth of the generator's.

## What is left

On five machines, one run each. These are p99s in the storm, in ms; calm, each is about 15.

| Build | Rotation | Vote | A decision's last vote | Open |
|---|---|---|---|---|
| Before | 10,400 | 11,000 | 7,700 | 9,500 |
| Keys in lanes, audits and cheaper votes | 6,600 | 6,100 | 320 | 7,300 |
| And the wider window | 1,900 | 1,700 | 310 | 9,000 |
| And the lock, the waits for memory and the turns | 2,000 | 1,600 | 340 | 7,600 |

The last three cures did not show. In the third run, loops were 92 to 98% busy: each
node applies every vote of the storm on one thread, and no single function had a tenth of that. Opens wait longest because a
node with a busy loop sheds and paces them. The next steps, in order of expected gain:

1. Log a vote on a proposal as a decision's is logged: a seat and a weight that the leader has found, with the signature as
   evidence. A follower then visits no epoch. That needs a new stored format.
2. Build a winner's tables on another thread, before its audit. They are two thirds of its cost.
3. Let a client ask for the tally alone, which also spares a forwarding node from decoding the epoch on its loop.
