# S7: a watch's state was written with no sync of its directory

**Found by** a tester, a model that did not write the code, by reading.

**Cause.** The file was synced and renamed, and the rename was not. After a power cut a new state could be gone, and the next watch would begin at the present.

**Fix.** It is written by `files::write_checked`, which syncs the directory.

**Test.** `pins::a_pin_and_a_watchs_state_are_synced_before_they_are_relied_on` checks the syncs and their order. None cuts the power.

**Cost.** One more sync for each save. A state file keeps a mode that its owner gave it.
