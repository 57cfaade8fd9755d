# A9: A restore dropped the zones of its file

**Found by** a tester, a model that did not write the code.

**How it showed.** A fleet in the zones a, b and c was restored into x, y and z, and grown evenly there. The roster then had six zones, and 8 of 20 shards had most replicas in one real zone.
A fleet of one zone, restored into three, crowded all 20. Nothing said so.

**Cause.** Stand-ins kept the old zones. [A4](a4-restore-crowds.md) had chosen that, so that the first order would move nothing.

**Fix.** They keep the file's. The rule against joining two old zones gave way to a direct one: the restore is refused if a real zone would newly hold most of a shard.
At first one shard that the old zones had crowded turned the check off for all, as the next tester found. It now goes shard by shard.

**Test.** `restored_layouts::stand_ins_have_the_zones_of_their_file_and_crowd_none_in_silence` failed before, and the tester's script now passes. `a_restore_joins_no_two_zones_in_silence` refuses the same file, in other words.

**Cost.** A backup of one zone, restored into three or more, needs its machines listed in an order that alternates them, or `allow_crowding`. A fleet that an earlier release restored keeps the old names, so grow it under those.
