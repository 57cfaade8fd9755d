# Y181: an expiry within a lease does not protect a fleet from its copy

> Fixed at level 9. No record followed such an expiry, so a copy from just before it had the same ledger.

**Found by** the model that built [leases ahead](../../fleet/leases-ahead.md), by reading the promises. It was not shown on processes of 0.10.0.

**How it would show.** A running fleet is copied within a lease. The original lets a decision expire under that lease, and does nothing more. Ten seconds later it is promised to be safe from the copy's disks, but it is so only once it records its outcomes, within a minute.

**Cause.** The promise rests on the mark that an expiry leaves. A lease's mark comes before its expiries, so the copy has it too. In 0.10.0 that took frequent expiries which then stopped. With leases ahead, it would have been true of every expiry.

**Fix.** After an expiry, the shard takes a lease at the next moment even if no deadline is near.

**Cost.** One more tick after a shard's last expiry. It shares its sync with the other shards' leases.

**Test.** `timelines::copies::so_is_an_expiry_whose_lease_the_copy_has_too`, and the planted bug `leased-expiry-leaves-no-trace`.
