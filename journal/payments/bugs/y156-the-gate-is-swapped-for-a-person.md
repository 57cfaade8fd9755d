# Y156: a rotation swaps the gate for another member, and no review warns

> Open. It is a way round the fix of Z11.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** The vault `hot` has the members alice, bob and carol, and `backend` and `gate` with no weight. Two members rotate it. Its rules are `small=1 of gate` and `large=2 of alice,bob,carol; 1 of gate`, and its policy has a tier for each. The policy's document is at hand, and no gate needs to run.

Run `rotation propose hot --remove gate --rule 'large=2 of alice,bob,carol; 1 of backend' --rule 'small=1 of backend' --approve`, signed by alice, bob and carol. Then open and approve a transfer under `small` as `backend`.

**How it showed.** The rotation executed. Neither its review nor the transfer's had a warning about the gate, in 2 runs of 2. With a gate and a relay running, the approval then read `unknown`. A rotation that changes only `small` in that way is caught.

**Cause.** By reading, the check of [Z11](z11-a-review-named-the-wrong-payee.md) takes the lone member with which every tier's rule ends for the gate, so a swap in all tiers passes for a new gate.

**Cure.** None was tried.

**Test.** None.
