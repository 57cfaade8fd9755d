# P25: `cluster restore --after` trusted keys that its file distrusted

**Found by** a review of 0.5.0's fixes.

**How it showed.** A restored fleet's `cluster.toml` distrusted a node of the backup. After a second restore with that file, the new `cluster.toml` accepted that node's receipts.

**Cause.** The file's `distrusted_keys` only filtered its own nodes.

**Fix.** They join those of the backup, for `--chain`, for `prove` and in the new file.

**Test.** `restored_layouts::a_second_restore_from_one_backup_takes_the_chains_that_were_saved_after_the_first` now checks the new file, and failed before.

**Cost.** If `fleet trust --prune` has distrusted the first fleet's nodes in that file, chains that were saved on the first fleet are refused too.
