# Auditing the entries of earlier releases

> Each replica reads the old part of its log, judges the last entry of each run of one term, and withholds what is in doubt. It stores nothing and replaces no file, and so needs none of the hard parts of the first design (B23).

## The problem

[The vetting](bugs/b23-another-nodes-file.md#withheld-until-it-is-vouched-for) looks at the end of each segment that may be a peer's. But releases before 0.9.0 also lent such a segment, so its uncommitted entries could reach a refilled node, a repaired segment or a backup. There they lie in the middle of a file of that store's own.
`a_foreign_entry_that_was_copied_before_the_upgrade_is_not_believed` showed that, and was expected to fail.

One leader wrote all entries of a term, and the true log holds a prefix of them. So a run of one term is true if its last entry is. Only the ends of runs need a verdict, and a log has about as many as it has had elections.

## Options

All but the chosen one were weighed by reading.

| Option | Verdict |
|---|---|
| [The first design](labelling-old-segments.md#b23-needs-another-pass): replace or withhold whole segments, and store how far each group is audited | It has to withhold open and copied segments, and to lower the stored index at each refill, repair and restore. If every replica has the foreign entry, all of them set aside a segment that also holds other shards' sound entries |
| Check only that a term changes at an election | It misses a foreign run that an election follows |
| Find the ends of runs by bisection | A foreign run can have a higher term than its neighbours, so the terms need not rise, and a bisection can step over it |
| Withhold all old entries until they are audited | A terabyte would be unreadable for about 17 hours, in every old fleet, for a fault that needs an operator to have copied files |
| Treat a foreign entry as damage, and repair it | A repair asks for the entry by its checksum, and so gets the foreign one again |
| **Read the old entries at each start, and withhold ranges of indexes in memory** | Chosen |

A false alarm loses nothing, since no file changes. The way out is a refill, which exists already and also replaces any state that the node had built from a foreign entry. No format or message is new, so the audit needs no level, and peers of 0.9.0 answer it.

## What changed while it was built

**The checkpoint cannot clear an entry.** The first version trusted a run whose term the checkpoint lists. But a follower that got foreign entries from its leader has applied them, and its checkpoint lists them as its own. So every run is compared with the peers.
That alone would let one spoilt node put four sound ones in doubt. So a node whose own disk proves it wrong does not show its entry, and both sides withhold only where no disk can tell.

**An entry can be foreign on every replica,** as after a restore. Withholding it like any other would have left all nodes unready for good, with no refill and no backup. Once every peer has answered and none has another entry, the run counts as lost, like an entry that is damaged everywhere.

**A wrong guess.** I took a change of the log's base for a refill, and dropped the audit at each one. But every trim moves the base. Under a retention of 8 s the audit never ended, and it would have released what it withheld. Seed 74100112, one of the first 300, found that. The audit is now dropped while the replica lacks its history.

## The attack on paper

Another model found no sound log whose term changes without an election, and no two sound replicas that differ at one index and agree at the next.
It did break the premise that one leader wrote each term. Releases up to 0.7.0 could repeat a term after a rollback, and a restore appends entries in the backup's term. So peers are now compared by the bytes of a run's last entry, and not by its term. A foreign entry in the middle of such a run is still missed.

## Tests

`repair/audits.rs` makes its data at level 6 and migrates it. It covers a run that the checkpoint condemns, one that only its next entry condemns, one that only peers dispute, one that all replicas have, and an absent replica.
A random script draws the run, up to three nodes that have it, and the number of later elections. It runs four seeds, and `AUDIT_SEEDS` sets more.

The simulator's last stage marks stores as unvetted, which has every entry audited, and it demands that the audit passes. So random seeds take it through whatever their salvages, restores and rollbacks have left. They look for false alarms, and plant no foreign entry. [Later seeds](../testing/seeds-with-traps.md) do.
The 1,500 seeds from 74100000 pass, and audit 1,376 stores. So do the 1,000 from 74200000, which ran after the change to bytes. Before that change the random script passed 40 seeds, and it failed with the audit taken out.

## Cost

A log that began at level 7 or later is not read. Any other is read once at each start and after each repair, up to its first batch of level 7, within the disk's slack. That is one read once the retention has dropped the old entries. Each run costs one question to each peer. We did not time it on a large store.

## Certificates do not rest on it

The audit left three ways for a foreign entry to be believed, and each would have needed a mechanism of its own. So we asked what reads an old entry. A certificate takes its request and its signatures from one, and a replay applies one.

A foreign entry can hold a vote with the same serial number and seat as the true one, but for another decision. The node would then give out a certificate that does not verify, or stop because a signature is missing.
But a signature proves itself. So the reader now verifies each one that it takes from an entry below level 7, and treats a bad or missing one like damage, which hands the shard to another replica. That needs no scan, no peer and no stored progress, and covers all three ways.

`no_certificate_has_a_signature_of_a_foreign_entry_that_the_audit_misses` spoils signatures in the middle of a run on three nodes of five, and fails with the check taken out. The price is one lone verification for each signature of old history that is read, which we did not time. If no replica has the true entry, the certificate reads `busy` for good, and a feed stops at it. Nobody but its author has attacked this check.

## What is left

These are limits of the audit alone. A node that applies such an entry, or takes a time from it, now [compares it with the other replicas'](comparing-old-entries.md) first.

- An entry is believed from a start until the scan has ended, also if an earlier start had found it. To close that window for a known entry, store the withheld ranges. They must not cover entries after the checkpoint, or the replica could not start and so could never clear them.
- If no replica has the true entry any more, and an election that no checkpoint lists follows the foreign one, nothing contradicts it. If its run also begins with a break, the audit blames the sound run before it. Both need the loss of every good copy, which is outside promise D.
- A foreign entry that has the term of the true entries after it is missed. A cure would compare a hash of each whole run with the peers, which takes a new message at level 8.
- Where no checkpoint lists its term, the whole run is withheld, though only its end may be foreign.
- No real process has met a foreign entry.
