# R3: After a lost history, a reference is approved twice, with no hold

**Found by** a tester of this release's fixes, a model that did not write them. It is a hole in O8's fix.

**How it showed.** An approved decision was archived, its record was damaged on all three replicas, and each gave its history up. The shard knew of the loss:
`decision find` said that a lost decision may have had the reference. Yet an open with it made a second decision, which was approved. 2 of 2 runs; with one good copy it found the first.

**Cause.** Only a salvage set the hold. That a history is lost is each replica's own verdict, outside the log, and the screening of an open took what was left of the archive for all of it.

The same mistake was in two more places, and tests show both. A history that goes because disks are replaced too quickly takes the same path. And a salvage or a rebuild under 0.3.0 set no hold at the upgrade.

**Fix.** A leader that finds its history lost logs how far the archive is missing, and screens nothing until that entry is applied. If a reference can have been in that part, every committee is held. The index tells one loss
from the next, so a restart, which finds the loss again, does not bring a lifted hold back. The first entry of format 5 holds the committees of a shard that was salvaged earlier, unless the retention has passed the loss.

The hold is now a set of committees (`state/reconciling.rs`), and only a proposal made after the loss lifts it. A salvage drops open proposals, but a lost history does not, and one that was waiting out its lock would have lifted the hold with nobody's word.

**Considered.** Holding while the live epoch is older than the missing part needs no entry. But a committee that rotated between the approval and the loss would never have been held.

**Tests.** In the simulator, `a_reference_that_was_approved_in_a_lost_history_is_not_approved_again` and `a_history_that_goes_with_disks_replaced_too_quickly_holds_references_each_time`.
Among the shard's rules, `reconciling::a_salvage_under_format_3_holds_references_from_the_upgrade_on`. Each fails without its fix.

**Cost.** One more command in format 5. After a lost history, each committee of the shard must rotate before it uses a new reference, even if a disk turns up later. 0.3.0 did not store where a salvage was,
so the upgrade holds every committee that has not rotated since the shard's last new generation, also if the salvage was under 0.2.0, which had no references.

**Fleets that 0.3.0 restored** never waited for the fleet committee's word, so the upgrade holds the references of all their committees, [proved ones too](../../storage/bugs/r10-a-proof-lifts-a-hold.md). A restore under format 4 did wait, and shows by
its last generation being listed as spent. One that 0.3.0 wrote and commit 1b36d3dd first started looks the same, which was [R11](r11-an-old-restore-frees-references.md). `a_restore_under_format_3_holds_references_from_the_upgrade_on` fails without it.
