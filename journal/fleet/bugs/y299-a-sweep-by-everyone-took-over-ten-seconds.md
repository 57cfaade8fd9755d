# Y299: a first sweep had not ended ten seconds after the last fault

**Found by** seed 2100002547 at `72d05515`. It has shown only in the simulator.

**How it showed.** Eleven nodes lost 5% of their frames, and a fifth were delayed. Shard 1 had never served, so no witness was sure of it, and its sweep needed everyone. Its leader was paused for about three seconds, and five nodes were wiped meanwhile. All were sound from 8.6 s on, and the sweep had not ended at 19 s.

**Cause.** The leader woke to find four answers waiting, and its try's deadline passed. It began the next try in the same pass, which drops the answers, before the sweep had taken them. But it counted their nodes as heard. Three of them answered the next try too, and node 0's answer did not arrive.

A roll call asks its last few unheard nodes directly, at every deadline. Nobody seemed unheard, so it asked nobody. Only whole new tries could reach node 0, and the pause had made the leader patient, so those were 6 s and 4 s apart. The first of them lost its only frame.

Our first guess was that the pause had lengthened the estimate of a round trip. That was true, but it would have cost only 2 s.

**Fix.** A roll call's next try waits a millisecond if answers have come in since the last pass. In the seed, the shard then serves at 15.0 s, and the seed should pass. That it does with the final fix was not confirmed.

**Test.** `a_roll_call_shows_the_answers_that_come_in_with_its_deadline`, in the witness's `relay/waves/tests.rs`. We did not show it on real processes, where it also needs lost frames.

**Cost.** None.

**Left.** Of the 6.4 s that the seed's sweep still takes, 3.9 s go to one lost frame near the root of a try. It hid six nodes, which is more than a patient leader asks directly.
