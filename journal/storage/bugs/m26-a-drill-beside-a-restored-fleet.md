# M26: a drill closed proving beside a live fleet that was itself restored

**Found by** a model tester that tried to break the fix of [E31](e31-a-drill-beside-a-rekeyed-fleet.md), on real processes. Release 0.8.0 has both cases too.

**How it showed.** A fleet was restored, and backed up at once. A drill of that backup closed proving beside it, and `treasury` got two epochs 2.
The same happened if the first backup was restored again, while the first restored fleet ran at that backup's addresses.

**Cause.** The node called only the roster's addresses, and a roster does not list stand-ins. In the second case it called the right ones, but looked only for the id of the backup's own fleet.

**Fix.** `stand-ins.json` keeps the stand-ins of the backup's fleet, and they are called too. The node and the restore now refuse any process that is not of the new fleet, so the field for the old fleet's id is gone.
The tester proposed to add the ids of the `--after` files. That would miss the same restore without `--after`, which is what the test does.

**Cost.** A node of another network at one of those addresses must be stopped until proving is closed. The refusal names its address and key.

**Left.** A fleet that was restored from the same backup at other addresses is not seen, even with `--after`, since a `cluster.toml` has no peer addresses.

**Tests.** `drills::a_drill_cannot_close_proving_while_a_live_fleet_that_was_itself_restored_answers` and `a_drill_cannot_close_proving_while_another_restore_answers_at_the_backups_addresses`.
