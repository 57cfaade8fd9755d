# M103: A thief filled the ceiling on revoked keys

**Found by** a model, by reading.

**How it showed.** A thief who may found under his victims' credential revokes made-up keys in committees of his own. The rotation that replaces and revokes his key is then refused as `committee_bytes`.

**Cause.** A mark lasts for ever, so it needs room under its founder's ceiling, which he shares.

**Fix.** A committee needs no room for as many revoked and pardoned keys as it has seats.

**Cost.** A shard can pass its ceiling by 128 bytes a key. That is not set aside.

**Still open.** A committee that already lists so many can be refused as before. It can still freeze, and revoke a seated key without replacing it, which takes no room.

**Tests.** `thieves::a_thief_who_founds_under_his_victims_credential_keeps_out_no_revocation`, and the next, which is expected to fail.
