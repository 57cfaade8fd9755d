# P14: `cluster restore --chain` refused a true export

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A node that joined after the backup gave the export's receipt. `verify` took the file, but the restore said that the receipt was not a trusted node's, and so lacked the export's revocation.

**Cause.** The reader knew the roster's history only as a field of a saved chain. An export has it on a line of its own.

**Fix.** It takes both, and so does `committee prove`.

**Test.** `audits::a_restore_takes_an_export_whose_receipt_is_by_a_key_that_is_newer_than_the_backup` failed without the fix.

**Cost.** None.
