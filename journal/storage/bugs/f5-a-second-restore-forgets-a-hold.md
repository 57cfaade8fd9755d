# F5: A second restore forgot the hold of one by commit 1b36d3dd

**Found by** a model tester of [F4](f4-an-upgrade-calls-a-restored-life-lost.md)'s fix, which did not write the code.

**How it showed.** That commit restored a fleet while the old one approved a payment, and backed it up. This release restored the backup, and called the time of the payment complete.

**Cause.** Only a running leader made up for a hold that was never noted, and only for the last restore.

**Fix.** A restore notes it first. It ends by the deadline of the order that closed proving, which the backup's witness holds.

**Test.** `formats::restored::its_backup_its_home_and_its_executors_state_keep_their_meaning` fails without it. The tester's script now passes.

**Cost.** That of F4.

If that commit itself restored twice, see [F6](f6-two-restores-by-0-4-0.md).
