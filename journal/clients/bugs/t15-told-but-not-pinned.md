# T15: A machine that had been told of an epoch took the older chain

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** After a backup a key was revoked. One machine cast the last vote, and one ran a signer. The fleet was restored without that epoch, and both co-signed
the revoked key's payment.

**Cause.** Only a command that verified a chain moved the pin. A vote that was answered "executed" did not, and neither did an inbox.

**Fix.** Every rotation that a command sees executed is read and pinned, and not only one that changes what is held. The signer does the same for each epoch that its
inbox shows to be past the pin, and tries until it has an answer. It never pins the notice itself, which is unverified. The watch's part is in its own commit.

**Test.** `verdicts::a_machine_that_was_told_of_an_epoch_refuses_a_fleet_that_has_gone_back_before_it`.

**Cost.** One more read for each executed rotation. A signer verifies the chain of every rotated committee that it sits on at its first start, and not at the first
decision there.

**Left.** Lists, `inbox` and `rotation alarms` show epoch numbers on the server's word, and pin nothing.
