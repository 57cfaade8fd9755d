# H16: a stolen key's proposals kept out its revocation

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A tenant had 700 committees on one shard, with one key in all. The thief made two proposals in each. A proposal to replace and revoke that key was then refused as `committee_bytes`.

**Cause.** A revoked key is charged as a seat, so the proposal counted as growth. A founder's growth is judged with all its pending proposals, and the thief could make those.
Other founders could do the same harm, by leaving little of the pool.

**Fix.** A proposal that adds no seat, and grows only by a few revoked keys, is judged by what the founder's committees really hold, and may use the pool's overdraft.

**Test.** `shares::neither_a_thiefs_proposals_nor_other_founders_keep_out_a_revocation` failed before. The tester's script passes.

**Cost.** By revoking keys, one founder can come to hold three quarters of the pool, where it could hold two thirds. A thief's proposals still count against its founder's foundings and added seats.
