# Y157: two rotations take the gate out of a tier, and the second has no warning

> Mended: the review warns. It was a way round the fix of Z11.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** The vault `hot` has the members alice, bob and carol, and `backend` and `gate` with no weight. Two members rotate it. Its rules are `small=1 of gate` and `large=2 of alice,bob,carol; 1 of gate`, and its policy has a tier for each. The policy's document is at hand, and no gate needs to run. Alice, bob and carol approve each step.

1. Run `rotation propose hot --remove-rule large --approve`.
2. Run `rotation propose hot --rule 'large=2 of alice,bob,carol' --rotation-threshold 2 --approve`.

**How it showed.** The second rotation executed with no warning about the gate, in 2 runs of 2. Without the first step, it is caught.

**Cause.** By reading, `displaced` and `may_unfit` in `crates/client-core/src/policies.rs` look only at the rules of the old epoch. So the check of [Z11](z11-a-review-named-the-wrong-payee.md) passes over a rule that is new.

**Fix.** A new rule that does not end like all the old ones makes the review read the policy, and warn if that no longer fits. Without the document it warns that the rule may be a tier. It does not refuse, since the tier paid nothing before either.

**Cost.** None.

**Test.** `policies::a_review_warns_when_the_tiers_come_to_end_with_another_than_the_gate`, on real processes.
