# A22: A restore into a mount point failed at the end, and left a hidden fleet

**Found by** a tester, a model that did not write the code, with no fault.

**How it showed.** `--dir` was an empty mount point, a link or `.`. After all the work the command said only "Device or resource busy" or "Not a directory". A hidden directory beside it kept every node's data and key.

**Cause.** A restore writes a draft beside its target, and renames it. None of those three can be renamed over. The draft's clean-up had been given up just before.

**Fix.** The message says to name a new directory inside the target, and the draft is deleted on every error.

**What failed.** To refuse early, I first removed the empty target before any copying. The next tester restored into the working directory as `../t`, which had worked: every relative path then failed.

**Not taken.** Drafting inside the target and moving each entry up would take those targets. But a crash between two moves would leave part of a fleet that looks whole.

**Test.** `a_restore_says_why_it_cannot_replace_a_directory_and_leaves_no_draft` failed before. The tester's script finds nothing left behind. It still exits with 1, since it wants the restore to succeed there.

**Refusing early.** Since 0.9.0 the restore looks at its target before it reads the backup, and changes nothing to do so. The same test names a backup that does not exist.
A bind mount of the same file system looks like any directory, and is still refused only at the end.

**A restore that is killed.** For 0.9.0, 40 restores were each given from 8 to 320 ms. Three left a target with all its files, and the others none. A trace shows `syncfs`, the rename and the parent's sync in that order; no power was cut.
A killed restore left a hidden draft, with a copy of the data and keys that no fleet uses. The draft is now named after its target, and the next restore to that target removes it, unless it is locked. `the_draft_of_a_restore_that_was_cut_off_is_in_sight_and_the_next_removes_it` shows both.
