# A machine that is restored with its memory

> Numbered frames expose a machine that was put back with its memory.

The restart protocol rests on each start having a new id. A virtual machine that is put back with its memory keeps its id and
believes that it is sure. Only its peers can know better, so frames are numbered and echoed (`replica/src/rewind.rs`).

| Tried | What was wrong with it |
|---|---|
| Start anew when the wall clock jumps against the monotonic one | A time step on every node would restart the whole shard. It also rests on a clock |
| A plain count of frames | A restored node that is cut off counts past the echo, and then looks innocent |
| A count that rises only when it has been echoed | Enough for one node. A snapshot from before the node's last restart passed as a new start, so peers now keep the last eight |
| The same, among nodes that talk anyway | Followers talk only to the leader. The test that restored a leader and a follower together left the follower sure |
| **The same, and all replicas of a shard greet each other every second** | Blind to a snapshot under two seconds old, and when no replica that heard the node's future still runs |

Noticing was not enough. In 2 of 300 simulated restores, a restored leader synced a second entry at an index of its term before
it heard a peer. After its restart, Raft's matching by term and index took that entry for the real one, and an acknowledged decision was
lost. Truncating the log on noticing would miss a node that is rebooted first. So every start now compares the end of its log with
the leader's by content, at the price of one more round trip.

A frame from an old lap is dropped, since a restored leader would otherwise write different entries in a term that it had used.
The seed of the next start comes from the operating system, because a generator in memory is restored too.
