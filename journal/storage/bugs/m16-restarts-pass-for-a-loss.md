# M16: many restarts passed for a second loss, and stopped repeated backups

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.
A tester of 0.8.0 had suspected this one from reading.

**How it shows.** A shard has been restored, or has lost data, and has since restarted 256 times. After each further restart, a backup into the same directory is refused: "it has lost data or been restored".

**Cause.** A backup knew a new loss by the end of the last one. A shard keeps 256 gaps and then merges the oldest two, which moves that end.

**Fix.** The manifest also records the shard's generation. A moved end is no loss if the shard has been through that generation, and no later one began with a loss.

**Cost.** The manifest has one more field for each shard. Release 0.8.0 would refuse it, so it is written only from level 7 on, and until then the refusal stays.

**Test.** `backups::no_number_of_restarts_passes_for_a_second_loss`, which also checks that a true second loss is still refused.
