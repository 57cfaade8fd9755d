# An executor that lost its pins paid nothing, and was healthy

A lead of a tester of the work towards 0.4.0, a model that did not write the code.

**Cause.** A committee with no pin was a stranger, and strangers must not fail the health check, since anyone may found one.

**Fix.** The state has a record of each committee that it has acted for. Such a one without a pin is failing: the executor says so, `/healthz` fails, and `--once` exits with 1.

**Test.** `an_executor_that_has_lost_a_pin_says_so_and_is_unhealthy` failed on the old binary.

**Cost.** One record for each committee. One that is unpinned on purpose also counts as failing, once it has an approval.

**Left.** A committee that this state has never acted for still looks like a stranger, and shows only in the log and in `unpinned_committees`.
