# Y299: a first sweep had not ended ten seconds after the last fault

> Open, and traced in part. It has shown only in the simulator.

**Found by** seed 2100002547 at `72d05515`.

**How it showed.** Eleven nodes lost 5% of their frames, and a fifth were delayed. Shard 1 had never served, so no witness was sure of it, and its sweep needed everyone. Its leader was paused for about three seconds, and its monotonic clock leapt. Five nodes were wiped meanwhile. All were sound from 8.6 s on, and the sweep had not ended at 19 s.

**What is known.** The leader kept its term and bid once. Two sweeps began again at about 10.7 s, since their answers were not of one moment. We did not find out which, or whom shard 1 then waited for. One guess is that the pause had lengthened the leader's estimate of a round trip, and so its waits between tries.

**Test.** None. Any change of the nodes changes what that seed draws.
