# G8: foreign files in the index's folder

This is the row's second half.

**Found by** a tester, a model that did not write the code.

**How it showed.** A note named `2027-01-07.txt` in `log.index/` was deleted, and a folder named `2027-01-07` stopped the node.

**Cause.** Any name that began with a number and a dash was taken for the table of a group that had gone.

**Fix.** A file is removed only if it has a table's name: three numbers, and perhaps `.draft`. If the first is no group of this store, it must also open as a table.

**Test.** `files_that_it_did_not_make_are_left_alone`, which fails without the fix. It cost nothing.

**A wrong guess.** I first went by the name alone, and refused leading zeros. That still took `2027-10-11`.
