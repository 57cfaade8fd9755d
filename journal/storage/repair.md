# Repairing damage

> Damage is mended in place, from a peer's copy.

## The problem

In 0.1.0 any bad checksum set the whole store aside, and the node refilled from its peers. That treats one bit as a lost disk,
and nothing looked for damage until a read met it. A refill reads every entry, so it met all the latent damage at once:
with one flipped bit on each of five nodes, in different records, five leaders in turn discarded their stores, and 11 of 20
approved decisions were gone although every byte had four good copies. The same path took a record that merely failed to decode
for damage, and a second quarantine overwrote the first.

None of the options below was raced for speed. The choices were about which copies exist, and what can check them.

## Stores are not copies of each other

The simplest repair asks a peer for the same block. But a segment interleaves all the shards of one node, in that node's
batches, so no peer has the same file. That gave three kinds of bytes, each with its own repair.

| Bytes | On peers | Checked by |
|---|---|---|
| Entries | Identical | The stored checksum, or else a shared later entry |
| Checkpoints and archived records | The same content, perhaps in another release's encoding and cut into other files | The stored checksum of a chunk, or else a shared later entry |
| Headers, catalogs, changes, seals | Not at all | Each other, and their own checksums |

## Entries

- **Through consensus:** truncate at the damage and let the leader resend. No new message, but it drops good entries behind a bad one,
  and those may be what another node lacks. It also makes the replica unsure. Rejected.
- **A patch record in the log,** pointing at a new copy. Never writes in place, but the catalog grows with each repair, and the bad bytes stay.
- **In place.** Chosen. The bytes are checked against the stored checksum first, so a crash halfway leaves the record no worse.

My first plan fetched an entry as soon as a read failed, at the place that the seal gave. But a seal's offsets have no checksum: a flip
there would have had us write good bytes over some other entry. So a read now only names a suspect file, and the scrubber's own
inspection, which trusts the batches, is the one source of repairs. The price is reading up to 256 MiB before the fetch.

When a segment is gone, so are its checksums. "Committed on both" is not enough to take a peer's entries, since after a loss two
histories can both have committed an index. The asker names a later entry by term and index, or a ledger head by digest, and only a
node that holds it may lend. That is Raft's log matching, and it covers uncommitted entries too.

The search for an entry bisects the seals, so one missing segment used to hide its neighbours. Two nodes that each lacked every
other segment could then lend each other nothing. The search now steps around bad seals.

## Bytes that no peer has

A flip in a batch's list of changes in the open segment loses the way to every later batch. Writing each list twice would help only
new stores. But the frame has a 64-bit checksum, and most lists are a few dozen bytes: try each one-byte change until it fits. Fewer
than 2^21 tries leave a false fit below 2^-43. The cost is the square of the length, so it stops at 32 KiB for a bit and 5 KiB for a byte.

Entries have only 32 bits of checksum. The same search on 1 KiB would accept wrong bytes about twice in a million times that the damage
was more than a bit, so it is not used on them, even when no copy is left.

Worse damage there, on a stopped node, still rolls its store back to that batch. Carrying on past it would leave holes in the logs,
and the lost batch may have held a truncation, so that the entries before the hole could be stale. If that happens on most replicas at
once, the shard loses its end, and the copies set aside are all that is left of it.

A flip in the very last batch looks like a torn write. On an idle cluster that is the same entry on all five nodes, for days. An empty
batch after 300 ms of quiet narrows that to the moments before a stop, for at most three more syncs a second.

## Archives and checkpoints

Runs do not record which checkpoint made them, so I first meant to name a run by its range of stamps. Two runs can have the same range,
and a peer that has rebuilt its own file no longer has the same runs; either would silently return too little. A lost block is instead
described by more than enough, its keys and stamps, and duplicates are harmless. A peer that has trimmed further must not lend,
or a record would turn into "no such item".

Both are also functions of the log, so the last resort is to replay it in a second book. That one mechanism covers the same block
damaged on all five nodes, and peers that have all moved on to a later checkpoint. It reproduces what 0.1.0 archived, on the fixture.

## Starting with damage

A replica needs the entries after its checkpoint. Cutting them off at the damage is what a rollback does, and safe for a minority,
but with a flip on every node it loses the end of the log. So the replica stays closed and lends what it has. A witness's ledger cannot stay
closed, because the roster comes from it; it claims its readable prefix under the lowest ballot and keeps out of sweeps.

## What the tests found

Every byte of a small store is flipped in turn, and every file lost, cut and zeroed, with a crash at each write of the repair. That found one
bug, a want for an entry that had been replaced in the next segment. Random damage on five simulated nodes under load passed 200 seeds at once,
and I took the design for sound. Adding a retention found two deadlocks within 360 seeds:

- A trim needed the lost segment to find the new base, and the segment's rewrite needed entries that peers had trimmed.
- The only copy of a ledger's newest record was the leader's, and it was damaged. No peer could lend it, nor match the head that
  vouched for the older ones. Now the witnessed head vouches, and an unwitnessed end is dropped and published again from the shard's log.

## The scrubber

16 MiB a second is a guess at what a disk spares without hurting its syncs, and has not been measured under the peak workload.
Each file is dropped from the page cache before it is read, since otherwise a cached good copy hides a bad disk.
