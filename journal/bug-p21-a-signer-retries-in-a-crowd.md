# P21: Under a rate, a signer with a backlog in one committee became six times slower

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** At 10 requests a second it approved about 30 of 300 decisions in 90 s, where it had approved about 210 before the last fix for [U3](bug-u3-executor-starves-under-a-rate.md).

**Cause.** That fix dropped the signer's own queue. Refused approvals then shared one look at the committee, voted together, and were mostly refused again. This is read from the code, and was not traced.

**Fix.** They go again one at a time, and the one whose turn it is waits for room in the client's line. The tester's script now gives 245.

**Test.** None in the suite. The tester's script has three nodes. A test on one node counted about as many refusals without the fix as with it, and no test may assert a speed.

**Cost.** None.
