# P10: On a restored fleet, Python took ten seconds for each certificate

**Found by** a model tester of this release, which did not write the code.

**How it showed.** `wait(timeout=1)` of an approved decision took over 9 s, and a payer on the feed all but stopped, with no error.

**Cause.** A stand-in's key is in the cluster file and never in the roster's history. The client looked for it there until its timeout, and remembered nothing.

**Fix.** For a key that it already trusts, it reads five histories and remembers the result. A later history that shows the key replaces that.

**Test.** `test_a_stand_ins_receipt_is_looked_for_in_the_roster_only_briefly_and_once` failed without the fix.

**Cost.** None.
