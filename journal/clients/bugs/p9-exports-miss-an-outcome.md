# P9: Adjoining exports left out the outcome of what was open between them

**Found by** a model tester of this release, which did not write the code.

**How it showed.** A decision was open in one export, and approved before the next, which began at the first one's `complete_until_ms`. Neither had the approval, and both claimed to be whole.

**Cause.** Exports select by the time of opening, and `complete_until_ms` took no account of decisions that had yet to end.

**Fix.** It is no later than the opening of the oldest decision that is exported as open.

**Test.** `audits::an_export_that_starts_where_the_last_was_complete_has_the_outcome_of_what_was_open` failed without the fix.

**Cost.** Adjoining exports overlap by up to a decision's life.
