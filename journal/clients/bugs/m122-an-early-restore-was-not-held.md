# M122: A fleet that 0.7.0 had restored was not held at level 7

**Found by** a model tester, on real processes.

**How it showed.** 0.7.0 restored a backup that lacked a revocation, and closed proving. After the upgrades, `finish-upgrade` named the committee as held, but the thief's approval was clear.

**Cause.** Committees are doubted as proving closes, and releases before 0.8.0 did not do that. Such a committee was doubted only by its inquiry, which waits for its first thaw or pardon.

**Fix.** On a restored shard, an elder is held until its inquiry, and the inquiry then doubts it. To doubt them all at the first entry of level 7 would miss a shard that 0.7.0 had also salvaged, which learns of the restore only in a later entry.

**Cost.** A committee that 0.7.0 founded after its restore needs the pardon too.

**Test.** `restores::a_restore_whose_proving_an_early_release_closed_holds_at_level_7_until_its_pardon`, among the shard's rules.
