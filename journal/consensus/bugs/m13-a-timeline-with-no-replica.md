# M13: keeping a timeline that no replica holds loses the decisions from before the fork (open)

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.

**How it shows.** Two timelines meet, in a fleet with more nodes than replicas. The operator keeps one that is on no replica of some shard, so every replica of that shard runs `--give-up-timeline`.
All the shard's decisions then read `interrupted`, also those from before the fork. The runbook said that only what happened in the other timeline is lost. No answer is wrong, and the bytes stay in `log.aside-N`.

**Cause.** The command drops a whole log if that log began in the ledger that is given up.

**Why it is open.** These were weighed by reading. None was built.

| Option | What speaks against it |
|---|---|
| Keep the logs, and let the shard salvage them | A salvage keeps what was archived. So an approval of the abandoned timeline would stand, under an epoch that had ended in the kept one. The test forbids that |
| Cut each log where the timelines part | The command runs on a stopped node, which holds only its own ledger, so it cannot know that place. A checkpoint after it cannot be undone either, unless the log is whole from its first entry |
| Let the salvage drop what was archived after that place | It could be exact. It needs a hole in the archive by index, on which all replicas agree, in the feed, the references and the certificates |

**What was done.** `fleet status` names such shards beside each timeline, before the operator chooses, and the runbook says what it costs. That is a warning, and no fix.

**Tests.** `timelines::archives::giving_up_a_timeline_keeps_what_was_approved_before_the_fork` is expected to fail. `a_timeline_without_a_replica_is_marked` checks the status.
