# M85: A thief founded a lost committee again, and was paid

**Found by** a model tester of [M36](m36-a-restore-lost-a-revocation.md)'s fix, on real processes.

**How it showed.** A committee was founded after the backup, and revoked a key. Once proving was closed, the thief sent the first link of its public chain. The executor had pinned that genesis, and paid him.

**Cause.** Only the committees that existed as proving closed were held. A founding signs nothing but its epoch, so an old one passes for a new one.

**Fix.** A restored shard holds every committee that is founded on it, until that pardons `lost`. A pardon signs the generation, so no old one can be sent again. `committee found` says so.
To let founders sign the restore's id would spare honest ones that step, but it changes a signed format in every client.

**Cost.** On a fleet that was ever restored, each new committee needs one rotation before it pays, and waits out its time lock for it.

**Left.** A committee that was founded again below level 7 is not held, and `restores::so_it_does_a_committee_that_was_founded_again_below_level_7` is expected to fail. Nothing marks it among those that have pardoned the loss, so the upgrade would have to hold all of them. A wipe or a rollback with no restore is [M112](m112-a-thief-was-paid-after-a-total-wipe.md).

**Test.** `lost_revocations::nor_if_he_sends_the_founding_of_a_committee_that_the_backup_lacks`.

**Since.** Level 8 [holds each committee of a restored shard that has no pardon](../../rules/recorded-holds.md), and that test passes.
