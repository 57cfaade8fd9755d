# One signed read clears only the approvals that are handed over together

> A feed that gives one approval at a time cannot pass one round trip for each without breaking promise S, so it stays near 1,300 a second. Rust can now ask for a batch, as Python and TypeScript could, and then clears over 10,000 a second. TypeScript's bulk opens cost 18% less CPU.

## The problem

Issue 75 asks that each feed give 10,000 cleared approvals a second. At their default of one approval to a page, Rust gave 1,260, Python 970 and TypeScript 630. The wait is in `Payer::read_for_page`, which has a node [attest](signed-reads.md) a page's committees after the caller has asked for that page.

We set out to let one attestation serve many such pages, since its permit lasts a second. That was a wrong guess. The permit bounds a stall between a read and its payment. The manual promises more than that: a freeze that is reported before the payer asks for its next approval stops that approval.

| Option | Verdict |
|---|---|
| Keep an attestation for its second, or for a few milliseconds | Not built. A payer that pays, hears of a freeze and asks again would be given a held approval. It was [rejected before](../rules/revocation.md#a-loop-that-is-safe-as-written), and `test_a_freeze_stops_the_next_payment_and_a_restart_loses_none` guards against it |
| Send the next read while the caller pays | Not built. It has the same fault, since that read comes before the request |
| A lease, which each freeze waits out before it is reported | Not built. It would keep S, but it changes the nodes, delays every freeze, and rests S on clocks |
| Make a batch the default | Not built. The documented loops pay in turn, so a freeze would not stop the rest of a page |
| **The caller asks for a batch, and starts all of it at once** | Chosen. The core already had this rule, and only Rust could not ask for it |

## Rust's batches

`Approvals::next_batch(most)` gives a page of the core's `Payer`, and `next` is now a batch of one. A batch with a gap has nothing to act on. Its approvals are put back in order, and come again singly, each with its own read.

These are three runs of `client_speed` in a release build, with 3,000 decisions of a 3-of-5 committee on five local nodes. The machine was busy, with a load of about 100 on 32 cores.

| Approvals to a batch | A second | The client's CPU for each, µs |
|---|---|---|
| 1 | 729; 813; 800 | 244; 223; 214 |
| 4 | 1,798; 2,386; 2,068 | 91; 81; 87 |
| 16 | 4,671; 8,927; 8,709 | 46; 44; 43 |
| 256 | 10,927; 23,266; 25,470 | 34; 31; 27 |

Python [gave 12,200](python-feed.md) at 256 on a quiet machine, before its reads were signed. We did not time it again. TypeScript gave 2,900. In its profile at 256, 91% of the main thread's samples are in WebAssembly, and 69% in three functions. The module is stripped, so it is our guess that those are the field arithmetic of the signatures' checks. No change to the reads would help there. It needs worker threads or a native verifier.

## Opens in bulk

These are shares of the main thread's 1,282 busy samples for 4,980 opens in TypeScript, on the same busy machine.

| Step | Share |
|---|---|
| Having the core check each answer, which encoded, decoded and hashed the open again | 13% |
| Handing each signature to WebCrypto's threads | 19% |
| The core's checks and digest before the signature | 14% |
| Encoding the batch, and the core's `submit` | 23% |
| Collecting garbage | 7% |

The first row is gone. An answer that names the open as it was sent, under an epoch that the core has just verified, needs no second check. Python already did so. In four pairs side by side, the process's CPU for an open fell from 356, 360, 343 and 340 µs to 289, 301, 264 and 291.

In Python an open cost 124 µs of CPU. OpenSSL's signature took 56 µs under the profiler, and the rest is spread thinly over encoding and the core's calls. We changed nothing there.

## What is left

- No feed reaches 10,000 a second at one approval to a page, and TypeScript's does not at any size.
- Python and TypeScript do not reach half of Rust's rate for opens. Both sign everything first, and then send batches of 512 in turn, so the client and the nodes wait for each other. Rust keeps 2,048 requests under way. Overlapping batches would change the order in which a caller's requests run, and we did not try it.
