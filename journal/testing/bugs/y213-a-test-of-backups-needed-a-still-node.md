# Y213: a test of backups needed a node that had stopped writing

> Fixed in the test. It took for granted that the witness's file does not change between two backups, which a timer of 300 ms had made true.

**Found by** CI, and once by a model that was fixing something else, both on a busy machine.

**How it showed.** `damage_is_found_and_a_second_backup_copies_only_what_is_new` failed because the second backup copied all 5,536 bytes.

**Cause.** That fleet has two files: the open segment of its log, and that of its witness. A file that has grown is copied whole. We took backups back to back from three such fleets, just after a founding. In all three, both files grew between the first two backups. This is one of them.

| Backup | Log, bytes | Witness, bytes | Copied |
|---|---|---|---|
| 1 | 1,905 | 2,881 | Both |
| 2 | 1,997 | 2,910 | Both |
| 3 | 2,026 | 2,910 | The log |
| 4 to 22 | 2,026 | 2,910 | Nothing |

The 29 bytes are the empty batch that a store adds once it is idle. A backup pauses for at least 600 ms before it lists the witness's files. While the witness added that batch after 300 ms, its file was therefore final in the first backup, and the test passed by that file alone. [Leases ahead](../../fleet/leases-ahead.md) made the time one second, so the batch can now fall between the two backups. The backup is right to copy the file again.

Our first guesses were a checkpoint, a record of outcomes, and the saving of news. None is needed: in these runs the empty batch was all that the witness wrote.

**Fix.** The test repeats the backup until one copies nothing at all, which must happen within 30 backups. The old test was content if one file of the two was spared. Another model has checked that the new one is as strict.

**The same mistake elsewhere.** The only other test that reads `new_bytes` is in `backup::ages`, and its fleet has sealed files. A search of the tests of real processes found none that waits for the empty batch by the clock.

**Cost.** The test takes a second or two longer.
