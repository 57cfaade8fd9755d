# Y137: A new record was never taught the roster

**Found by** a model, testing the cures of [Z10](z10-an-idle-gate-learned-nothing.md) and [Z16](z16-the-gate-refused-a-restored-fleet.md) on real processes.

**How it showed.** The fleet had replaced its nodes. After `quorate-gate init --replace-lost-record`, no vault paid until the relay restarted, and the log said "receipt is not signed by a trusted node".

**Cause.** The relay remembers which version of the roster it has fetched for the gate, so that it does not fetch it without end if the gate stays behind. That memo outlived the record.

**Fix.** The memo also names the record's birth, and the version that the gate knew afterwards. It holds only while both are the same, so an older copy of the record is taught too.

**Test.** `a_running_relay_teaches_a_new_record_the_roster`.

**Cost.** One more call to the gate for each lesson of the roster.
