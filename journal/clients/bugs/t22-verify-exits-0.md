# T22: `verify` exited 0 on five falsehoods

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** `--approved` passed a squatter's committee after a mere `committee show`. An export that was cut at both ends verified. `--at 2001-01-01` named a
committee's first epoch. Approvals were counted as open if an earlier export came first. Two certificates with different outcomes for one id passed.

**Cause.** A pin from a first look counted as a choice. Nothing but its first line says that a file is an export. An undated genesis was taken to have been live for ever.
And only an id's first certificate was counted.

**Fix.** `--approved` needs a genesis that somebody gave, as the executor does. One file with a chain and several certificates must be a whole export. A time that no link
is known to precede gives exit code 6. Each id keeps its firmest outcome, and two final ones that differ give 7; `interrupted` may go with any.

**Test.** Four tests in `users/verdicts.rs`. `audits::an_epoch_with_no_recorded_time_is_named_only_where_nothing_else_can_have_been_live` expected epoch 1 for a time
before the fixture was founded, and now expects 6.

**Cost.** A script that joins a chain and several certificates into one file must give them apart. `verify --at` cannot name the first epoch of a chain without times,
unless one of its decisions is given too.

**Considered.** Marking the chain's line in an export. Earlier exports lack the mark, and earlier readers would refuse it.
