# Huge pages for a busy node

> Huge pages for a busy node's whole heap.

## The problem

A node's profile is flat, and its cost is spread over every function that visits a replica. That looks like misses, and on a virtual machine a miss in the TLB walks two
page tables. The heap was kept in small pages, because each huge one costs 2 MiB and a machine may run thousands of idle nodes. Only a busy verifier's tables had them.

Two earlier trials of a huge heap found nothing ([the verifier](verifier.md#the-product-in-floating-point)). A prototype that also never gave memory back gained 6 to 9%.
So the likely fault of those trials is that the allocator gave back 64 KiB at a time, which splits a huge page.

## The design

A node that uses a quarter of a core for two seconds is busy. After twenty seconds below a tenth it is calm again.

| When it becomes busy | Why |
|---|---|
| It lets the kernel give it huge pages, and asks for them on the allocator's arenas | What the heap touches from then on is huge |
| It collapses the pieces that are in use, one every 20 ms, on a spare thread | The kernel's own thread moves 16 MiB in ten seconds, for the whole machine |
| The allocator gives back only whole huge pages, and after 30 s in place of 1 | They stay whole, and a checkpoint's buffers serve the next |

The verifier's tables follow the same state, so the switch that was flipped around each of their moves is gone. A node with a budget under 1 GiB takes no huge page, now not even for tables.

Not built: a huge heap from the start, which an idle node would pay for; and never giving memory back, which would keep a storm's memory for ever.

## What it gains

The peak for 18 s with `--ttl 4`, on a quiet 32-core Zen 3 machine, in turn and with fresh seeds. The last two rows are one binary, with a switch that left the heap alone. No run had a violation.

| Build | µs a decision | Vote p50, ms | Writes p99, ms | Largest node, MiB |
|---|---|---|---|---|
| 0.7.0 | 190; 191; 197 | 13.6; 14.0; 14.4 | 24; 26; 26 | 358; 375; 360 |
| `51deb3d8`, with huge pages for tables alone | 197; 197; 231 | 13.6; 14.7; 37.6 | 24; 27; 3,457 | 365; 363; 484 |
| **For the heap too** | 176; 164; 181 | 12.5; 11.6; 12.9 | 22; 20; 23 | 400; 382; 406 |

That is 11% and 17% in the first two pairs, for 20 to 35 MiB. The third pair's first run fell behind, in a round where the host kept the machine waiting for 21 s, and we did not trace it.
We had feared a longer tail, since the first touch of a huge page can take 5 ms. None showed at p99, but the collapsing falls within the warm-up.

The huge pages and the slower giving back were not measured apart. By the first two rows, the fixes between 0.7.0 and `51deb3d8` cost 3 to 4%.

## After the load

One node on a crowded machine carried 15% of the peak for 12 s, and was then left alone. It started with 28 MiB, as 0.7.0 did. It had 494 MiB after the load, turned huge pages off within 30 s, and settled at 131.
0.7.0 had 415, and settled at 106 half a minute sooner. These are single runs. Part of the 25 MiB is probably free memory that a collapse made resident, which the allocator does not know that it holds.

That was later confirmed. A calm node now [splits its huge pages](three-regressions.md), and a node is busy only from half a core.
