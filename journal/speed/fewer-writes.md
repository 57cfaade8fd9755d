# Fewer writes and pages for busy streams

> Four ways to write less often to signers and executors. Two were kept, and each saves about 1%. Half of 0.7.0's CPU is still missed.

## The problem

With `--signers 200`, the peak cost about 100 µs a decision more than without, [as it did in 0.7.0](receipts.md). [The last profile](whole-job.md#the-nodes) had found no large row.

So we subtracted two profiles of `45e6f430`, with signers and without. They ran side by side at a tenth of the peak, on a tenth of its committees. The machine had IFMA and was crowded,
and the run with signers fell behind. A tenth of the rate also makes each write smaller, so this overstates the fronts' part.

| Samples | Without | With | % of what is added |
|---|---:|---:|---:|
| Fronts, outside the kernel | 22,305 | 40,896 | 42 |
| Fronts, in the kernel | 3,382 | 15,147 | 26 |
| The threads that collect and sign certificates | 174 | 8,166 | 18 |
| The loop | 57,417 | 62,891 | 12 |
| All else | 18,232 | 18,889 | 1 |

No function of the fronts had over 5% of what is added. A notice is already encoded once on each node, and receipts are already signed together.
The rest is spread along the way of a write, through a task's wake-up, HTTP/2 and TCP. So we tried to take that way less often.

## Each way by itself

Like runs differ by about 10%, which would hide any of these. So `3dc920a5` has a switch for each, and sets all four anew every second, from a hash of the clock. `d1b27876` takes them out.
A script read each thread's CPU every second, and fitted it to the switches and a trend by least squares. This is one run of the full peak, on a quiet machine with 32 virtual Zen 3 cores, of which 64 s count.
It had no violation and missed nothing. **The bench called it void,** since its generator was late, and votes took 30 ms at the median. Long waits make large batches by themselves, so the gains may be understated.

Each cell is the change in µs a decision, with its standard error. The last column is in thousands a second.

| Way | All | Fronts | The loop | Certificates' threads | System calls that write |
|---|---|---|---|---|---|
| With none | 250 | 134 | 72 | 29 | 61 |
| **A busy feed asks its shards once in 12 ms** (`273c37bb`) | -2.0 ± 2.2 | -0.1 ± 0.9 | -0.3 ± 0.9 | **-2.4 ± 0.3** | +0.4 ± 0.8 |
| **Many busy inbox streams are written 12 ms apart** (`4e97c9a8`) | -2.3 ± 2.2 | **-2.4 ± 1.0** | -0.4 ± 0.9 | +0.4 ± 0.3 | **-4.5 ± 0.8** |
| A node with over 20 busy streams asks for notices once in 12 ms | -1.2 ± 2.1 | -1.8 ± 0.9 | -0.3 ± 0.9 | +0.1 ± 0.3 | **-2.8 ± 0.8** |
| A finished lookup does not wake a loop that beats | -0.8 ± 2.2 | -0.3 ± 1.0 | +0.3 ± 0.9 | -0.5 ± 0.3 | +0.9 ± 0.8 |

**No way shows in the total.** The first two show in the threads that they were aimed at, and were kept. The third may gain a little, but its wait would come on top of the second's. The fourth gains nothing.

One pair of whole runs had the switches fixed. Neither was void, but one pair cannot tell 8% from noise.

| | µs a decision | Vote, p50 / p99 ms | `notify` | `deliver` |
|---|---|---|---|---|
| With none | 264 | 19.2 / 37 | 25.1 / 45 | 22.4 / 49 |
| With the first two | 242 | 13.8 / 25 | 22.0 / 36 | 21.4 / 44 |

## The price

In that pair, the median notice came 7.3 ms after the median open's answer, against 4.9. The median certificate came 7.9 ms after the outcome's, against 3.8. So the two add about 2.5 and 4 ms.
A feed with under 10,000 outcomes a second never rests, and a credential with up to six streams on a node is written as before.
The feed's rounds are in the Rust client, so they serve the executor, but no reader in another language.

## In turn with 0.7.0

These are plain builds of `0984e731`, and of `81f80280` with the two changes, on another such machine. Each cell has three runs in turn, with `--duration 16 --ttl 4 --signers 200` and fresh seeds.
No run was void, had a violation, or missed anything.

| Rate | Build | µs a decision | Vote p50 | Vote p99 | `notify` p99 | `deliver` p50 | `deliver` p99 | Largest node, MiB |
|---|---|---|---|---|---|---|---|---|
| 0.7 | 0.7.0 | 344; 345; 323 | 13.6; 12.8; 11.9 | 24; 21; 20 | 30; 27; 26 | 15.9; 15.3; 13.1 | 32; 28; 24 | 388 to 410 |
| | New | 277; 269; 270 | 11.1; 10.8; 10.8 | 18; 18; 17 | 29; 28; 28 | **17.7; 17.5; 17.2** | 31; 30; 29 | **436 to 498** |
| 1 | 0.7.0 | 293; 289; 290 | 22.7; 19.6; 21.9 | 43; 32; 41 | 55; 41; 50 | 27.9; 24.6; 27.4 | 69; 47; 77 | 446 to 503 |
| | New | 250; 245; 243 | 15.6; 13.7; 13.5 | 31; 24; 23 | 42; 36; 34 | 23.3; 20.9; 20.5 | 47; 42; 40 | 495 to 535 |

That is 1.17 to 1.19 times the decisions per core at the peak, and 1.20 to 1.28 at 0.7 of it, where the median certificate is 2 to 4 ms later than in 0.7.0. **The aim of twice is missed.**
The optimised build was not measured again. Beside 15 s of the peak without signers, one executor had none of 747,762 approvals left as the load ended, in one run.

## What is still missed, and why

Half of 0.7.0 is 145 µs, and the plain build takes [168 to 176](../../docs/performance.md#the-peak) with no signer at all. So no work on streams can meet the aim by itself.

`units` puts the whole job's roofline at 73 µs on that machine, of which signers and the executor are 11. The figures without signers are [older, and of another machine](by-thread.md#where-it-ended), so the differences are rough.

| µs a decision | Without signers | With, before the two changes | Added | Roofline of what is added |
|---|---:|---:|---:|---|
| Fronts | 93 | 134 | 41 | 5.4, for bytes, writes and lookups |
| The loop | 52 | 72 | 20 | None, since it counts no hop between nodes |
| Certificates' threads | 0 | 29 | 29 | 5.7, for the receipt |

Making fewer writes and pages moved little of that, so most of it is probably paid for each notice and each signature. A notice is made at its leader, encoded for four peers, decoded on each, encoded again on a front, and copied for 17 streams.
Those steps read memory that another thread wrote, and free it there. A certificate's signatures lie in a dozen entries, up to 3 s old. Curing either needs another design, such as notices that travel between nodes in their final bytes.

## Not built

- **Larger HTTP/2 frames.** h2 makes a system call for each frame, and the client takes 16 KiB in one. But it also hears a node only by whole frames, so larger ones would make a slow link look silent sooner.
- **One count of references for a notice, in place of two.** Its share of the profile was under 1%.

## Wrong guesses

- That writes were most of the fronts' part. They were at a tenth of the rate. At the peak, spacing them removed only 7% of the nodes' writes, where we had expected about a quarter.
- That switching every second would make a crowded machine good enough. In three of four such runs the cluster was seconds behind, and none showed a gain in CPU.
