# R3: After a lost history, a reference is approved twice, with no hold (open)

**Found by** a tester of this release's fixes, a model that did not write them. It is a hole in O8's fix.

**How it showed.** An approved decision was archived, its record was damaged on all three replicas, and each gave its history up. The shard knew of the loss:
`decision find` said that a lost decision may have had the reference. Yet an open with it made a second decision, which was approved. 2 of 2 runs; with one good copy it found the first.

**Cause,** by the tester's reading. `check_not_lost` looks only at `salvaged_at`, which only a salvage sets. A read by reference also asks whether the archive is lost. The screening of an open does not.

**Fix.** None was tried, for lack of time. A leader whose archive is lost should hold free references until the committee has an epoch newer than the loss.

**Test.** `lost_entries::a_reference_that_was_approved_in_a_lost_history_is_not_approved_again` is expected to fail. A first draft gave the history up without damaging it, and the decision was still found.
A large history that is lost by replacing disks too quickly is untried.

**Cost.** None.
