# J34: checkpoints starve a refill

**Found by** the simulator, in seed 310074905 at `db03f51b`.

**How it showed.** Three nodes had to copy the histories of twelve shards. Each shard stored a checkpoint every 300 ms, on disks whose jobs took up to 50 ms.
Eleven histories were whole by 20.5 s. The twelfth was whole on one node at 50.6 s and on another at 79.7 s. The third node still lacked it when the judge stopped. Every shard served meanwhile, and no answer was wrong.

**Cause.** A store runs one background job at a time, and `Store::take_background` puts checkpoints before copied history. Here checkpoints came as fast as the disk stored them.
The third node was lent its first piece at 19.3 s, and never asked for a second. We first suspected the lenders, but printing each answer showed that they were no longer asked.
The default of a checkpoint every 30 s or 2 MiB leaves a disk far more room than this seed did.

**Fix.** We first swapped the two, to prove the cause. All three nodes were then whole by 20.6 s. But that order could starve checkpoints during a long refill, so they now take turns.
A checkpoint can so wait for one more piece of history.

**Test.** `past_seeds::a_refill_ends_though_checkpoints_keep_the_disk_busy`. Without the fix, a wiped replica still lacks 66 entries after a minute of load.

**The same mistake elsewhere.** Compactions and the scrubber still came after both, so a disk that checkpoints kept busy was never scrubbed. All four now take turns, and a checkpoint can wait for one step of each.
The test is `the_scrubber_finds_damage_though_checkpoints_keep_the_disk_busy`.
