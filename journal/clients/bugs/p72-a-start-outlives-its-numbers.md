# P72: After a wipe, each power cut held the approvals that were open across it

**Found by** a tester, a model that did not write the code, in the second fix of [P28](p28-a-restore-goes-behind-from-now.md). No release had it.

**How it showed.** An executor began with `--from-now`, its shard lost its disks, and the gap was passed. After a later power cut it held five due approvals of five. Python's feed raised a loss.

**Cause.** An approval is doubted if its number is not past the reader's start, and its generation has ended. The wiped shard counted from zero again, so that went on until it had made up all its earlier outcomes.

**Fix.** At a loss, the start's number comes down to the shard's newest outcome. The loss has brought back nothing beyond that. The executor and both libraries do so.

**Test.** `a_restored_fleets_own_approval_with_a_number_from_before_from_now_is_paid` failed before. That second fix had weakened it to expect a hold, and we had accepted that as a cost. It is now as strict as in 0.6.0, and also covers Rust's feed. The tester's script covers Python, and now passes.

**Cost.** If a later restore goes back to before the wipe, the higher numbers are doubted only by their time.
