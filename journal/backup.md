# A restore is a power cut that says what it is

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

Sealed files never change, so a second backup skips them, and the store's own checksums verify a copy with no second format. A file
is known by its node, inode, size and time of change, because a refilled node uses the same names for other bytes.

## Cutting

The first idea was to start nodes on the copies and let the recovery for [rollbacks](rollbacks.md) sort it out. But the log and the ledgers are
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

Freezing every committee until it confirms its epoch would close the remaining window. It would also make each of 4,000 committees act
before any work could go on. We did not build it, and say so in the docs and in the command's output.

## Numbers

These are from a shared 32-core machine at a load near 50, with three nodes and the backup on one disk, so they show only proportions.

| 975 MB | Seconds |
|---|---|
| `dd` of as much, with a sync | 2.7 |
| A full backup, of which 0.8 s is fixed pauses | 3.0 to 5.1 |
| A second one | 1.4 to 2.0 |
| Verifying | 0.5 |
| Restoring three copies | 7.6 |
| The first start | 1.2 |

At 12,500 decisions a second, the p99 of a vote was 51 ms in a run without a backup and 52 ms in one with two. One earlier pair showed 57 and 233 ms.
Four more runs at 2,500 a second, two of them writing to memory, were no slower than the runs without a backup beside them, so we took that pair for noise and added no throttle.
The receiver syncs every 8 MiB, so that a node on the same disk never waits behind a whole file.
