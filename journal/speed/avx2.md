# The verifier on Zen 3

> The AVX2 engine, measured and tuned on a processor that has no IFMA.

## The problem

On a quiet Zen 3 machine, signatures were 43% of the nodes' CPU at the peak, at about 4.0 µs each. [The engine](verifier.md) had only ever been tuned on Zen 5, where it never runs.

## The roofline

A probe measured the core at 3.24 GHz. It starts six instructions a cycle, and finishes two multiply-adds and two additions, each of four lanes. With its other hardware thread busy, a thread gets half of each.

The earlier roofline of 1.1 µs counted only multiply-adds. But an exact product of limbs needs two additions beside its two multiply-adds, and a field product needs its carry. That is 150 operations, or 39 cycles, and a square about 30.
A signature at the peak has 409 products and 65 squares, shared by four lanes, and 2,000 operations of SHA-512. **So this arithmetic's limit is 1.5 µs on a core of its own, and 3.1 µs of CPU time on a shared one.**

We counted the other ways to multiply, and built none.

| For four products | Vector operations | Why it loses |
|---|---:|---|
| **Six limbs in floating point** | 150 | |
| Five limbs of 51 bits in floating point | About 150 | It leaves no room for a sum, so every sum needs another carry |
| Ten integer limbs, with one level of Karatsuba | About 208 | |
| Seven limbs, the high part in floating point and the low 32 bits in integers | About 202 | Joining the parts costs what the products save |
| Twelve limbs, each product exact in one multiply-add | About 203 | Only two of the four pipes can do them |
| Four words with `mulx` and `adx` | About 400 scalar ones | |

Nor does other mathematics pay, by count.

| Idea | Count |
|---|---|
| One random combination of a batch | It saves the base point's 16 additions. Each R must then be decoded, for about 30 additions' worth, and added in for 28 more. The strict rule's verdicts would also need a test of R for torsion |
| Affine additions that share an inversion | 5.8 products in place of 7, but 17 to 42 inversions for each call |
| The same within each column only | 306 products against 329 with a wide table, and 431 against 399 with a narrow one |
| Narrow tables of 9, 12 or 18 KiB | 3, 5 and 7% of the verifier, for 39, 78 and 150 MiB on each node |

## The product

The old product left its limbs large, and the compiler carried each sum, reloading its constants each time. It was inlined 14 times into one loop of 34 KB, which the core's cache of decoded instructions
cannot hold beside another thread. An earlier trial of `inline(never)` had been void, since the compiler inlined it anyway.

Cells are µs a signature for 16 keys, whose tables stay in the cache, as the quickest and the median of 1,000 calls. Each row adds to the one above. It is one run on the quiet machine.

| Change | Wide tables, calls of 128 | Narrow, calls of 128 | Narrow, calls of 4 |
|---|---|---|---|
| Before | 3.15; 3.20 | 4.87; 4.91 | 6.73; 6.83 |
| The carry inside the product, in 30 operations for 36, and a square of its own | 2.99; 3.25 | 4.48; 4.99 | 6.15; 6.28 |
| Both are called, and not inlined | 2.79; 2.84 | 3.85; 3.95 | 5.47; 5.57 |
| **No product waits for the one before it** | **2.67; 2.69** | **3.66; 3.70** | **5.33; 5.40** |

We had expected most from the first change. On Zen 5 it did give nearly all, and the other two nothing that we could see, so that machine is a poor guide. IFMA shares only the last change, and did not move beyond its noise.

## Where the rest goes

A race in one process gave each call of 128 to a variant at random, with one node's share of the peak's keys and 1 MiB read between calls. Cells are the median µs a signature, in one run on the quiet machine.
In the second column, 23 more copies ran at once, so most threads shared a core.

| Variant | Alone | Crowded |
|---|---:|---:|
| **As shipped** | 3.41 | 5.92 |
| The same call again, so that its rows are cached | 3.17 | 5.77 |
| Rows fetched only to the first cache, 2, 4 or 12 additions ahead | 3.34; 3.32; 3.35 | 6.10; 6.07; 6.17 |
| Only to the second; or past the caches | 3.41; 3.37 | 6.05; 6.07 |
| To the first, for 4, 8 or 16 additions at once | 3.99; 5.21; 5.51 | 6.96; 7.59; 7.93 |
| To the second, for a whole group at once | 3.60 | 6.03 |
| To the first, with a base table of 0.6, 2.3 or 24 MiB in place of 6 | 3.52; 3.43; 3.40 | 6.43; 6.28; 6.21 |

We had guessed that a virtual machine's page walks cost a microsecond. Memory costs 3 to 7%, and no variant won in both columns. **What doubles a signature's cost is the core's other thread.** Five nodes and their
generator keep 16 to 22 of this machine's 32 threads busy, so its figures for a decision include much of that.

Of a signature's time, the curve takes 83%, the hash 10%, the inversion and encoding 3%, and finding the key 2%. A decision pays for its open and for each vote that was sent, which was 13.3 votes in these runs. Each is checked once, by the node that took it.
A receipt adds one check. So there is no check to spare.

The product by itself takes 54 cycles against its 39. Six other orders of its instructions took 53 to 57: the even columns first, the odd first, or both in turn, each with the carry by columns or by steps.
On Zen 5, two products woven together in twice the registers took 48 cycles each against 50.5, so no order can gain much.

## Checks

With the new product, seeds 0 to 1,000 of the crate's tests ran on all three engines, against big integers and `verify_strict`. No verdict differed.
