# Y400 and Y401: a full disk after an upgrade from 0.10.0

**Found by** a model tester on unchanged processes. No release had Y400.

| | How it showed | Cause | Fix |
|---|---|---|---|
| Y400 | Another program kept filling the disks of an upgraded fleet. A freeze got `disk_full`, and after one restart no shard served | Release 0.10.0 holds its room in one large file. A node that found its disk full gave back its last file, and so all of it | It holds all but one small file's worth again at once. From level 9 on it splits the large file beforehand |
| Y401 | `finish-upgrade` made a node with a full disk exit | The file `owner` is written outside the stores, so that write got none of the held room | It draws on the room as the stores' writes do |

**Why the split waits for level 9.** Release 0.10.0 knows only its one file. A node that went back after a split would have a sixteenth of its room, and the rest would be held for nothing.

**A failed cure.** The first mend of Y401 passed its unit test, and the node still exited. A buffered write wraps its error in one that hides the cause, so the full disk was not recognised. Hence the test on a real process.

**Cost.** One removal and about sixteen allocations, once for each node and off the event loop. It does not depend on the fleet.

**Tests.** `ballast.rs` has a unit test for each, and `full_disks.rs` has `the_end_of_an_upgrade_does_not_end_a_node_whose_disk_is_full`. The tester's two scripts, which begin on the real 0.10.0, now pass.
