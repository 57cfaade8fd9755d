# J26: a node that had been starved delayed the next failover

**Found by** the simulator, in seed 170027367 at `06be4e2e`.

**How it showed.** Every node had waited for a core for under a second. Four seconds later, the leader of a dozing shard of three died silently. The election took 1.7 s, though the manual promises one within a second.

**Cause.** A starved node stretches its timeouts, and the wait that it went by halved only every three seconds. One follower's timeouts were still doubled. So it refused the other's polls for 0.8 s, since its leader did not yet seem late.
The loop reports its wait in every tick, but a report that it had not waited counted for nothing.

**Fix.** A node forgets its old waits once every report for a whole second was of 25 ms or less. It is then like a node that was never starved, and its next long wait stretches its timeouts again.
A node that still waits a little keeps the slow fading, which is what stops a starved fleet from electing again and again.

| Other option | Why it was not built |
|---|---|
| A shorter half-life | It also forgets sooner while the node is still starved |
| Forget after a second with no long wait, whether or not anything was reported | A loop that waits for 1.5 s reports only afterwards. Its first step would have forgotten everything, just when it is most starved |
| Answer polls by the unstretched clock | That mends this seed. But the node that was starved may be the one that must stand, and its witness would still be slow to pass a dead relay |

**Cost.** We looked for one where that memory matters most, in the founding of 3,000 nodes on a quiet 32-core machine. These are three pairs in turn of `measure/boot.py --nodes 3000 --once`, against `45e6f430`.
No difference exceeds the noise, and no node dialled more peers. We did not measure a restart.

| | Before | After |
|---|---|---|
| Seconds until it serves | 39.0; 29.8; 45.4 | 34.9; 33.8; 41.5 |
| GB | 33.6; 33.0; 33.4 | 33.2; 33.4; 33.7 |
| One node's handshakes | 63.5; 62.8; 63.7 | 62.9; 63.3; 63.1 |
| MB that one node sent | 1.61; 1.55; 1.61 | 1.58; 1.70; 1.65 |

**Test.** `past_seeds::a_follower_that_was_starved_does_not_delay_the_next_failover` was expected to fail, and now passes. A second after waits of up to 600 ms, its failover took 2,858 ms. It now takes 653, against 660 with no starvation.
The simulator had reported only the waits of starved nodes. Its nodes now also report that they have not waited, as real ones always did.

We hoped that the fix would let us delete the direct questions of a patient roll call. Without them, a fleet that was starved at its start serves after 1,915 ms at the median, and with them after 915. So they stay.
Their test allowed 2,000 ms and would no longer have missed them, so it now allows 1,500.
