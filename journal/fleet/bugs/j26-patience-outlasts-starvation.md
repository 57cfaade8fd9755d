# J26: a node that was starved delays the next failover (open)

**Found by** the simulator, in seed 170027367 at `06be4e2e`.

**How it showed.** Every node had waited for a core for under a second. Four seconds later, the leader of a dozing shard of three died silently. The election took 1.7 s, though the manual promises one within a second.

**Cause.** A starved node stretches its timeouts, and the wait that it goes by halves only every three seconds. One follower's timeouts were still doubled. So it refused the other's polls for 0.8 s, since its leader did not yet seem late.

**Why it is open.** That memory is what keeps a starved fleet from electing again and again. A shorter one would have to be measured on such a fleet, and we found this in the last check of 0.8.0.
The delay ends by itself, since the longest wait is forgotten in twelve seconds. A shard is delayed only if it has no majority without such a node.

**Test.** `past_seeds::a_follower_that_was_starved_does_not_delay_the_next_failover` is expected to fail. A second after waits of up to 600 ms, its failover takes 2,858 ms instead of 660.
The simulator's judge could wait until no timeout is stretched, but that would hide a real delay. It is unchanged, so the seed still fails.
