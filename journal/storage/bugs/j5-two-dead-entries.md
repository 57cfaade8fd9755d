# J5: Two entries with no good copy stopped the feed and backups

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** Two entries were damaged everywhere, and a disk was then replaced. The feed stayed `busy` and backups failed, while the status said `healthy`.

**Cause.** A rewrite stopped at the first hole, so the second was never found to be lost.

**Fix.** Each spoilt entry is wanted by itself: [holes](../holes.md).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script stopped because an executor now needs `--genesis`. A copy that gives it passes. All 60 approvals are paid.

- [`two_entries_with_no_good_copy_stop_no_backup_and_no_reader_once_every_disk_is_replaced`](../../../crates/quorate/tests/users/backup_files.rs)
- [`two_entries_with_no_good_copy_cost_two_proofs_however_many_disks_are_replaced`](../../../crates/sim/tests/scripts/lost_entries.rs)
