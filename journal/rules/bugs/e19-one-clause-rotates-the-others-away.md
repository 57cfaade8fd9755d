# E19: by default, a desk that could not meet a rule could rotate it away

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** Five people had `small=2 of a,b,c` and `large=3 of a,b,c,d,e except opener`. The desk of three cannot approve `large`, whichever of them opens. But the default rotation threshold was 3, with no warning, and they replaced `large`.

**Cause.** `weight_of_a_faction` compared the members that two clauses share with the other's need, and ignored `except opener`.

**Fix.** A faction meets a rule only if it has an opener whom no clause of that rule needs. This is asked of each rule, and not of each clause as the report proposed: `a,b` can meet either clause of `1 of a,c except opener; 1 of b,d except opener`, but never both.

The other half of the default had the same mistake. It is at least the lightest approval of each rule, and that left out the opener too. With only `3 of a,b,c,d,e except opener`, a decision takes four people and a rotation took three. It now counts one more member if every opener would lose its vote.

All clients take the default and the warning from these two functions.

**Cost.** Some defaults rise by one member, and more sets of rules have no default, so their founders must choose. A stored threshold does not change. One that was at the old default now looks chosen, and stays as it is. Its reviews show the warning if a clause can rotate alone.

**Test.** `rules::tests::the_default_rotation_threshold_counts_an_opener_who_has_no_vote`, which failed before the fix.
