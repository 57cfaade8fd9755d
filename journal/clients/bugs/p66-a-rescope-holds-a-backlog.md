# P66: After a rescope and a plain restart, an executor held approvals that were due

**Found by** a tester, a model that did not write the code, on real processes. It came with the second fix of [P28](p28-a-restore-goes-behind-from-now.md), and no release has it.

**How it showed.** An executor had passed a loss long before. A frozen committee had approvals left in the feed. After a rescope, a restart and a thaw, 43 of 300 were held.

**Cause.** A floor's number counts after any loss, and the rescope had raised it above that backlog.

**Fix.** A rescope that follows a loss raises only the floor's time, which counts from the next loss. Each loss is now dated no earlier than the floor, in case the time was set back between them.

**Test.** `executor::restores::a_loss_before_a_rescope_holds_only_what_came_before_from_now` failed before. The tester's script now passes.

**Cost.** Such a floor misses what fast clocks have dated. A state of 0.5.0 or earlier that began with `--from-now` and has passed a loss can still have such a backlog held, since nothing says where it began.
