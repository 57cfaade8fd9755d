# References

> A caller's own id is kept unique by sorted tables that are derived from the archive.

## The problem

A service that crashed after an open, and signed the withdrawal anew, made a second decision. The guide's own pipeline paid six of 5,000 twice. The caller's
id has to be unique for as long as history is kept, and nearly every open asks for one that is not there: 50,000 misses a second, for 15 µs each over five nodes.

## Where to look

| Option | A miss | Why not |
|---|---|---|
| Every reference in memory | 0.1 µs | 16 bytes each at the very least, so 320 MB at 20 million, and in every checkpoint |
| Further records in the archive, which repair, refill and backups already cover | A read of every run | Runs are skipped by time, and a reference has none. A miss within one week [took 7 ms](../storage/archive.md) |
| That, behind a Bloom filter for each file | A probe for each file | 2,500 files a day, and memory that grows |
| A hash table on disk, written in place | One read | Each insert dirties a page: 200 MB a second on each node |
| A filter of fixed size before the tables | None, until it fills | 32 MiB on every node keeps 99.8% of misses off the disk at 20 million, and next to none at a day of the peak |
| **Sorted tables that are merged, derived from the archive** | 2 to 4 µs | Chosen |

Only the last was built; the figures for the others are by calculation. Hashes are uniform, so an entry's page follows from its hash, and a table needs no fences in memory.

```sh
cargo run --release -p quorate-store --example index -- 20
```

| Millions in one shard | Miss, median | Upkeep of each | Files | Memory of the process |
|---|---|---|---|---|
| 1 | 1.5 µs | 0.50 µs | 2 | 10.5 MiB |
| 5 | 2.7 µs | 0.60 µs | 3 | 10.6 MiB |
| 20 | 3.9 µs | 0.73 µs | 4 | 10.6 MiB |

Only the leader searches, and all five replicas merge. So the factor by which a table must outgrow the newer ones was chosen by one search and five upkeeps, at 5 million:

| Factor | Miss | Upkeep | Read and written for each | Files | Sum |
|---|---|---|---|---|---|
| 1 | 4.9 µs | 0.57 µs | 291 bytes | 6 | 7.8 µs |
| **3** | 2.8 µs | 0.85 µs | 601 bytes | 3 | 7.1 µs |
| 7 | 2.3 µs | 1.0 µs | 938 bytes | 2 | 7.3 µs |

The sums are alike, so the middle was taken. These are single runs from the page cache, on a machine with a load of 50 on 32 cores. A cold disk was not measured.

`measure/references` measures whole nodes. On that machine, two clusters side by side at a tenth of the peak spent 5% more CPU with references, and an open's median wait was 18 ms
against 13. Runs in turn, at three and four tenths, gave from 5% less to 18% more, which is mostly the machine. One node at a twentieth of the peak
had 430 MiB and a median open of 11 ms with none stored, and 437 MiB and 9 ms with 5.2 million.

## Derived, and outside the catalog

In the catalog the tables would have needed scrubbing, lending, backups and a place in every recovery. Outside it they can be wrong in one way only: by belonging to another
history. So each table holds a digest of the last run that it covers, and a start compares that with the archive. An entry too many is harmless, because a hit is only a place to read.
That is also all that a retention needs. The price is that a refilled or restored replica reads its archive once before it should lead.

## The check is in two halves

Replicas cannot read a disk as they apply. So each checks an open against what no checkpoint has archived, which settles two in one batch and every failover, and the leader
checks the rest before it logs. An open first carried the outcome number up to which it had been checked. That proved needless: a checkpoint archives only what its leader had
seen end, before it prepared any later open.

## An open that is turned away is logged

Answering a duplicate from a read breaks R: the first decision is rejected, a delayed copy arrives, and it opens. Calling the answer unsettled while a copy is in flight, as for
`frozen`, would stall every retry across a failover until the decision ended. So the duplicate is logged and spends its id.

At first that was all, and a copy was answered by the reference's latest decision. That broke "a retry returns the first result" once the first decision had freed the reference:
the independent check saw a newer decision, `reference_taken`, `too_late` and `interrupted`, 197 times in three short runs. The simulator's checker had never compared two answers to one duplicate.

| Where to keep what it met | Verdict |
|---|---|
| In the decision's record | That is archived once, and duplicates come later |
| In memory, until the decision is archived | Duplicates of one open decision would fill it |
| In the archive, beside the committee's decisions | A page of history would have to pass over any number of them |
| **In the archive, under a slot that no committee has** | Chosen. Repair, refill, backups and the retention carry any record |

A replica cannot read the id of an archived decision as it applies, and the leader would need 40 more bytes in every waiting request to log it. But an archived decision that has the
reference keeps it for good. So the record then holds only the next serial, which tells that decision from one that opens after the retention has taken it.

A record ages from its own checkpoint. If its decision stays open for long, it goes first, and a copy reads `past_retention`.
An open that first arrives too late cannot be logged. It used to be given an open decision too, and that answer could not be repeated after a rejection.

A withdrawal or an expiry frees the reference only once it is witnessed. Until then a power cut can make it `interrupted`.

## Readers of 0.2.0

They drop or refuse the new field, so they compute another id and sign nothing. But Python's inbox ended at the first such open, and the signer retried it for ever.

| Way | Verdict |
|---|---|
| Bind the reference through the nonce | They would verify it and sign it unseen, and it could be stripped from a certificate |
| Fold it into the payload | They would pay from a payload with bytes added |
| Leave it out of the feed | An approval skipped in silence |
| **Streams give references only to a reader that asks.** Otherwise the inbox leaves it out, and the feed gives the ending without its proof | Chosen. An old executor stops at what it takes for a gap |

## Wrong guesses

- That the feed's way through the archive would do for the index. It passes over runs that a repair has renumbered and a peer has then copied, which for an index would be a silent miss. This was found by reading.
- That an open which was turned away always has a decision to be answered with. One seed in 300 had the retention take that first, and the open then read `busy` for hours.
- That every late open with a reference should search the archive for itself. One seed in 2,500 then read `past_retention`, though memory knew that it had never run.
- That asking each shard's index for work at every step was free. It was 0.8% of a node's CPU.
