# Y305: a promise of 0.10.0 was paid although its wait rested on a revoked key

**Found by** a model, by reading, after [Y131](y131-the-gate-could-not-go-back.md).

**How it showed.** Only in the test. A gate of 0.10.0 writes a promise without its approvers, also when it writes a newer one again. A thief at the relay keeps the gate's vote, an approver is revoked, and another person makes up for him. The new gate then paid at once, and stoppers had had no wait since.

**Cause.** A promise with no approvers counted as backed.

**Fix.** It is backed only if nobody who has approved the decision has been revoked, or has left in a freeze. Keeping the approvers where 0.10.0 does not write would not have helped that release's own promises.

**Cost.** Such a promise ends, or waits again if it is still open, even if the revoked approval came after its wait began.

**Test.** `a_promise_of_release_0_10_0_is_paid_only_if_none_of_its_approvers_is_revoked`, which fails under `gate-trusts-an-old-promise`.
