# C11: one slow clock beside stopped nodes backdates epochs and decisions

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Of five replicas two were down, and one had a clock that was an hour slow. A decision and a rotation were dated to the last entry before that. `audit export --since` then lacked the approval and said "complete", and `committee show --at` omitted the key that had signed.

**Cause.** Both are dated by the shard's time, which a quorum's clocks must have reached. It stands still, and entries go on.

**Fix.** By their readings, one slow clock and two right ones look just like one right clock and two fast ones. But replicas that kept running have known the time. Each now notes how far every clock is behind it. The time goes on by as much as a quorum's clocks and its own monotonic one have each advanced (`shard/src/clocks/reckoning.rs`). It never passes what a quorum could show if the silent clocks were heard, so nothing changes while all are. Only what a leader proposes changes, and dates come out right for old clients and for `verify --at` too.

**Tests.** `clocks::one_slow_clock_beside_two_stopped_nodes_backdates_no_decision_in_silence` failed before, and so did the tester's case on real processes, `audits::clocks::one_slow_clock_beside_two_stopped_nodes_hides_no_approval_and_no_signer`. Three more scripts cover failovers, two slow clocks, and a fast clock that must gain nothing.

**Cost.** Items now expire on time in such a spell, where they used to stay open. A clock that is set back during it costs the time a few tenths of a second, and at most about two. The fix also brought [C21](c21-one-fast-clock-carries-a-false-time-on.md).

**Left.** Time that the needed clock does not count is still lost: if it runs slowly, if its machine is suspended, or if it is set back while the shard has no quorum. Dates are then early by that much, until it is corrected or a node returns. `a_clock_that_runs_slowly_beside_two_stopped_nodes_backdates_no_decision_in_silence` is expected to fail. No date would be right there. In the twin the other two machines' clocks run fast, and a minority must end nothing. So the shard must either wait or own up. What older releases dated too early stays so.

A second tester showed that a leader which starts during the spell has no time to go on from, so its time stands still as before. That happens after an ordinary restart, or a power cut and a write-off. We had wrongly assumed that a bare majority serves only if it kept running. `a_leader_that_starts_beside_slow_clocks_backdates_no_decision_in_silence` is expected to fail. Nor does the time go on from one that most clocks leapt to, even rightly.

| Cure | Fault |
|---|---|
| Log nothing while the median clock is ten seconds ahead of the quorum's | Tried. One wrong clock beside a bare majority then stops the shard, freezes and vetoes too. Six of the simulator's scripts fail, such as `one_slow_clock_refuses_nothing_while_a_bare_majority_is_up` |
| Have a replica that starts go on from its log's time | Tried. It cures the ordinary restart of a busy shard, but a minority of fast clocks then carries a false time on (C21), and `a_false_time_in_the_log_waits_for_the_true_one_beside_a_minority_of_fast_clocks` fails. Dates would also stay early by the outage, or by as long as the shard was idle |
| Go on counting the last readings of the stopped nodes | That was [B19](b19-stale-clock-readings.md) |
| Record the span with an entry that exists | Each that adds a gap also interrupts open items, begins a generation or needs a restore |
| Record it as a new kind of gap | It needs a new entry, a new cause that every client understands, and a place in the chain's receipts for `verify --at`. That is a new data format, and was not begun |

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. The reckoning is deleted, so dates are early again in such a spell. Exports and `--at` allow for that, in every case above. The tests that were expected to fail now pass.
