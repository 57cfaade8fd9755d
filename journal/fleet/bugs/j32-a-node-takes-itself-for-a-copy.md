# J32: a node with a slow clock and a new disk takes its own past for a copy

**Found by** the simulator, in seed 310065912 at `db03f51b`.

**How it showed.** A node whose clock was 66 days slow was revived on an empty machine. It started anew after 0.2 s, as such a node must, and again a second later. No answer was wrong.
The simulator restarts a node for ever. A real one that is outranked twice in a minute exits, and says that another process runs with its key. We read that in the code, and did not run it.

**Cause.** A start's number comes from the clock, or from the last start that the node has saved. This node had neither right, so it learned its last start from the first peer that answered.
That peer had missed the node's latest start, and named the one before. The node started above that, and then met a peer that knew the latest.

**Fix.** A process that is outranked now leaps above that start by a minute, plus as many milliseconds as 16 of that start's random bits say. So a process can see whether the start that outranks it was made in answer to its own,
which only a running copy can do. It exits only for such an answer. A start of its own past looks like one at most once in 65,536 times.

We did not merely allow more stops before the exit, since peers can know any number of past starts.

**What it cost.** A start's number can be two minutes ahead of the clock. A node that loses its list of peers in that time starts once more. A copy that runs 0.8.0 gives no such answer, so it is the one that exits.

**Tests.** `starts::a_start_with_a_slow_clock_and_no_list_of_peers_stops_only_once` passes by the leap alone. `starts::nor_does_it_take_a_much_later_start_of_its_own_for_a_copy` stops twice, and blames no copy.
`starts::of_two_copies_of_a_node_one_exits` still holds on processes.
