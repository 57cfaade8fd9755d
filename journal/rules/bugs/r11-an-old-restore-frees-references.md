# R11: A fleet that 0.3.0 restored still approved a lost reference again, in three ways

**Found by** the fixers of [R3](r3-lost-history-frees-references.md) and [R10](../../storage/bugs/r10-a-proof-lifts-a-hold.md), who left both. A later one showed the first on real processes.

**How it showed.** 0.3.0 restored a fleet, 0.4.0 first started it, and 0.5.0 then approved a reference that the lost fleet had approved. Or the backup lacked a committee, and somebody submitted its genesis again after the upgrade.

**Cause.** The upgrade holds the committees that it finds, if the restore looks older than 0.4.0. The first fleet does not look so, though it is never on hold as a whole. The second committee was not there yet.

**Fix.** The leader refuses a free reference in two more cases. Nothing stored changes, so it also covers fleets that 0.5.0 has upgraded.

| Held | Until |
|---|---|
| While proving is open and the fleet is not on hold: a genesis, and any epoch that the lost fleet can have had | The committee rotates, or proving is closed. From 0.4.0 on, that order is the word that every committee has checked its payments |
| Any genesis, where the upgrade found a restore by 0.3.0 or earlier | The committee rotates, or the retention passes the loss |

A genesis names no time and no generation, so nothing tells an old one from a new one.

**Not taken.** Holding whenever the shard takes proofs. A shard hears of the closing a moment after the fleet, so every restored fleet would have refused its first references.

**Tests.** `reconciling::a_restore_of_format_3_that_format_4_started_holds_references_while_proving_is_open` and `a_genesis_that_is_submitted_again_after_a_restore_of_format_3_has_its_references_held` failed before.
With the three releases' own programs, 0.5.0 approves the reference again and this one refuses it. The simulator restores as 0.3.0 did, so its `crossings` now close proving before they use references.

**Cost.** On such a fleet a new committee must rotate once before its first reference.

**A third way.** A tester showed it on real processes. If 0.4.0 first started such a fleet, a routine rotation there passed for the committee's word, though nothing had asked it to check. The log does not say under which release an epoch began. But an upgrade begins a generation, so an epoch of the present generation is no older than the upgrade. While proving is open on such a fleet, only that frees references. `a_rotation_under_format_4_frees_no_reference_that_a_restore_of_format_3_lost` failed before.

**Its cost.** On such a fleet each new generation, as after a power cut, holds references again until the next rotation. Closing proving ends that for good. The first test above had asserted that a rotation outlasts a power cut. That state is the same as the one in the third way, so it now asserts the hold.
