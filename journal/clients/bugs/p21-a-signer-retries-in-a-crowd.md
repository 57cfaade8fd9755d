# P21: Under a rate, a signer with a backlog in one committee became six times slower

**Found by** a model tester of this release's fixes, which did not write them.

**How it showed.** At 10 requests a second it approved about 30 of 300 decisions in 90 s, where it had approved about 210 before the last fix for [U3](u3-executor-starves-under-a-rate.md).

**Cause.** That fix dropped the signer's own queue. Refused approvals then shared one look at the committee, voted together, and were mostly refused again. This is read from the code, and was not traced.

**Fix.** They go again one at a time, and the one whose turn it is waits for room in the client's line. The tester's script now gives 245.

**Test.** `executor::rates::each_approval_that_a_rate_has_refused_goes_again_alone` lets 200 approvals go at once, and counts the looks at the committee that the node answered.
There were about 230 with the fix. Without it there were 52 to 129 in four runs, each under the test's bound. To count refusals does not tell the two apart.

**Cost.** None.
