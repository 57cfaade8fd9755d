# M13: keeping a timeline that no replica holds loses the decisions from before the fork

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.

**How it showed.** Two timelines meet, in a fleet with more nodes than replicas. The operator keeps one that is on no replica of some shard, so every replica of that shard runs `--give-up-timeline`.
All the shard's decisions then read `interrupted`, also those from before the fork. The runbook said that only what happened in the other timeline is lost. No answer is wrong, and the bytes stay in `log.aside-N`.

**Cause.** The command drops a whole log if that log began in the ledger that is given up.

**Fix**, at level 7.

- Each new generation records in the ledger how far the one before had come. So a log of another timeline can find the last outcome that both have.
- Its salvage first archives up to there, and then logs a cut. Every reader of the archive passes over the later outcomes, and over all the old proposals.
- A committee that rotated in the abandoned time keeps its slot, if the kept ledger holds all that the log had marked at the fork.
- `fleet status` adds `--keep-logs` to the command for such shards.

The cut applies to any log whose marked ledger the fleet lacks, with or without the option. Such a salvage used to keep the abandoned time's archived decisions.

| Option, weighed by reading | What speaks against it |
|---|---|
| Keep the logs, and salvage them as before | An approval of the abandoned timeline would stand, under an epoch that had ended in the kept one |
| Cut each log where the timelines part | The command runs on a stopped node, which holds only its own ledger. A checkpoint cannot be undone either |
| Hide only the generations that the ledger lacks | If the copy was of a running fleet, the fork lies within a generation |
| Widen the salvage's hole in the outcome numbers | The running hash at its start has left memory. A filter leaves numbers and hashes alone |
| Keep every log, with no option | Machines that resume with their memory use one term in both timelines. A kept log could then follow a live replica whose entries differ |

**What it cost.** One more ledger record for each generation, up to 64 heads in each checkpoint, and an option that the operator must copy from the status. A page of history reads through all that is hidden, which was not measured.

**What that left.** Only the first of these had a test. The others are by reading.

- If the copy was of a running fleet, and the abandoned timeline is the one that ran on, a committee that rotated there loses all its decisions. Nothing proves which of its epochs are from before the fork.
- Where the kept ledger does not say how far the last common generation came, only what was archived at its end is kept. That is so if the kept timeline ran on, or began with a salvage or below level 7. If the abandoned one ran on in that generation, what it archived there stands.
- Logs below level 7 are dropped as before, and those of a shard that has moved since the fork [yield](m38-an-old-log-outranks-a-move.md).
- If the timelines parted by machines that resumed with their memory, no generation began at the fork, so abandoned decisions can stand.

**Tests.** `timelines::kept_logs` has nine shapes of fork, and reads by id, by reference, in the feed and in the history. It replaces the test that was expected to fail, which gave up the logs.
`a_timeline_with_no_replica_keeps_the_decisions_from_before_the_fork` follows the status on real processes.

## The second fix: no option

An option that the operator must copy left the default unsafe, so `--keep-logs` is gone.

**Fix.**

- The command keeps every log that loads, and marks it as abandoned in its claims. Such a log is a last resort. It yields to any elector with another log, and is set aside by any leader that did not poll as abandoned. That removes the objection in the table's last row.
- Like an empty replica, it goes only by the voters that are on record. So a move in either timeline no longer costs the past, as long as one voter of the kept placement has a log. The log of an abandoned rebuild makes way.
- The record of a generation's end has the running hashes of its last outcomes, and the salvage looks them up in its archive. A match proves the outcomes and their epochs to be common. A mismatch shows that both timelines ran on, as after machines resumed with their memory.
- Where nothing says where they part, all of that generation is hidden. It used to stand.
- If the kept timeline ran on from a copy, all of the copy's outcomes are kept, and not only the archived ones.
- Below level 7 the command refuses, unless it is given `--drop-logs`.

| Option, weighed by reading | Verdict |
|---|---|
| Give the kept log a last entry of a new life | Every replica would write another, and its uncommitted tail would pass for committed |
| Set every abandoned follower aside, whoever leads | It needs no bit in the poll, but leaves one copy of the history until the others have refilled |
| Keep a ledger head for each of the last rotations | It proves the epochs too, but only for a bounded number, and sees no resumed machine |
| Below level 7, keep the logs and wait for `finish-upgrade` | The kept ledger has no ends of generations there, so little could be proved. And 0.8.0 would take such a log for a live one |

**Cost.** Up to 29 hashes in the ledger for each generation. A salvage after a fork reads a few parts of the archive on the loop, which was not measured. A runbook of 0.8.0 needs one more option during the upgrade.

**What is left.** The first has a test, and the others are by reading.

- If the abandoned timeline ran on without a restart, and the kept one has no record of that generation's end, the generation's decisions read `interrupted`. That is so after machines resumed with their memory, until the kept side restarts, or if it began with a salvage or below level 7. The witnesses hold nothing about decisions, so the log could have parted at any of them.
- If both ran on, the decisions between the highest hash that agrees and the fork are hidden too.
- If machines resumed, and the abandoned side then restarted before it had anything witnessed, its decisions in between can pass for common.
- The past is lost below level 7, or if no voter of the kept placement has a log. An abandoned log also yields to one that has merely lagged since before the fork.

**Tests.** `plainly_giving_up_a_timeline_keeps_what_was_approved_before_the_fork` and `so_it_does_for_a_committee_that_rotated_in_an_abandoned_timeline_that_ran_on` were expected to fail.
`kept_logs` also has moves, a rebuild, resumed machines and random forks, and the ordinary seeds now give up a timeline in this way. `so_it_does_if_the_kept_timeline_has_not_restarted_since_they_resumed` is expected to fail.

## Why the rest has no fix

This argument is a model's, and has had no second reader. Take two executions that differ only in when the machines were copied.

| | First | Second |
|---|---|---|
| Before the copy | X is approved | Nothing happens |
| The abandoned timeline | It goes on | X is approved, and it goes on |
| The kept timeline | It has nothing witnessed that depends on X, and loses every replica of the shard | The same |
| What X must read | `approved` | `interrupted` |

The abandoned logs are equal, since a machine cannot tell that it was copied. So are the kept disks, since an approval reaches only its shard's replicas. Any rule thus errs in one of them.
A restart at level 7 escapes that, because it has the end of the generation witnessed before it serves. Machines that resume do not know that anything has ended, a salvage may have no log from which to tell, and level 6 has no such record.
If the shard has left all the nodes that have a log, or the logs were dropped, no voter has the decisions at all.

Only a witness for every outcome would part the two, and [that was ruled out](../rollbacks.md#options): votes must go on without the fleet. These would narrow it, and were weighed by reading:

| Option | What it would cure | Why it was not built |
|---|---|---|
| Put the running hashes into the ledger with each rotation | Both tests that are expected to fail, since their kept side rotates | Up to 29 hashes for each rotation, on every node and for ever. A shard that does not rotate gains nothing |
| Have a salvage record the hashes of what it kept | A kept side that began with a salvage of a log that lagged | It needs another kind of record, since that is only a lower bound. As an end, it would cut off true disks that return |
| Have the operator name the time of the copy | All, if the operator and the clocks are right | A wrong date would let abandoned approvals stand |

## At level 8

The ledger now gets hashes by the clock, and [a salvage keeps what they prove](../proving-the-fork.md). The argument above is right, but it covers only what follows the last hash that was witnessed.
