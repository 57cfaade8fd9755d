# M1: A library's watch gave no report that was made before it began, or while it was off

**Found by** a model tester, as far as we know. Its report was lost, so this file is written from the fix and its test, and the number may not be the one that it first had.

**How it shows.** Alice reports Bob's key. A watch of Rust, Python or TypeScript that begins afterwards, or whose cursor a restart has expired, never gives that report, and tells of nothing missing.

**Cause.** The history holds no reports. Only `quorate watch` read those that stand, in code of its own.

**Fix.** The core reads them at a watch's first look and in each recovery. The daemon's copy is gone. A state of 0.8.0 that still owed that search looks again.

**Cost.** A first look and a recovery take one more read for each committee, and the daemon's events now wait for those reads.

**Test.** `a_librarys_watch_gives_a_standing_report_when_it_is_new_and_after_a_restart` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs).
