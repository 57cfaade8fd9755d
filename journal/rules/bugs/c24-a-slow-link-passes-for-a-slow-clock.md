# C24: A slow link passed for a slow clock, and put a shard's time ahead

**Found by** the simulator, with seed 63004580 at `89b5489d`. It came with the fix of [C11](c11-a-slow-clock-backdates.md), and the seed passes with that turned off.

**How it showed.** One replica of three was away, and the leader's clock was fast. A request was refused as `too_late`, a third of a second before its time.

**Cause.** The other replica's frames had taken 700 ms, so its right clock seemed that far behind. When the link recovered, the leader went on adding that lag. Its monotonic clock should have held the time back, but had leapt.

**Fix.** A lag of up to a second is not added.

**Test.** `standstills::a_slow_link_is_not_taken_for_a_slow_clock` failed before, by 687 ms. The seed passes. Nobody has shown it on real processes.

**A wrong guess.** My first script stopped the third replica before the link slowed, and passed. A lag is only noted while others show the time.

**Cost.** Beside stopped nodes, a clock that is under a second slow can date items that much too early, as in 0.6.0.

**Left.** If that replica's clock is really slow as well, the delay is part of a lag that counts. `nor_is_it_added_to_one` is expected to fail. A reading does not say how long it travelled. It takes a fast clock, a slow one, a slow link and a leap together, where C11 took one slow clock and hid approvals, so that fix stays.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. The reckoning that added the lag is deleted. The tests that were expected to fail now pass.
