# A10: A first backup did not sync the name of its directory

**Found by** a tester, a model that did not write the code, from a trace of its calls. On a file system that does not order such writes, a power cut could take the whole backup after the command had exited with 0.

**Cause.** It synced its files and its own directories, and not those above, which it may have made. [A6](a6-a-copied-directory-is-not-synced.md) and [S7](../../clients/bugs/s7-watch-state-sync.md) were the same mistake.

**Fix.** It syncs every directory that leads to it, as a node does.

**Test.** `pins::a_first_backup_syncs_the_folders_that_it_makes` failed before, and the tester's script now passes. Neither cuts the power.

**Cost.** A few syncs for each backup.
