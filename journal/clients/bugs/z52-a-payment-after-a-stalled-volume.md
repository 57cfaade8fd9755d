# Z52: a payment began 3 s after a freeze

> The volume of the executor's state stalled in the middle of a launch, after the permit's last check.

**Found by** a model tester, with the state on a FUSE volume that can be stalled. It showed at the first try in four runs of four, and in 0.9.0 too.

**Cause.** The executor checked the permit and then forked. In 0.10.0 the launch opened `STATE.payers` after that. Moving the check past that `open` was not enough: the case still showed, because the forked processes close the state's files, and each close waits for the volume.

**Fix.** The program's own process checks the permit, after [every such file is closed](../one-launch.md).

**Tests.** `a_launch_that_stalls_through_a_freeze_starts_no_payment`, and `the_last_check_comes_after_the_daemons_files_are_closed` with its planted bug. The first case passes.
An older test, `an_executor_that_is_held_up_in_one_launch_…`, asserted that the launch which was held up does pay after the freeze. It now demands that none pays.

**The row's other half** (K1) was a payment made twice after the executor, its keeper and its payer were killed. [A record of each try](../a-record-of-each-try.md) ends that, and its first case passes. That page says what is left.
