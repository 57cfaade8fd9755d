# J32: a node with a slow clock and a new disk takes its own past for a copy

**Found by** the simulator, in seed 310065912 at `db03f51b`. It is open.

**How it showed.** A node whose clock was 66 days slow was revived on an empty machine. It started anew after 0.2 s, as such a node must, and again a second later. No answer was wrong.
The simulator restarts a node for ever. A real one that is outranked twice in a minute exits, and says that another process runs with its key. We read that in the code, and did not run it.

**Cause.** A start's number comes from the clock, or from the last start that the node has saved. This node had neither right, so it learned its last start from the first peer that answered.
That peer had missed the node's latest start, and named the one before. The node started above that, and then met a peer that knew the latest.

**What to do.** Start the node again, as the systemd unit does by itself. Setting the clock right first avoids the trouble.

**What would mend it.** A running copy outranks a node again and again, whereas its own past can do so only once for each start. So the node could bear a few such stops before it exits, at the price of noticing a true copy later.
We have not tried that, since the find came after the release's last change of code.

**Test.** `starts::a_start_with_a_slow_clock_and_no_list_of_peers_stops_only_once` is expected to fail. It also shows that there is no third stop, and that the node then serves.
