# Y190: a new leader's first gate queued behind a storm

> Mended before any release. That gate now passes the collector's window at once.

**Found by** a model that attacked [the collector's window](../../fleet/links-go-down-once.md) on paper, and had not designed it.

**How it showed.** Only in memory. Among 100 witnesses with the least window, a shard changed its leader while 19 others had waves queued. Its first gate passed after 1,275 ms, when all of those had.
In a fleet of 1,152 nodes or more, the wait could have been 8 s, and the shard serves nothing meanwhile.

**Cause.** The window lets repeated links through. But the old leader's last links had never been spread, and any link is news under a new ballot. So the gate joined the end of the queue.

**Fix.** A wave whose prefix is witnessed only under an earlier ballot is always admitted. It still takes its room. That failover now takes 142 ms, while 18 shards still wait.

**Test.** `a_new_leader_does_not_queue_behind_a_storm` in [`lateness.rs`](../../../crates/witness/tests/fleet/lateness.rs). It was not run on real processes, since it takes over a thousand.

**Cost.** Each election in a storm sends one wave past the window. Many at once, as when a zone is lost, make one unpaced burst.

**Left,** from the same attack, and by reading alone. Each lasts at most 8 s.

- A freeze or a removal in a shard that storms waits its turn with that shard's other links. So may a fallback read's write-back.
- Lone links pass at once but take room, so they can keep a shard with two links waiting.
- A collector that reaches the origins, but not its own tree, keeps their tries from running out.
