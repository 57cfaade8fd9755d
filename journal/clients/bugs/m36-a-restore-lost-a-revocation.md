# M36: A restore lost a revocation, and the thief was paid

**Found by** a model that read this journal for what its designs had left.

**How it showed.** A key was revoked after a backup, the fleet was restored, and nobody proved that epoch. A payer that had never seen it passed the gap, and paid the key's approval.

**Cause.** The doubt of a restore barred only a thaw. But the restore can lose the freeze too, and then no thaw is needed.

**Fix.** A fleet in which nothing happened after the backup is restored to the same bytes, so the payer must pay in neither. From level 7 every approval of a restored committee is `frozen`, and a read of it says `revocation: lost`, until a rotation pardons `lost`. The executor, `committee show` and the restore name that step, and `plan --pardon lost` takes it for many committees.

One line had made the first case pass. These were missing from it:

| Hole | Fix |
|---|---|
| It held an elder whose history was only trimmed | The shard must have been restored |
| A witness answered for a shard that was down, and showed no hold | In a restored fleet it says `unknown` |
| `clear` showed before the pardon was witnessed | A pardon moves the gate of clearances, as a thaw does |

**Cost.** Every committee needs a rotation after a restore, and pays nothing until that has waited out its time lock. So does a committee that 0.8.0 restored, from `finish-upgrade` on, unless it has pardoned `lost` by then.
No record shows which restore a pardon followed. So a restored fleet's payers wait whenever their shard is down, and a salvage there asks for the pardon again.

**Wrong guesses.** We thought that a backup of 0.8.0 would be restored at level 6, but a restore already starts its nodes at 7. We also gave the simulator's checker an excuse for the hold. Its doctored test could not fail: once most of the fleet is lost, that checker judges no clearance. So it is unchanged, and a script checks the hold.

**Left.** A thief who has the restored epoch's rotation quorum can sign the pardon. Offline verifiers and the payers of 0.8.0 do not see the hold.

**Tests.** [`lost_revocations.rs`](../../../crates/quorate/tests/users/executor/restores/lost_revocations.rs) has the case that was expected to fail, and both ways out. `a_restore_holds_every_approval_until_a_witnessed_pardon_and_no_witness_denies_that` is in the simulator's [`clearance.rs`](../../../crates/sim/tests/clearance.rs).
