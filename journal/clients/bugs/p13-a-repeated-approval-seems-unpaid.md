# P13: After a restore, `skip` gave no warning for a payment that had been made

**Found by** a model tester of this release, which did not write the code.

**How it showed.** The restored feed gave a paid approval again. Its opener had been revoked since, so it was held, and `executor skip` warned of nothing. That means that it never started, so an operator would open it anew and pay twice.

**Cause.** Whatever the feed gives was stored as not started, though after a loss it can come a second time.

**Fix.** The executor records its last 65,536 payments, and passes over one that the feed gives again. For the rest, it stores the shard's time at a loss, as it had last read it.
Whatever opened by then may have started, and `executor status` and `skip` say so.

A record of every payment was not chosen: each command reads and checks the whole state, which at 1,000 payments a second would gain 86 million rows a day.

**Test.** `executor::state::a_payment_that_a_restore_has_brought_again_is_neither_held_nor_repeated` and `a_skip_warns_of_a_payment_that_a_restore_has_brought_again` failed without their fixes.

**Cost.** One more row is written for each payment, up to about 10 MB in all. The warning also comes for an unpaid decision that is as old.

**Left.** A payment that is older, that an earlier release made, or that a crash kept from the record, can be listed as held, with "MAY ALREADY BE PAID". Only the program's own record knows.

## A skipped reference, in 0.9.0

A model that read the guide's warning showed this. A restore lost a skipped decision, its reference was approved again, and the executor paid that.

**Fix.** A skip records the hash of its reference, and any other approval with it is held until it is released or skipped. The guide has operators skip after the restore, when the service no longer knows the decision. So each waiting or held approval stores that hash too.

**Cost.** A committee that has fallen behind reads its feed again with proofs. A skip of a waiting approval that has no reference asks the service for up to half a second.

**Left.** A reference that was paid is still for the program's own record to refuse, as after any crash.

**Tests.** Both are in [`skipped_references.rs`](../../../crates/quorate/tests/users/executor/skipped_references.rs). The first was expected to fail.

## Skips that lack their reference

Three more cases were known from reading. A test of each then paid a skipped reference.

| Case | Fix |
|---|---|
| Release 0.8.0 gave the skip | The executor asks the service for the reference as it starts, and again before it proves anything of that committee |
| Release 0.8.0 queued the approval, and the service had lost it by the time of the skip | Nobody can know the reference. So the committee fails at any approval that has one, until the skip is given again with `--reference` or `--no-reference` |
| The second approval was also held for a revoked key, and was released for that | A release excuses the reference only if its operator was shown that hold |

The state now tells a decision that has no reference from one whose reference is not known.

**Cost.** After the upgrade, a skip whose decision is past the retention stops its committee at the next reference, until an operator gives it again.
