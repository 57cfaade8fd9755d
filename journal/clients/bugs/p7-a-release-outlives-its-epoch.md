# P7: After a restore, an old release excused a key that was revoked later

**Found by** a model tester of this release, which did not write the code.

**How it showed.** An operator released an approval in epoch 3. A restore went back to epoch 1, and the new epoch 3 revoked one of its approvers. The executor paid it.

**Cause.** A release was stored as an epoch's number, and a restore gives those out again.

**Fix.** A release also stores the revoked keys that it knew of, and a hold those that it is for. The executor and `executor status` judge them by one function.

Keys say nothing where an earlier program stored the order, or where a key left in a freeze without a mark. So a hold also has the time of its epoch, and no release from before then counts.
A new release takes its time from the shard. One of 0.3.0 excuses no revoked key at all, since that program could read no epoch with one.

The opposite fault came to light on the way. A hold from a lost epoch 3 ignored a release in the new epoch 2, though the command exited 0. A release now answers the hold that its operator was shown.

**Options that failed.** To drop old releases at the feed's loss comes too late, since a waiting approval starts before the first page. To tie them to an epoch's hash at the upgrade fails if the restore came first, which is the likely order.

**Test.** In `executor::state`, these failed before: `a_release_excuses_no_other_key_once_a_restore_has_given_out_its_epoch_again`, `a_release_of_an_earlier_program_excuses_nothing_that_came_after_a_restore`,
`a_release_excuses_no_unmarked_incident_that_came_after_a_restore` and `an_approval_can_be_released_although_a_restore_has_lost_the_epoch_that_held_it`.
The seeds' `no_release_excuses_a_key_that_is_revoked_after_a_restore` loses epochs, and catches a planted bug in either rule.

**Cost.** One read for each epoch that holds an approval. If a restored committee revokes the same key again, its approvals must be released again.

**What that missed.** A release that a fast clock had dated passed for one from after the restore. That was the operator's clock in 0.3.0 and 0.4.0, and the shard's in 0.5.0.
To date it no later than the upgrade does not help, since the upgrade reads the same clock and may follow the restore.

**Second fix.** A release stores the hashes of the epochs that it answers, and a hold the hash of its own. A release without hashes counts only while its shard's history lists no loss at all, so no clock decides.
`nor_does_one_from_a_fast_clock` and `nor_does_one_that_a_fast_shard_dated` failed before.

**Its cost.** The executor's state has format 6, and there is one more read for each epoch that holds an approval. On a shard that was ever restored, an unpaid release of 0.5.0 or earlier must be given again, even if it came after that restore.
