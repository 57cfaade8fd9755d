# U1: A machine whose clock was a minute slow could not open, freeze or revoke

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for B20, and was never released.

**How it showed.** With the clock 75 s slow, `key revoke --freeze` exited 3 as `too_late`, every time.

**Cause.** The minute for submitting was counted from the local clock alone.

**Fix.** It is counted from the later of that and the shard's time, read just before the signature. A clock may again be ten minutes slow.

**Test.** `verdicts::a_machine_whose_clock_is_minutes_slow_can_still_freeze`, which needs `faketime`.

**Cost.** One more read for each open and proposal of the command line.

**In 0.9.0** the client core does the same for Python and TypeScript, at the same cost. `test_a_host_whose_clock_is_minutes_slow_can_open_and_freeze` failed without that.

**Left.** Rust's `terms` is a plain function that reads nothing, so it counts from the local clock.
