# M117: Resent polls filled a leader's places

> Each copy of a forwarded poll took a place at the leader, so polls that would have fitted were answered early.

**Found by** a model that traced why a planted bug had survived. It made the test keep its frames in order, and a second reader said that this avoided a real fault.

**How it showed.** In the simulator, one node forwarded 100,000 polls to each of two leaders, which is just what a leader parks. All were answered within 2.2 s, with no news. No answer was wrong. Nobody has shown it on real processes.

**Cause.** A node that misses a frame from a leader sends all its requests again, since that frame may have held any answer. The leader parked each copy beside the first. Once it was full it answered copies at once, and the answer to any copy ends the poll.

**Fix.** Every copy has the same id. A copy that has no news is now dropped if the first is still parked, since the first will be answered. The requests and their scopes must match too, because a machine that is restored with its memory uses its ids again.

**Cost.** Each forwarded poll takes one more entry of 32 bytes in a hash table while it is parked.

**What is left.** The copies are still sent and read. One that makes a detour gets a new id from the follower, so it still takes a place.

**Test.** `copies_of_forwarded_polls_take_no_places`, in [`floods.rs`](../../../crates/sim/tests/scripts/floods.rs), lets frames overtake each other again. Without the fix, none of its 200,000 polls is still parked after 3 s. The planted bug is `copies-of-polls-take-places`.
