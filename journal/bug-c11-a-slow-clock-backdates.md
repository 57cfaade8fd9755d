# C11: one slow clock beside stopped nodes backdates epochs and decisions (open)

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Of five replicas two were down, and one had a clock that was an hour slow. A decision and a rotation were dated to the last entry before that. `audit export --since` then lacked the approval and said "complete", and `committee show --at` omitted the key that had signed.

**Cause.** Both are dated by the shard's time, which a quorum's clocks must have reached. It stands still, and entries go on.

**Test.** `clocks::one_slow_clock_beside_two_stopped_nodes_backdates_no_decision_in_silence` is expected to fail.

**No date would be right.** One slow clock and two right ones look just like one right clock and two fast ones. So to date by the median would postdate in that twin, and the shard must either wait or own up.

| Cure | Fault |
|---|---|
| Log nothing while the median clock is ten seconds ahead of the quorum's | Tried. One wrong clock beside a bare majority then stops the shard, freezes and vetoes too. Six of the simulator's scripts fail, such as `one_slow_clock_refuses_nothing_while_a_bare_majority_is_up` |
| Record such a span as a gap, which `--at` and exports then treat as unknown | It is the right one. It needs a new entry, a new cause of gap that every client understands, and a place in the chain's receipts for `verify --at`. That is a new data format, and was not begun |
