# B19: a peer's last clock reading counted for ever

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.**

- Four nodes of five were paused for 12 s, with right clocks. The leader woke first, and approved a decision and executed a rotation 10 s past their deadlines.
- One clock at a time jumped a day ahead, and two of those nodes were stopped. When the third jumped, a decision with an hour to live expired.
- In a fleet of 40 with no fault, a write-off was accepted 95 s after its deadline.

**Cause.** `Peers::clock_of` never forgot, and a leader stamped entries by whatever it had.

**Fix.** A reading counts for a second after it came. After a gap of over a second in a peer's frames, or a leap of this node's time of day, it counts only once the peer has echoed a frame
sent since. That is needed because frames queue during a pause, and so arrive looking new. The echo now carries the bare time of sending, since a sum with the time held can lie in the future of a monotonic clock that was stopped.
A leader seals and adopts nothing unless a quorum of such readings is under 150 ms old. A write is answered by the clocks of its own barrier. The node's loop reads the clock after it has taken its inputs.

A detached order is judged by the median of the times in the survey that it starts. A status is cached, so a node that wakes makes a new one before it answers.
A first fix took the median of the current readings. In a large fleet those are only the node's neighbours, so a few wrong clocks could have moved it.

**Tests.** In the simulator's `cutoffs` scripts, `nothing_passes_after_its_deadline_when_most_of_a_shard_wakes_from_a_pause`, `the_last_word_of_a_wrong_clock_that_has_stopped_expires_nothing` and
`no_node_takes_an_expired_order_by_the_clocks_of_those_that_it_once_heard` failed before. `no_expired_order_is_taken_as_most_nodes_wake_from_a_pause` passed before, and guards the cached status.
The order of the loop's two lines has no test. A script for a stall of every link passed on the old code, and was dropped.

**Cost.** After a pause, a leader waits for one more heartbeat and round trip. Each frame has a byte or two more.

**What is left.** A pause of under a second is not noticed, so a deadline holds to about a second, plus the delay of the links.

The planted bug that trusts a frame after a long silence survived the script, where the node's own pause raises the same doubt. `a_frame_after_a_long_silence_is_new_only_once_it_answers_a_later_one` now catches it.
