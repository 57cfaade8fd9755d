# A restore is a power cut that says what it is

> A backup copies a few nodes' files, and a restore is a declared power cut.

## The problem

Release 0.1.0 had no backup. An operator could copy disks, but putting them back is an undeclared rollback: a withdrawn decision is
open again, and a removed key counts again. Copies made under load are also from different moments, and five times the size of the data.

## What to copy

| Option | Size | Restore | Verdict |
|---|---|---|---|
| Certificates and chains, through the API | 1× | Needs a way to import outcomes | Release 0.1.0 exported about 1,200 certificates a second |
| Each shard's entries | 1× | Replays all history to rebuild the archive. A node holds everything after its checkpoint in memory | Not built |
| Every node's files | 5× | Copy back | Needs every node up |
| **The files of a few nodes that hold every shard, and one witness** | 1× on five nodes, and up to a few where placements overlap | Copy, and cut | Chosen |

Sealed files never change, so a second backup skips them. A file
is known by its node, inode, size and time of change, because a refilled node uses the same names for other bytes.

## Cutting

The first idea was to start nodes on the copies and let the recovery for [rollbacks](../consensus/rollbacks.md) sort it out. But the log and the ledgers are
copied a moment apart. If the ledger is ahead by one mark, it proves a loss, and the salvage drops every outcome that is not yet archived.
Copying them in the other order fails the same way. At up to 20 marks a second, that would be the usual case.

So the restore makes the two agree, offline. A node says how far each log is applied when it pins its files. The restore cuts the log there,
replays from the last checkpoint to learn the ledger's head, and writes a fresh witness up to that head. No uncommitted tail survives, so
the recovery needs no new case. With the ledger's cut removed, the test fails at once: the salvage throws away an epoch that `--chain` had brought.

Behind the cut goes one entry, `Restored`. It interrupts whatever is open, and records a gap. It is in the log, so it cannot be forgotten
by a node, and no leader has to know about restores. A power cut must keep open decisions, and a restore need not, which removes F's exceptions.

## New keys without an order

Clients trust nodes by the fleet committee's signed orders, and a restore has neither the old nodes' keys nor a fleet to take an order.

| Option | Verdict |
|---|---|
| Put the nodes' private keys in the backup | Whoever may read could then sign receipts. A drill could join the live fleet |
| A new charter | Changes the network's id, which every signature binds |
| A detached order, signed at the restore | Needs the committee's quorum for every drill, and its receipt by a node that no longer exists |
| **Stand-ins: a file that maps each old entry of the roster to a new key and addresses** | Chosen. Clients need a new `cluster.toml`, as they would for the addresses anyway |

The roster itself is untouched, so the plan and the ledger's hashes are too. The price is that replicas stay with their numbers.

## Later epochs

A fully signed link is no proof that it ran, since its proposal may have been withdrawn or vetoed. So a proof is a chain with a receipt by a
node of the old fleet, and only a restored fleet takes one. `--chain` writes the same command into the log before the first start, so
there is no moment at which the old epoch is served.

A proposal that was open in the backup is interrupted by the restore, and may then turn up in a proved chain. The independent check
found it reading `interrupted` beside its own link. Its record may be in the archive, which is never rewritten. So a read of an interrupted
proposal looks at the link of its number, if there is one, and answers from that if the ids agree.

Freezing every committee until it confirms its epoch would close the remaining window. It would also make each of 4,000 committees act
before any work could go on. We did not build it, and say so in the docs and in the command's output.

## Replacing a backup

Release 0.2.0 took a ready node's word that it was whole, and a file's name as proof that it was still good. So a backup during a loss of history
replaced 86 MiB by 1.8 and exited with 0. So did one from a drill, and one over a damaged file stayed unusable. One flipped digit in the manifest moved a cut back past 12 of 16 approvals.

