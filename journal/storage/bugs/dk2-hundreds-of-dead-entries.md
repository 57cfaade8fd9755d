# DK2: over 256 dead entries kept every node unready

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** 300 old entries of one segment were damaged on every replica. No node became ready, and their certificates and the feed with proofs read `busy`. With 240 all was as documented.

**Cause.** [The fix of J16](j16-segment-with-a-whole-term.md) asks for so many in bulk. When no holder had any of them, the node noted only the first of each run as lost.

**Fix.** It notes all of the run that it has applied. A leader that asks whether it is stuck likewise looks at the run's last entry, where it looked at the first. That second part has no test of its own.

**Test.** The simulator's `hundreds_of_entries_with_no_good_copy_cost_only_their_own_certificates`, which fails without the fix.

**Cost.** None.
