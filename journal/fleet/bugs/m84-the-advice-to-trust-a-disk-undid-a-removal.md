# M84: the advice to trust a disk undid a removal

**Found by** a model tester, on real processes. It came with the last fix of [E8](e8-a-copy-under-a-mount-point.md).

**How it showed.** Under 0.8.0 the nodes had refilled under their mount points, and still ran there. After the upgrade they waited, and advised mounting the disks and `--trust-disk`. The fleet then served an old epoch.

**Cause.** I had assumed that the disk is always the newer one. So I had folded "it is older than the last start" into "cannot tell", and the first start overwrote that date.

**Fix.** The list keeps the date until a directory counts. One that is older is marked blank when it is first seen, and `--trust-disk` refuses it. The log, the status and the manual ask for the directory on which the node last ran.

**Cost.** A true disk whose dates are wrongly old takes `--accept-empty`, as before that fix.

**Left.** Without a list, or with wrong dates, the word is believed.

**Test.** `no_word_makes_a_directory_count_that_missed_the_last_start_of_the_last_release`.

**Why what is left has no test.** With no list, or with dates that fit, the node has the same files whether the word is true or not. `nodes_that_keep_no_list_of_peers_come_back_from_a_power_cut_by_a_word_that_holds_once` demands that it is believed, so no code could pass a test that demands the opposite.

**Since 0.10.0** no date is read. [A token](../a-token-names-the-disk.md) refuses the word for an older directory, and a test shows both executions of what is left.
