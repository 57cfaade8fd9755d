# M97: A respelt reference was paid twice before `finish-upgrade`

**Found by** a model tester of [E22](e22-one-reference-in-two-spellings.md)'s third case, on real processes.

**How it showed.** A program composed its references before the order, as it must. Its retry of an open that 0.8.0 had stored decomposed was approved too.

**Cause.** The search for the decomposed form waited for level 7, though only a leader makes it and its refusal is not final.

**Fix.** It is made at level 6 too. A leader that still runs 0.8.0 makes none, so compose references only once every node is upgraded.

**Test.** `references::a_reference_that_was_stored_decomposed_bars_its_composed_form`.
