# Comparing an old entry when it is used

> A replica applies an entry from before 0.9.0, or takes a vote's time from it, only once the other replicas have been asked and none has another. That needs no scan, no stored progress and no new message (B23).

## The problem

[The audit](auditing-old-entries.md) withholds a foreign entry once it has found one. But it can take hours, runs only on a replica that has started, and sees only the last entry of each term. So three readers could still believe such an entry: a replica that starts from a checkpoint before it, the replay of a lost archive or checkpoint, and a certificate's `voted_ms`.
The tests in `repair/comparisons.rs` show each with the planted bug `old-entries-are-not-compared`.

## Options

All but the chosen one were weighed by reading.

| Option | Verdict |
|---|---|
| Use no old entry until the audit has cleared its run | The audit needs a running replica and its applied entries, so a start would wait for itself. It would still miss an entry in the middle of a run |
| Have a replay reproduce the hashes of outcomes | Those begin at level 8, so they cover no old entry |
| Have a replay reproduce the next checkpoint | Archived records have left the state by then, releases encode one state differently, and the checkpoint may be what is lost |
| Compare a hash of each whole run, in the audit | It takes a new message, so it could not run at level 7, where a migrated fleet applies its old entries. It also leaves the time before the audit ends |
| Give no times for an old vote | Payers of 0.9.0 need them, since only a dated receipt covers who voted |
| Compare, and let a majority win | A refill or a restore can have spread the foreign entry to most replicas |
| **Compare at the moment of use, and wait if any replica differs** | Chosen |

## The decisions within it

- **The question names a committed position,** and a lender gives only what its log shares with that. Without it, an uncut tail or another life of the log would count as dissent, and the leader that could replace those would be the one that waits. A node of 0.9.0 ignores the position, so its tail can cause a wait until it is cut.
- **A replica counts only lenders that share that position,** and needs a quorum of them. A follower may have been sent a foreign run, and then nobody would share it, and nobody would object. A closed replica also goes on once every other has answered, since after a loss it may have the only log.
  At first a leader or a closed replica counted any answer, for that reason. [The release's sweep](../testing/open-seeds.md#the-sweep-of-0100) showed that this was wrong: a lagging follower's "I cannot tell" passed for "I lack it", and with the third replica cut off, the leader believed its foreign entry. For a leader the reason did not hold either, since it sends its log to its followers whether or not it can apply it. A script then showed a closed replica computing its checkpoint from a foreign entry in the same way. Each case has a test.
  "I cannot tell" still passed for an answer once nobody was silent, until [Y123](bugs/y123-a-closed-replica-believes-a-foreign-entry.md).
  The price is a wait. A closed replica whose position too few share now waits for a silent peer, until that returns or is written off. Unless the shard has lost that position, its election waits for the same peer.
- **The node keeps what the others have, and not a verdict.** Each reader compares the bytes in its own hand. So no repair or refill has anything to invalidate, and the core's thread reads nothing but one entry for an error in the log.
- **A silent replica is awaited for a second, once.** After that it is asked and not awaited until it answers. Waiting for all would let one dead node stop a migration.
- **A leader has old entries confirmed before it packs them,** since only a majority reads a pack back, and the true copy then goes. We first left this out. The pack's own job could not do it, since a pack needs hundreds of answers. So a cursor runs ahead of the packs, by up to 256 entries in two ticks. Nothing that comes from the shelf is compared again.
- **A request waits as it does for the shelf,** and starts again. A `busy` would cost a client's back-off for each 256 entries.

Another model attacked this on paper. It asked that closed replicas lend, that a replica which lacks the entry is no dissenter, and that a fleet of one goes on. It accepted that one spoilt node holds up the sound ones, since only old entries are concerned, and the log names the way out.

## Cost

A log that began at level 7 pays a look at the first byte of each batch. For the others, each old entry that is applied, replayed or dated crosses the network once from each other replica, in pieces of up to 256 entries with one round trip each. We did not time that. What was heard takes at most 65,536 places in memory.

## What is left

- An entry that no running replica contradicts is believed. That is [past the bounds](../../docs/promises.md#others), and a test runs both executions. So is a state that an earlier release had already built from a foreign entry on most replicas.
- The restore of a backup applies the entries after its checkpoint with nobody to ask. The search for release 0.1.0's first record does not ask either, and decides only between `past_retention` and `no_such_item`.
- A difference shows only in the node's log, and as `busy`. The status does not name it.
- No real process has met a foreign entry. [Later seeds](../testing/seeds-with-traps.md) of the simulator plant them.
