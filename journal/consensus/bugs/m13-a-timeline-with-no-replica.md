# M13: keeping a timeline that no replica holds loses the decisions from before the fork (partly open)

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

**What is left.** Only the first of these has a test. The others are by reading.

- If the copy was of a running fleet, and the abandoned timeline is the one that ran on, a committee that rotated there loses all its decisions. Nothing proves which of its epochs are from before the fork.
- Where the kept ledger does not say how far the last common generation came, only what was archived at its end is kept. That is so if the kept timeline ran on, or began with a salvage or below level 7. If the abandoned one ran on in that generation, what it archived there stands.
- Logs below level 7 are dropped as before, and those of a shard that has moved since the fork [yield](m38-an-old-log-outranks-a-move.md).
- If the timelines parted by machines that resumed with their memory, no generation began at the fork, so abandoned decisions can stand.

**Tests.** `timelines::kept_logs` has nine shapes of fork, and reads by id, by reference, in the feed and in the history. It replaces the test that was expected to fail, which gave up the logs.
`so_it_does_for_a_committee_that_rotated_in_an_abandoned_timeline_that_ran_on` is expected to fail. `a_timeline_with_no_replica_keeps_the_decisions_from_before_the_fork` follows the status on real processes.
