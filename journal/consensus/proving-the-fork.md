# Proving where two timelines part

> From level 8 a shard's ledger gets the hashes of its outcomes, and a log of another timeline keeps just what those prove (M13, M104, V3).

## The problem

An operator keeps a timeline that is on no replica of some shard. The only logs are then those of the abandoned timeline. Their decisions from before the fork must stay, and the later ones must not stand.
Release 0.9.0 found the fork by counts of outcomes, since the ledger had hashes only at the end of a generation. [Each fix of that guess](bugs/m13-a-timeline-with-no-replica.md) left a remainder:

- Machines that resume with their memory repeat every count. Two tests were expected to fail: one lost the past, and one let abandoned approvals stand.
- A study of restarts found a third case with no snapshot in it (V3). If the kept side changed its leader just after the copy, approvals from before the fork read `interrupted`.
- A salvage dropped all that was not archived if it had no record of its generation's end, or if its log had not marked its own generation as witnessed ([M104](bugs/m104-a-lagging-kept-replica-costs-the-past.md)).

## Options

The study approved 100 decisions, forked, and let the kept side approve 100 more before it rotated. The first three rows have its figures.

| Option | Of the 100, it keeps | Verdict |
|---|---|---|
| The counts, as in 0.9.0 | All after a copy of disks, and none after a resume | It can let abandoned approvals stand |
| Hashes with each rotation | None in either case | It passes both old tests, which is why the journal had proposed it. A late rotation's hashes all lie past the fork |
| The same, and one hash a minute | All if they were 130 s old at the fork, and none if 5 s | **Chosen,** with the changes below |
| A record as soon as a shard falls quiet, from a bucket of tokens | Not built | A quiet shard would lose nothing. But every rollback of a few seconds would become a salvage, and a fleet's shards would all record as a load begins |
| The whole ladder of 28 hashes in each record | Not built | By calculation it saves a busy shard about a third of the minute, for four times the record's bytes |
| Proof alone, in every salvage | Not built | It is one rule, but an ordinary rollback would lose a minute that its log still has |

## What was built

- **`Record::Outcomes`** has the hashes of the last eight outcomes that no record has yet. So the first record after a fork still proves the whole past of a quiet shard.
- **The leader asks for it** by a command, within a minute of the first outcome that lacks one. The prototype looked only as it applied an entry, so a shard that fell idle never recorded its last outcomes. One record at a time is on its way, and no answer waits for it.
- **A rotation takes one along,** since it goes to every witness anyway.
- **The witnesses thread the records on a skip list,** with the code that threads a committee's links. A salvage bisects those of the fork's generation. The prototype read the whole ledger.
- **A record inside the prefix that both ledgers share needs no read of the archive.** So an ordinary salvage reads at most a few hashes, and a damaged archive costs it nothing.
- **A log that merely lags keeps everything.** While only disks go back, a generation has one sequence of outcomes. So the proof is demanded only on a sign of a second timeline: the operator's word, a record or a hash that differs, or a later generation with no record of this one's end.
- **`Record::Salvaged`** has the last outcome that a salvage kept. Without it, a second rollback to the same disks would hide decisions that had been readable after the first.
- **An outcome's hash now covers its epoch.** Both timelines can approve one request under rival epochs with the same number, and the archive would then give a certificate under the wrong one. It still fits one block of SHA-256, and one allocation takes the place of two.

The rule by counts is left in `legacy/counts.rs`. It judges a fleet at level 7, and the outcomes from before level 8, for which no ledger could get hashes in time. Without it, a fork from before the upgrade would lose its whole generation.

## Wrong guesses

