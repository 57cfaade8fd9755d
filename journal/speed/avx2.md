# The verifier on Zen 3

> The AVX2 engine, measured and tuned on a processor that has no IFMA.

## The problem

On a quiet Zen 3 machine, signatures were 43% of the nodes' CPU at the peak, at about 4.0 µs each. [The engine](verifier.md) had only ever been tuned on Zen 5, where it never runs.

## The roofline

A probe measured the core at 3.24 GHz. It starts six instructions a cycle, and finishes two multiply-adds and two additions, each of four lanes. With its other hardware thread busy, a thread gets half of each.

The earlier roofline of 1.1 µs counted only multiply-adds. But an exact product of limbs needs two additions beside its two multiply-adds, and a field product needs its carry. That is 156 operations, or 39 cycles, and a square about 30.
A signature at the peak has 409 products and 65 squares, shared by four lanes, and 2,000 operations of SHA-512. **So this arithmetic's limit is 1.5 µs on a core of its own, and 3.1 µs of CPU time on a shared one.**

We counted the other ways to multiply, and built none.

| For four products | Vector operations | Why it loses |
|---|---:|---|
| **Six limbs in floating point** | 156 | |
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
| Narrow tables of 9, 12 or 18 KiB | 3, 5 and 7% of the verifier, for 39, 78 and 156 MiB on each node |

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