| To know that nothing is given up | Verdict |
|---|---|
| Ask the nodes whether they are whole | That was the fault. A node that has given its history up is ready |
| Compare sizes, or the cuts' indexes | A drill is a little longer than its backup, and a rolled-back log soon grows past it |
| Read the old backup, and compare records | Fails exactly when the old one is damaged and most needs replacing |
| Keep every old backup | The disk fills, and the retention means nothing |
| **The manifest records each shard's extent, and the new copy is held against it** | Chosen |

An extent is the lineage, the hash of the entry at the cut, the ledger's head, the oldest entry and the last known loss. Entries carry their term and time, so the same
bytes at the same index mean the same log up to there. A restore shows as a loss, which also keeps the real restored fleet out of its own backup's directory.

We first thought that the store's checksums made a second kind needless. They cover neither the manifest, nor files that the store has let go, nor the end of an
archive that was growing. So each file has an XXH3-128, taken as it arrives. A new file is also read back record by record, and an old one only summed, so each is read once.

An entry that was damaged on every replica made every backup fail. Refusing to replace the old backup would have been safe, and the same dead end. Instead the old
backup hands the entry on: its place and checksum are in the new copy, and its bytes are the same on every node. Failing that, the node is told, since its scrubber may be hours away.

A manifest of 0.2.0 has no checksum, so its cuts are checked against the files. Our first rule, the commit that the log itself records, still lost the last approval of the fixture:
an idle shard never writes that record. The manifest happens to hold the first node's cuts twice, and the second settles an idle shard. On other nodes of a larger fleet the last entry or two stay unchecked.

## What a backup holds up

A backup took the same pin as any reader, which also keeps every file that is let go later. At 1 MB/s that stopped the retention, and 6,000 opens were refused.
Opening every file at the start would have needed no change in the store, but thousands of descriptors, and hard links would be left behind by a crash.
So the store keeps a set of names for each backup, which shrinks as they are sent.

A segment that a refill had copied has its index at the end. The check read one place and then one entry, and each of them reloaded a window of 1 MiB: 153 s for 1.2 GiB. It now reads all the places first.

## Access

New nodes took the files of the founding, so a token that had been dropped came back with every scope. Copying another machine's directory would not do, since the docs say to delete those.
Only the running nodes know, so they are asked, and answer with the tokens' hashes, which a node accepts in a token's place. The same answer goes into a backup.
Keeping credentials in the roster would make them the same everywhere by construction. But withdrawing a token would then need the fleet committee's quorum and a serving shard.

## Speed

The first backup wrote through the page cache and synced every 8 MiB. On a quiet virtual machine with eight cores, 10.6 GB took 42 s, though
the disk could copy as much in 6.2. The cores were idle for 78% of the samples, and the largest other share was the kernel clearing fresh pages for the cache.

| 10.6 GB, source and backup on one disk | Seconds |
|---|---|
| Through the page cache | 42 |
| Past it, with a second thread that writes, and four files read back at once ("Back up and restore past the page cache, and check several files at once") | 13.9 to 16.0 |
| `dd` past the cache, file by file | 6.2 to 6.8 |
| Reading the backup back, which a backup includes | 3.2 to 3.6 |
| `dd` of zeros through the cache | 15 to 30 |

Then the node was let read 4 MiB ahead in place of 1. On another machine, whose disk copies in 17 s and reads back in 7, a backup
takes 22 to 25 s, which is the sum. So what is left is the reading back, and we keep that: it is what finds a bad copy while a good one can still be had.
A backup also spends 0.8 s in pauses, for the nodes' reports and the witnesses to catch up, which shows at 1 GB.

A backup has no throttle. The node sends 256 KiB and then lets its other work run, so a busy node sends less: 40 to 110 MiB a second at half
the peak, over a network. The others' p99 was then 17 and 24 ms. With five nodes and the backup on one disk it was 29, and 73 in the worst second.
An early pair of runs on a busy machine showed 57 and 233 ms, and we took that for noise. The quiet runs agree.
