# M103: A thief filled the ceiling on revoked keys

**Found by** a model, by reading.

**How it showed.** A thief who may found under his victims' credential revokes made-up keys in committees of his own. The rotation that replaces and revokes his key is then refused as `committee_bytes`.

**Cause.** A mark lasts for ever, so it needs room under its founder's ceiling, which he shares.

**Fix.** A committee needs no room for as many revoked and pardoned keys as it has seats.

**Cost.** A shard can pass its ceiling by 128 bytes a key. That is not set aside.

**A second case.** A committee that already listed so many was refused as before. The count now begins where a committee runs out of room, for rotations that revoke a seated key. The leader remembers that point until the committee finds room again. To store it would change the format, for a question that only leaders ask.
So each replica that comes to lead, and each restart, can let a committee pass the ceiling by another 128 bytes a seat.

**What no rule can give.** A committee that has replaced and revoked each of its seats while the ceiling stayed full is refused the next such rotation. The thief's own committees send the same requests, so each could otherwise grow to 1,000 marks. It can still replace that key without revoking it, or revoke it without replacing it, so the removal gets through.

**Tests.** `thieves::a_thief_who_founds_under_his_victims_credential_keeps_out_no_revocation` and the two after it. The second of the three was expected to fail. `it_can_also_replace_and_revoke_a_seat_a_second_time` shows what is left, and is expected to fail.
