# R6: A restored fleet stayed on hold for ever if the fleet committee's keys were gone

**Found by** a model that read the fix for O8 and did not write it. It came with that fix, and was never released.

**How it showed.** The fleet committee replaced its key after the backup, and saved no chain. The restored fleet knew only the old key, which was gone, so nobody could
close proving, and no tenant could open anything. With a saved chain there was a way, which the docs did not name.

**Cause.** Only an order could lift the hold.

**Fix.** `cluster restore --close-proving`. Whoever restores has every new node's key and disk, so this gives nobody a new power. The default is still the hold.
The docs now ask the fleet committee to save its chain too.

**Test.** `backup::a_fleet_whose_committee_has_lost_its_keys_and_its_chain_is_restored_to_serve`.

**Cost.** A drill that is restored with the option can fork a chain. Such a fleet still has no committee to change its roster, as after a restore by 0.3.0.
