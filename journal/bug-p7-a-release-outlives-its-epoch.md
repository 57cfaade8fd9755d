# P7: After a restore, an old release excused a key that was revoked later

**Found by** a model tester of this release, which did not write the code.

**How it showed.** An operator released an approval in epoch 3. A restore went back to epoch 1, and the new epoch 3 revoked one of its approvers. The executor paid it.

**Cause.** A release was stored as an epoch's number, and a restore gives those out again.

**Fix.** A release also stores the revoked keys that it knew of, and a hold those that it is for. The executor and `executor status` now judge them by one function.

**Test.** `executor::state::a_release_excuses_no_other_key_once_a_restore_has_given_out_its_epoch_again` failed without the fix.

**Cost.** None.

**Left.** An order that release 0.3.0 stored has only its number.
