# Y260: a restore took a wrong key for the shelf

**Found by** a tester, a model that did not write the code.

**How it showed.** `cluster restore --shelf` succeeded with a file that named another key. The restored fleet could then read no old payload or certificate.

**Cause.** The restore only copied the file's path into each node's settings. `fleet shelf verify` and `prune` did compare the key with the backup's.

**Fix.** The restore makes the same comparison before it writes anything. It asks no store, so it works while they are down.

**Left.** With `--fleet`, the path may exist only on the new machines. Nothing is checked then, and the status names each node with a wrong key.

**Test.** The end of `a_backup_lets_entries_go_only_once_their_packs_have_been_read_whole`.
