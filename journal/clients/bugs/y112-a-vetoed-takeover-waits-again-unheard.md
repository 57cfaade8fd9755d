# Y112: a vetoed takeover waits again, and a webhook's receiver does not hear of it

> Open. After a fleet resumes with its memory, the repeated alarm has the id of the first, and no gap is told.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A takeover waited out a lock of 60 s, and a watch had sent its alarm to a webhook. The fleet's virtual machine was saved with its memory under QEMU, the takeover was vetoed, and the snapshot was resumed. The takeover waited again, and executed. The alarm came again with its first `webhook-id`, so a receiver that drops repeats heard only that epoch 2 was live. No `watch.gap` came. That showed in 2 runs of 2. When only the disks went back, the takeover was `interrupted`.

**Cause.** The nodes cannot tell that they were resumed, so the execution itself is past the bounds. The silence is not. By reading, `recover_one` in `catch_up.rs` sees that an item which it told as ended is open, and reports nothing as missing. `id_of` gives an item that opens again the same id.

**Cures.** None has been tried. A watch that finds such an item should tell of a gap, which has a new id.

**Test.** `a_watch_tells_of_a_gap_if_a_vetoed_takeover_waits_again` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). It edits the watch's state in place of resuming a machine. It is expected to fail.
