# C5: Python's watch passed an alarm under a narrowed scope

**Found by** a tester of the work towards 0.4.0, a model that did not write the code. An earlier tester had suspected it by reading (S7).

**How it showed.** The fleet restarted with the pager's scope narrowed. The watch recovered, saved its position, and never told the takeover that the scope had hidden.

**Cause.** Only ordinary pages were checked. A recovery and a survey read events too, and a position from `inbox` or `pending` had no scope at all.

**Fix.** The check is in `Stream.events`, through which every read of events goes, as in Rust. Lists put the scope in their positions.

**Test.** `test_a_watch_does_not_move_under_another_scope`, in `test_restores.py`.

**Cost.** None. A position that was saved with no scope takes that of its next page.
