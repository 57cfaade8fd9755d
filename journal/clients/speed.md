# The clients' speed, side by side

The worst gap was TypeScript's verifier, because WebAssembly has no wide product. The next was the hex of large payloads.

## How I knew

`measure/clients.py` runs the same steps through each client. A small committee is 3 of 5 with payloads of 100 bytes, and a large one 21 of 31 with 16 KiB.
These are single runs at a load of 90, so only the CPU times say much. They are µs for each, small and then large.

| Before any fix | Rust | Python | TypeScript |
|---|---|---|---|
| Opens in turn | 770, 782 | 2,658, 3,754 | 6,544, 9,228 |
| Votes in turn | 415, 397 | 1,486, 1,780 | 2,732, 2,422 |
| Opens in bulk | 46, 105 | 103, 1,117 | 237, 2,383 |
| Votes in bulk | 33, 30 | 76, 79 | 151, 119 |
| The inbox | 7, 64 | 29, 628 | 205, 1,445 |
| The feed, 1 to a page | 192, 399 | 796, 1,808 | 1,311, 5,655 |
| The feed, 256 to a page | | 55, 723 | 550, 4,707 |

Python and TypeScript run the same core, yet their feeds differed tenfold. A quarter of TypeScript's whole profile was `__multi3`, the library's 128-bit product.
The first row also holds each program's warming up.

## The product

Cutting each 51-bit limb in two gives the same columns from 75 narrow products, with no new bounds on limbs.

My first try gained nothing: the feed took 585 µs against 572. So I timed the verifier alone, in two runs of eight rounds, at a load of 200.

| µs for a signature, once warm | Inlined | As a function |
|---|---|---|
| 128-bit products | 79 to 108 | 72 to 109 |
| Halves | 89 to 126 | **32 to 52** |

Neither change gains by itself. My guess is that V8 spills registers in the one huge function that inlining makes, but I did not read its code.
With both, the small feed went from 633 to 278 µs, and the inbox from 162 to 117. Native code has the same arithmetic as before.

I did not build two lanes of `simd128`, or a pool of workers. Either might double it again.

## Hex

`hex::decode` branches on each digit, and a random payload defeats the predictor. With `const-hex` alone, Python's large opens went from 1,117 to 629 µs, and its large inbox from 628 to 321. Nodes read HTTP's payloads by the same code.
TypeScript also built its hex by joining strings. With both mended, its large opens went from 3,273 to 2,175 µs in one pair. I did not time those two apart.

## Python beside 0.7.0

Three pairs in turn, with the small committee, at a load of about 130. Both packages read today's nodes.

| A second | 0.7.0 | Now |
|---|---|---|
| The feed, 256 to a page | 2,628, 2,637, 2,400 | 11,549, 12,072, 9,656 |
| The feed, 1 to a page | 591, 685, 593 | 546, 684, 411 |
| The inbox | 10,411, 9,808, 10,399 | 24,913, 20,350, 28,698 |
| Votes in bulk | 8,882, 8,927, 8,240 | 9,547, 7,641, 7,150 |
| Opens in bulk | 9,910, 11,855, 10,082 | 7,972, 6,016, 5,304 |

The default feed is bound by its read of the committee before each approval, so it gained nothing.

Opens had become slower. Each reply was judged by its own call into the core, which carried the whole request there and back.
A reply that names the request itself and the last verified epoch now skips that. Three more pairs gave 9,251, 9,953 and 11,369, against 8,567, 9,715 and 18,145.
A write still costs Python up to 70% more CPU than in 0.7.0. It is now encoded for the core and again for the node.

## On a quiet machine

These are two runs of `measure/clients.py` at `42eeb3e1`, on a quiet 32-core machine. Each cell is a rate per second, for the small committee and then the large one, from the worse run.

| Small, large | Rust | Python | TypeScript |
|---|---|---|---|
| Opens in turn | 313, 290 | 131, 131 | 129, 114 |
| Votes in turn | 410, 456 | 343, 407 | 304, 295 |
| Opens in bulk | 28,992, 3,853 | 8,859, 1,293 | 5,268, 486 |
| The inbox | 76,922, 7,218 | 26,742, 2,084 | 12,415, 1,237 |
| Votes in bulk | 28,433, 40,359 | 10,187, 10,338 | 13,057, 11,550 |
| The feed, 1 to a page | 1,166, 897 | 660, 453 | 667, 221 |
| The feed, 256 to a page | | 10,840, 1,402 | 3,489, 387 |
