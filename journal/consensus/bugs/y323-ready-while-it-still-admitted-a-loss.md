# Y323: a node was ready while a replica still said that it had lost its log

**Found by** the simulator, in seed 2200002544 at `f1f750e1`. The test below also fails at `72d05515`.

**How it showed.** A shard of three never had two disks lost at once. One node was wiped and became ready, and another was destroyed in the same instant. After the next power cut the shard's history named a gap whose cause was a loss. Such a shard also holds its references. Nothing was lost.

**Cause.** An empty replica tells elections that it has lost its log. It counts as soon as it holds a unanimous winner's first entry, and its node was then ready. But it rightly keeps that mark until it knows that the entry is committed. The leader fell in between, so the next election met two marks of three.

**Fix.** A replica with that mark is among its node's unsure ones, and the node is ready only once the mark's end is on its disk. Our first fix went by the mark in memory, and the test caught a power cut before that write. To drop the mark earlier would be wrong, since the next election may drop that entry, and its word of a true loss.

**Test.** `a_second_disk_that_is_lost_as_soon_as_the_first_node_is_ready_is_no_loss`, in the simulator's `lost_logs.rs`. Its first three schedules passed without the fix: the replica must have the rest of the log before the election. We did not show it on real processes, where the moment lasts about one round trip.

**Cost,** calculated. A wiped or new node is ready up to one round trip and one sync later. Its votes count as early as before.
