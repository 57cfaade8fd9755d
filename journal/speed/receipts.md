# Signing receipts together

> Signing a page's receipts in the verifier's lanes.

## The problem

With `--signers`, every outcome leaves as a certificate, and a node signs a receipt for each. That was 21 µs of the whole job's roofline of 75, and about a tenth of the nodes' profile.
Nearly all of it is the nonce's point. [An earlier look](stream-cost.md#receipts) passed over the verifier's lanes, because they were not constant-time.

## The options

| Option | Verdict |
|---|---|
| One receipt for a page, over a tree of its outcomes | The cheapest, but it changes the certificate, and every program that checks one |
| `aws-lc-rs` | Half the time, for a second large C library |
| **The lanes, with a constant-time choice of rows** | The same bytes as before |

Only the choice of a row depended on a scalar. The field arithmetic, the additions and the inversion had no branch on a value already. So `engine/blind.rs` reads all 16 rows of a comb, and keeps one by masks.
We chose 17 combs of 5 teeth by counting instructions: 4 teeth need 64 additions in place of 51, and 6 read twice the rows to spare nine.

Nonces are deterministic, so one wrong point beside the right signature of the same message would give the key away. Each signature is therefore verified before it leaves. The figures include that.

## What it gains

`examples/receipts.rs` on a crowded Zen 5 machine, in the tests' build. These are medians of 101 calls, in µs for each receipt. A call of one goes to dalek.

| Receipts in a call | 1 | 3 | 4 | 8 | 16 | 64 | 256 |
|---|---:|---:|---:|---:|---:|---:|---:|
| `avx512-ifma` | 16.3 | 8.3 | 6.4 | 3.7 | 3.2 | 2.8 | 2.9 |
| `avx2` | 16.2 | 15.2 | 10.8 | 8.7 | 7.8 | 7.8 | 7.2 |

Its gain in whole nodes was not measured by itself. With every other change and PGO, the peak with `--signers 200` took 264, 265 and 265 µs a decision on a quiet Zen 3 machine, against 289, 290 and 295 for 0.7.0.
The aim was half. Signers still add about 100 µs, as they did. Both builds and their generator nearly fill that machine, where threads share cores, and 0.7.0's long waits make larger batches. Either could hide a gain, and we confirmed neither.
In a profile, the threads that collect and sign certificates had 8% of the machine's samples, and the fronts 29%, of which the verifier was 20 points.

## The price

The node's key now signs through arithmetic of our own. The `portable` engine leaves signing to dalek, since a compiler may turn scalar masks into branches.

## A review

A model that had not written the signer read it, and then checked the compiled code. The signer stays, with one mend.

**The check before release had a hole.** The signer made its challenge with the verifier's own SHA-512 and its own reduction modulo L. So a fault in either would have been made twice, and the check would have passed it.
That hash works in lanes, where a fault could depend on a message's neighbours. Two signatures with one nonce and two challenges give the key away. We found no such fault, but the check exists for faults that nobody has found.
The signer now uses `sha2` and dalek's reduction, so the two sides share only the curve's arithmetic. That runs on other scalars and other tables on each side.

| Question | Finding |
|---|---|
| Are nonces those of RFC 8032? | Yes, and the bytes equal dalek's. The public key in the challenge comes from the secret one, never from the caller |
| Does a branch or an address depend on a secret? | No, in the tests' build and in the release build, on both vector engines |
| Does a division, or a subnormal number? | No. The same numbers are divided with any key, and the processor's flags for subnormal numbers stay clear |
| Are nonces wiped? | The scalars are. Their digits on the stack and the projective points on the heap are not. We left that, since the key itself is in the same memory for as long as the node runs |

Valgrind cannot run AVX-512, so `signing/steps.rs` sets the processor's trap flag, and compares every instruction's address and every address that it uses between two keys. Five signatures in the release build took 165,360 steps with IFMA and
392,980 with AVX2, the same for three keys. It is an ordinary test, so it judges each new compiler too. It notices the verifier's choice of rows, and two planted bugs: a direct read of the row, and a branch on the nonce's parity.

The test's first form forbade divisions outright and failed, and it then hung because the traced processes held their own pipe open. It now compares what is divided.

Stepping samples two keys, so it could miss a rare branch. Three more checks ran once each, outside the test suite.

| Check | Result |
|---|---|
| Valgrind's memcheck with the key marked undefined, on AVX2. That follows every value that depends on the key | No report. With the check before release, which is not constant-time, it made 4,863 |
| Stepping and memcheck in a build of this crate's tests with profile-guided optimisation | The same |
| 60,000 timings of four nonces on a quiet Zen 3, where they were all 1, or random, or random again | 17,840.1, 17,840.4 and 17,840.3 ns, each ± 0.4, without the slowest tenth |

The last matters because no maker promises that floating-point instructions take a constant time. Not shown: the shipped optimised binary itself, any Intel processor, and leaks through power or clock speed.
