# Y182: a damaged entry is not mended once its peers have moved it to the shelf

> Fixed at level 9, unless the node has lost the entries' checksums too (Y214). Its peers now read the packs for a replica that cannot start.

**Found by** seed 1000000056, on an unfinished build of [leases ahead](../../fleet/leases-ahead.md). It passes on the finished one, but only because the timing has shifted.

**How it showed.** A shard had three replicas. One was cut off, the power failed, a second lost its disk, and one entry of the first was spoilt while the third had a good copy. The third ran alone for eight seconds, and was putting packs on the shelf again.
The first then waited for that entry, which no node had any more. The simulated operator gave up its log, so two of three logs were lost, and the feed told of a loss.

**Cause.** A damaged entry after its checkpoint keeps a replica closed. Only a running replica borrowed from the shelf, and a peer lent only from its own disk. So it takes just two ordinary faults: a node is down for longer than the shelf's window, and one of its last entries is damaged. The lost disk only turned that stall into a loss.

**Fix.** After a round that has brought nothing, a closed replica sends the holders its wants for entries whose checksums it knows. Each reads them from its packs and sends them. The store takes only bytes that match, so the disk gets back what it had.

| Option | Why not |
|---|---|
| The closed replica reads the shelf itself | Its checkpoint is from before the pack, so it has no list to find and check the pack by |
| A peer answers the usual question from its packs | It needs no new message, but audits, vetting and comparisons hear those answers as the word of that peer's disk, and all their questions would go to the stores |
| The replica cuts its log there, and takes a checkpoint | It would forget entries that it has acknowledged |

**The attack on paper**, by another model, found no way in for a wrong byte, and raised four points.

- An entry that is larger than a loan's 1 MiB is still lent, because a read always gives its first entry.
- A want that no pack meets is asked again at each round, up to two seconds apart. The verdicts and the advice to the operator do not wait for it.
- The messages are sent only at level 9, so no older node gets one.
- Each replica has one such job at most, and any end of the job frees its place. The job does share the lane of clients' reads from the shelf.

**Test.** `shelf::last_copies::a_replica_that_was_down_gets_a_damaged_entry_that_its_peers_have_shelved` and `so_does_one_that_has_lost_a_whole_segment` both fail under the planted bug `closed-replica-ignores-the-shelf`. With the fix put on the unfinished build, seed 1000000056 passes, and it fails again under that bug. None of this was run on real processes, and no test has more than 256 damaged entries, which are wanted in ranges.

**Cost.** Two messages are new. While a replica is closed, each holder reads up to 1 MiB a round from its cache or a store. A sound fleet sends nothing more.

## What is left: Y214

If a segment is lost together with its mirror, its entries have no checksums. A lender must then prove that it has the same log, which it cannot do for a part that it has dropped. The replica stays closed until an operator gives up its log. `so_does_one_that_has_lost_the_checksums_too` shows that, and is expected to fail.

By reading, the same is true of a damaged entry that was never committed, once the peers have shelved the one in its place: the pack's entry does not match, and no peer says that it is superseded.
