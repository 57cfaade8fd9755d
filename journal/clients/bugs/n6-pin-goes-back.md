# N6: A slow reader put the pin back

**Found by** a tester of the work towards 0.4.0, a model that did not write the code. It had been suspected, as S6.

**How it showed.** `committee history` overlapped `key revoke` on one machine. The pin ended one epoch before the revocation, and `verify --approved` passed the thief's
payment in 5 tries of 6.

**Cause.** Each command read the pin, asked, verified and wrote, with no lock and no second look.

**Fix.** `Pins::save` takes a lock, reads the pin again, and keeps the later epoch and any choice. That replaces the two callers that each merged in their own way.

**Test.** `pins::tests::a_slow_reader_undoes_neither_a_later_epoch_nor_a_choice`.

**Cost.** Up to 64 empty folders in `pins/locks`, and one more read for each write.
