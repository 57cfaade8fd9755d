# B23: another node's file passed for the node's own

**Fixed for files that 0.4.0 numbers. Open for older ones.**

**Found by** a tester, a model that did not write the code.

**How it showed.** An archive file of a stopped node was overwritten by a peer's of the same name. The fleet was `healthy`, approvals read `no_such_item`, and a reference was approved twice.

**Cause.** A checksum is seeded with the file's number and the offset, and every store counted its files from zero.

**Fix.** Stores no longer share numbers. A new one draws its first segment's number from 2^36, and each opening skips up to 2^30 numbers for checkpoints, archives and copied segments. A peer's bytes then
fail every checksum, and are repaired like any damage. No format changed. `witness/` had the same fault, and now gets a seed too.

| Option | Verdict |
|---|---|
| The node's id in each checksum | Backups and restores move files between nodes on purpose, and tools open a store without knowing whose it is |
| An id in each file's preamble | A file of the old format would still pass in its place |
| **Numbers of the store's own** | Chosen |

**Tests.** `a_file_of_another_store_is_damage` swaps each file of a store, and the simulator's `a_peers_file_in_place_of_a_nodes_own_is_repaired` each kind in both stores. Both fail with the numbers from zero.
The script that showed the bug looks for two files of one name, finds none and exits 2. A copy that takes any peer's archive passes.

**Cost.** File names have up to 19 digits. A peer's twin in place of the open segment's stops the node if it is the longer, since it could stand for lost batches.

## Open

Files that an earlier release wrote keep their numbers. So do the segments of a store that began before 0.4.0 or was restored from a backup, since segments are consecutive. For an open segment the
twin shows the swap, and the node stops. For an old archive or checkpoint nothing does. `a_file_of_another_store_is_damage_even_if_an_earlier_release_wrote_both` is expected to fail.

I tried neither cure. One is to copy each old file under a new number at the scrubber's pace, as a refill does. The other is a digest of each in the catalog.
Comparing a file with the sizes and stamps that the catalog already has is not enough: a shorter foreign file looks like a cut one, and its blocks would be salvaged.