- **That M104 was all in the rule of the fork.** The test of a log that had not marked its generation still failed with the proof in place. Its checkpoint refused to archive anything until the generation was witnessed. A salvage's checkpoint now archives what the fleet is proved to share.
- **That a timer for each shard would do.** A lone record costs each node [four syncs](../fleet/one-machine.md#counting-the-syncs). With 50 busy shards and 3,000 nodes on one disk, that is 10,000 syncs a second by calculation. So all shards now keep to six moments a minute by the time of day. In the simulator, 24 shards' records then took 9 writes of a witness.
  A single moment would share more. But a record could then follow its outcome at once, and whether a short rollback is seen would depend on the second at which it happened.

## Cost

These are from the simulator, on a busy machine. No fleet of 3,000 real nodes was run.

| | |
|---|---|
| On a witness's disk, with its twin, its state and its checkpoints | 376 bytes a record, over 20,000 records that each had a write of their own. That is 0.2 GB a year for each busy shard |
| In a witness's memory | The end of one list for each shard, and the store's own index |
| To find one of those 20,000 | 43 µs, with the store in memory. A salvage finds about 15 |
| 300 nodes, one shard, and 2,400 decisions in two minutes | 425,543 steps with its two records, and 417,830 without |
| An idle shard | Nothing |

A copy of disks can now lose the last minute before the fork, where the counts kept it. That is the price of never letting an abandoned approval stand.
One gain was not sought: a shard that goes back by over a minute of decisions now knows of its loss, and holds references.

## What no design can keep

Both are in [the promises](../../docs/promises.md#if-a-timeline-is-given-up), and `timelines/proofs.rs` runs both executions of each.

- **The last interval.** An approval comes just before the copy, or just after it on the abandoned side. The abandoned logs are the same, and the kept side has had nothing witnessed that depends on it.
- **No log.** A hash cannot give back a decision.

## Checks

Both expected failures pass unchanged, and so does V3's schedule. The random forks now demand their past after resumed machines too, and draw changes of leader and late rotations. Ordinary seeds draw waits of 0.1, 1, 5 and 60 s, and the 1,500 from 810000000 pass.

| With this taken out | Of the 40 random forks, these fail | Scripts that fail |
|---|---|---|
| The proof, so that counts decide | 10 | 10 |
| The records | 11 | 13 |
| The doubt about a generation with no recorded end | 0 | 1 |
| `Record::Salvaged` | 0 | 1 |
| The epoch in the hash | 0 | 1 |

Each is a planted bug in `mutants/bugs/timelines.toml`. The ordinary seeds were not run against them: their checker excuses `interrupted` after a loss of the fleet's disks.

## A hash for each outcome

All above describes the first version, whose records had eight hashes. It lost the last minute after a plain copy of disks, where 0.9.0 had kept it, and a second reader refused that.

The copy's log ends at the outcome at which it was made. The kept timeline cannot know that place, and only a hash at that very place proves it. So no short summary will do: whatever tells an approval before the copy from one after a resume takes some bits for each outcome.

| Option | Verdict |
|---|---|
| Believe the counts again if the abandoned side began with a restart | It may have resumed, approved and then restarted. Its log is the same |
| Record sooner | It shortens the minute and does not end it, and it turns more short rollbacks into salvages |
| A hash for every outcome, however many | By calculation 12 TB a year on each node at the peak, since every node stores every record twice |
| **A hash for every outcome up to 128 a record, and evenly spaced ones beyond** | Chosen. A shard with up to 128 outcomes a minute loses nothing, and a busier one under a 64th of a minute |

The state gathers the hashes as outcomes are numbered, and drops every other one whenever it has too many. The end of a generation records those that are waiting. A salvage bisects a record's hashes, so it reads the archive about eight times.
By calculation a full record takes about 1.9 kB of a witness's disk, where it took 376 bytes. That is 1 GB a year for each busy shard. Storing the numbers as differences would save a third of it, and was not done.

The attack on this design refused to call the spacing unavoidable, and it is right. The promises list it as a choice.

## A log that nobody gives up

After a resume, an abandoned log's ledger can be a mere prefix of the kept one. It then passed for a log that lags, and kept an approval by a key that the kept timeline had removed.
But a record of outcomes says exactly how many the shard had, since it is made as its entry is applied. A log that lacks the record and has more outcomes cannot be lagging. A rotation says the same: it comes without a record only if every outcome had one.
The attacker objected that this reads a fact from an absence, which is false of rotations at level 7. But a log with an entry of level 8 that lacks a rotation of level 7 is not lagging either. A record for every rotation would double a witness's entries in a storm.

What is left is a kept ledger with no hash and no rotation since the fork, or an abandoned time that ends between two spaced hashes. Marks could carry hashes too, but they are kept as a bare count because they are so many.

## Forks from before level 8

The counts still judge these. If the kept timeline has since reached level 8, its first record has the whole ladder of earlier hashes, and one that differs now overrules the counts.
Otherwise the two executions in `a_fork_at_level_7_is_judged_by_counts` leave the same evidence. The attacker noted that this proves only that both get one answer, and that `interrupted` is the safe one. We keep `approved`, as 0.9.0 does: the other answer would hide the whole generation after every plain copy, to guard against a resume.

That choice was weighed once more for 0.11.0 (K26), and kept. `interrupted` is not safe in both executions, since in the first it loses every confirmed decision of the generation. A hold on those approvals would be, but no node of level 7 could record one.

A second reader objected that the other half, in which the counts hide earlier decisions, had no execution, and that no test compared the evidence. `proofs/level_7.rs` now has three pairs. Each compares all records of the kept ledger, and every byte of the abandoned replicas' disks.

| After the approval, the abandoned side | In both executions it reads |
|---|---|
| Restarts | `approved` |
| Rotates in the same generation, as the kept side does | `interrupted`, like all of that generation |
| Makes a rotation that the kept ledger has too, and then another | `interrupted`, like all of that generation |

We had guessed that the ledgers would be equal at once. They were not, since a link has its date, and a term's first mark has its entry. So the machines resume with their clocks, and the test tries again until a rotation falls on a fixed entry and millisecond.

The third pair is the weakest. It shows that a shared record is no *proof*, but its second execution needs the same requests to reach both sides in the same millisecond. A design that accepted that risk could keep the decisions from before the last shared rotation.
It would have to find that record from the log's archived proposals, and count the outcomes before it from their votes, since level 7 stored neither. We did not build it.

| With this taken out | Of the 40 random forks, these fail | Scripts that fail |
|---|---|---|
| All hashes but the newest | 10 | 6 |
| The check for a log that ran past a record | 0 | 2 |
| The check of the counts | 0 | 1 |

## A log on a node that the shard has left

The kept timeline can have moved the shard off every node that has a log in the abandoned one. Its voters were then empty, elected one of their own, and began anew with no past.
From level 8 [the best abandoned log leads, wherever it is](the-best-last-resort.md).
