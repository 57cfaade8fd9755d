# P29: `executor skip` skipped another decision with the same first digits

**Found by** a model tester of 0.5.0, which did not write the code.

**How it showed.** An opener made two opens whose ids share the 12 digits that are shown. The operator skipped the approved one by those. The command skipped the open one, said so in the same words, and the thief was paid.

**Cause.** The search stopped at its first match, among what is pending or in the state.

**Fix.** `skip` and `release` search the whole history unless the id is whole, and refuse digits that fit two decisions.

**Test.** `executor::an_order_takes_no_digits_that_fit_two_decisions` failed before. It uses four digits, since twelve take a minute to match. The tester's script has twelve, and now passes.

**Cost.** An order by digits reads the committee's history, and fails while the service is away. The error then gives the whole id, which needs no service.
