# Y156: a rotation swaps the gate for another member, and no review warns

> Mended: the review warns. It was a way round the fix of Z11.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** The vault `hot` has the members alice, bob and carol, and `backend` and `gate` with no weight. Two members rotate it. Its rules are `small=1 of gate` and `large=2 of alice,bob,carol; 1 of gate`, and its policy has a tier for each. The policy's document is at hand, and no gate needs to run.

Run `rotation propose hot --remove gate --rule 'large=2 of alice,bob,carol; 1 of backend' --rule 'small=1 of backend' --approve`, signed by alice, bob and carol. Then open and approve a transfer under `small` as `backend`.

**How it showed.** The rotation executed. Neither its review nor the transfer's had a warning about the gate, in 2 runs of 2. With a gate and a relay running, the approval then read `unknown`. A rotation that changes only `small` in that way is caught.

**Cause.** By reading, the check of [Z11](z11-a-review-named-the-wrong-payee.md) takes the lone member with which every tier's rule ends for the gate, so a swap in all tiers passes for a new gate.

**Fix.** A review warns whenever the tiers come to end with another member than before, also together with a change of policy. It warns too at a founding, if that member may open or rotate, which is K19: a vault of one tier whose rule ended with a person.

Refusing the swap would forbid a true change to another gate, and no epoch says which key is in a token. A member with no weight who may not open still passes for the gate at a founding. The relay's `/healthz` then fails.

**Cost.** None.

**Test.** `policies::a_review_warns_when_the_tiers_come_to_end_with_another_than_the_gate`, on real processes.
