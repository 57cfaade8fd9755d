# E3: a node was ready before its history was on its disk

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes. The journal had suspected it.

**How it showed.** A wiped replica refilled onto a slow disk and said that it was ready. The shard was killed at once, a second disk was lost, and one entry on the third was damaged. That certificate read `interrupted`, within the bounds of promise D.

**Cause.** `has_history` went by the catalog in memory. The record that names the last copied file was only staged, and a start deletes a file that no record names.
Backups already waited for that record, by a check of their own.

**Fix.** `has_history` now means that the record is durable, and the backups' check is gone. So readiness and `can-stop --wipe` wait for it. So do two others that had the same mistake:
the answer by which a leader ends a move, and the word on which a replica that its shard has left drops its copy. Reads still use the history as soon as memory has it.

A repair had it too. A checkpoint or an archive file that replaces a damaged one also counts only once a record names it, and the node reported no damage one write earlier. It now waits.

I also read the other conditions of readiness. A replica is sure only once its log is durable, and a witness only once its ledgers are.

**Options.** The report proposed to change only readiness. That would have left the move and the leaver, which delete a copy on the same word.

**Cost.** A refill or a repair ends one write later.

**A wrong guess.** I first reported one entry left to copy during that write, so that the status would say `history not yet on`. A test that hangs a log's disk, and waits for that count to reach zero, then failed.
The count is true as it was, so for that one write the status calls the replica unsure.

**Tests.** `refills::a_replica_that_has_just_become_ready_has_its_history_on_its_disk` cuts the power at the first ready step. `a_file_counts_as_damaged_until_the_log_durably_names_its_replacement` covers the repair.
