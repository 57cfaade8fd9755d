# Y182: a damaged entry is not mended once its peers have moved it to the shelf

> Fixed at level 9. Its peers now read the packs for a replica that cannot start. If it has lost the entries' checksums too, it drops them (Y214).

**Found by** seed 1000000056, on an unfinished build of [leases ahead](../../fleet/leases-ahead.md). It passes on the finished one, but only because the timing has shifted.

**How it showed.** A shard had three replicas. One was cut off, the power failed, a second lost its disk, and one entry of the first was spoilt while the third had a good copy. The third ran alone for eight seconds, and was putting packs on the shelf again.
The first then waited for that entry, which no node had any more. The simulated operator gave up its log, so two of three logs were lost, and the feed told of a loss.

**Cause.** A damaged entry after its checkpoint keeps a replica closed. Only a running replica borrowed from the shelf, and a peer lent only from its own disk. So it takes just two ordinary faults: a node is down for longer than the shelf's window, and one of its last entries is damaged. The lost disk only turned that stall into a loss.

**Fix.** After a round that has brought nothing, a closed replica sends the holders its wants for entries whose checksums it knows. Each reads them from its packs and sends them. The store takes only bytes that match, so the disk gets back what it had.

| Option | Why not |
|---|---|
| The closed replica reads the shelf itself | Its checkpoint is from before the pack, so it has no list to find and check the pack by |
| A peer answers the usual question from its packs | It needs no new message, but audits, vetting and comparisons hear those answers as the word of that peer's disk, and all their questions would go to the stores |
| The replica cuts its log there, and takes a checkpoint | It would forget entries that it has acknowledged. Y214 does that, but only once the others hold them |

**The attack on paper**, by another model, found no way in for a wrong byte, and raised four points.

- An entry that is larger than a loan's 1 MiB is still lent, because a read always gives its first entry.
- A want that no pack meets is asked again at each round, up to two seconds apart. The verdicts and the advice to the operator do not wait for it.
- The messages are sent only at level 9, so no older node gets one.
- Each replica has one such job at most, and any end of the job frees its place. The job does share the lane of clients' reads from the shelf.

**Test.** `shelf::last_copies::a_replica_that_was_down_gets_a_damaged_entry_that_its_peers_have_shelved` and `so_does_one_that_has_lost_a_whole_segment` both fail under the planted bug `closed-replica-ignores-the-shelf`. With the fix put on the unfinished build, seed 1000000056 passes, and it fails again under that bug. None of this was run on real processes, and no test has more than 256 damaged entries, which are wanted in ranges.

**Cost.** Two messages are new. While a replica is closed, each holder reads up to 1 MiB a round from its cache or a store. A sound fleet sends nothing more.

## Y214: the checksums are lost too

**Found by** the author of that fix, in the simulator.

**Cause.** If a segment is lost together with its mirror, its entries have no checksums. A lender must then prove that it has the same log, which it cannot do for a part that it has dropped. The replica stayed closed until an operator gave up its log.

**Fix.** It asks the members for their claims, as in [M86](m86-a-power-cut-left-a-damaged-entry-uncommitted.md), and cuts its log if the shard has gone on without it. A member in the same life of the log must have recorded a commit at or past this replica's last entry, and must have dropped the damaged one.
Either that member's log begins after this one's end, so that a sound replica would be sent a checkpoint too. Or a quorum without this replica has recorded as much. The same rule frees a closed replica whose damaged entry has expired.

To prove the log from a pack would have kept the replica's own copy, but its leader would then replace that anyway.

**Test.** `so_does_one_that_has_lost_the_checksums_too` was expected to fail. [`needless.rs`](../../../crates/sim/tests/repair/needless.rs) has the cases of the quorum and of the expired entry. None was run on real processes.

**Cost.** The replica copies its history again, and the old store stays aside.

**What is left.** By reading, a damaged entry that was never committed still needs an operator once the peers have shelved the one in its place. The pack's entry does not match, and no peer says that it is superseded.
