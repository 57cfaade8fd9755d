# Long chains in the Python client

> How the Python client verifies a chain of 10,000 epochs.

## Problem

Against 4,000 committees and a chain of 10,000 epochs (`clients/python/bench/scale.py`), every call took under a
second except two that verify the long chain: its first use took 6.8 s, and `verify_chain` alone 3.9 s. All figures here
are from a 32-core machine at a load average of 50 to 140, against debug-built nodes.

## Options

The first guess was that signatures were all of it, and that threads would fix it, since `cryptography` frees the GIL.
That is bf7c9e2. It cut `verify_chain` to 2.3 s and barely moved the first use. Timing the parts showed what the guess
had missed: 1.7 s waiting for ten pages, 0.3 s decoding them, and 4.1 s verifying, one after the other.

| `verify_chain`, one run each | Elapsed | CPU |
|---|---:|---:|
| OpenSSL (122 us a signature) | 4.1 s | 4.1 s |
| OpenSSL on four threads | 1.9 s | 3.3 s |
| libsodium (53 us) | 2.1 s | 2.0 s |
| libsodium on four threads | 2.5 s | 2.6 s |

| First use, median of three interleaved runs | Elapsed | CPU |
|---|---:|---:|
| OpenSSL | 6.4 s | 4.1 s |
| OpenSSL on four threads | 6.0 s | 5.2 s |
| libsodium, fetching one page ahead | 3.5 s | 2.9 s |

libsodium won: it needs no spare cores, it speeds up certificates too, and it was already there for the enrolment check.
The cost is that the strict signature rule now rests on its behaviour, so PyNaCl is held to a range that passes the
vectors. Threads were not tried together with fetching ahead, nor on an idle machine, where they may do better.

Checking only the hash links and the last receipt would have been faster still. It was not built, because one node's key
could then invent a chain. A saved `trusted` epoch makes later uses take 3 ms.

## The vectors did not cover every check

Removing each of the verifier's 22 checks in turn left the vector tests green for five. Three matter: that a rotation
follows its parent, that a certificate's epoch is in the chain, and that its open names that committee. The vectors' bad
cases fail some other check too. `test_a_fully_signed_*` re-sign everything, receipt included, and also cover the fourth, the
genesis pin. The fifth, enrolment of added keys, is repeated by the check of their consents.
