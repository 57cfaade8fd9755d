# R4: A frozen fleet committee kept a restored fleet read-only for its whole lock

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for O8, and was never released.

**How it showed.** The committee had a lock of seven days, and was frozen in the backup. `close-proving` was refused, and the thaw had to wait, so every tenant was on
hold for a week.

**Cause.** A frozen fleet committee could give only write-offs and rebuilds.

**Fix.** It gives every order that needs no shard, so `close-proving` too.

**Test.** `restored_fleets::a_frozen_fleet_committee_closes_proving`.

**Cost.** Keys that meet a frozen fleet committee's threshold can end the proving. They could already write off every node.
