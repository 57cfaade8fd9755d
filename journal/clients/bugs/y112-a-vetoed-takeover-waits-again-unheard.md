# Y112: a vetoed takeover waits again, and a webhook's receiver does not hear of it

> After a fleet resumed with its memory, the repeated alarm had the id of the first, and no gap was told. A watch now tells of a loss if its shard has not had the events up to its cursor.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A takeover waited out a lock of 60 s, and a watch had sent its alarm to a webhook. The fleet's virtual machine was saved with its memory under QEMU, the takeover was vetoed, and the snapshot was resumed. The takeover waited again, and executed. The alarm came again with its first `webhook-id`, so a receiver that drops repeats heard only that epoch 2 was live. No `watch.gap` came. That showed in 2 runs of 2. When only the disks went back, the takeover was `interrupted`.

**Cause.** The nodes cannot tell that they were resumed, so the execution itself is past the bounds. The silence is not. `recover_one` in `catch_up.rs` sees that an item which it told as ended is open, and reports nothing as missing. `id_of` gives an item that opens again the same id.

**Fix.** A recovery asked the shard only about the hashes of outcomes, and a veto is no outcome of a decision. It now also tells of a loss in three cases, all within the cursor's own generation or its own memory:

- The shard has had fewer events than the cursor counts.
- The shard takes the cursor without its hash, and refuses it with the hash.
- An item that the watch has told as ended is open.

The third case alone was the first idea. It misses a veto that was too light to end the proposal, and an item that the watch has since forgotten. A gap has a new id, and passes every filter of a webhook. A new id for the repeated alarm was rejected, since every watch must give an event the same id.

**Cost.** One more read in a recovery within a generation, or two after a loss. No node changes.

**A watch that was away for long.** The first two cases need the events at the cursor, and the third needs the item. A watch with neither only repeated the alarm. But a watch remembers all that is open. So a proposal with an alarm that it does not remember, and that was too late to submit before its place, has ended and is open again. That now tells of a loss, and so does a proposal with fewer vetoes than the watch has told. Neither needs a read.

**What is left.** A veto that was cast and lost while the watch was away leaves the watch and the shard as if it had never been cast. If the shard's time was set back while a watch was away, the new rule can tell of a loss that there was not.

**Test.** `a_watch_tells_of_a_gap_if_a_resumed_fleet_has_lost_a_veto` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs) edits a position into each of the three cases, and into an honest expiry. It fails with the planted bug `watch-believes-the-outcomes`. The next test there has the forgotten proposal. The tester's script, under QEMU, exits with 0, and the gap came 52 s before the takeover.
