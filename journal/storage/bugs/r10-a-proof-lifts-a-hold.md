# R10: A proved chain lifted the hold on a fleet that 0.3.0 restored

**Found by** a model tester of [R3](../../rules/bugs/r3-lost-history-frees-references.md)'s fix, which did not write the code.

**How it showed.** Under 0.3.0 a fleet was restored, and one committee proved its chain. After the upgrade the others were on hold, and that one had a lost reference approved again.

**Cause.** The upgrade took any epoch that was later in the ledger for a rotation since the loss. A proved one is later in the ledger, and older than the loss.

**Fix.** After such a restore the upgrade holds every committee of the shard, and any that a proof brings later. Once proving is closed, nothing stored tells a proved epoch from the fleet's own.

**Tests.** `a_proof_lifts_no_hold_on_the_references_that_a_restore_under_format_3_has_lost` and `a_committee_that_is_first_proved_after_the_upgrade_has_its_references_held_too` failed before.
The tester's script now passes.

**Cost.** Each committee of such a fleet must rotate after the upgrade before it uses a new reference, unless the retention has passed the restore.

A genesis that is simply submitted again was [R11](../../rules/bugs/r11-an-old-restore-frees-references.md).
