# What fuzzing found

> What the fuzzers found.

The targets are described in [the docs](../../fuzz/README.md). Each run had one core of a busy AMD EPYC virtual machine, overflow checks and no sanitizer.

## The first run on the new formats

| Target | Inputs in 30 minutes | Edges | Found | Clean since that was fixed |
|---|---|---|---|---|
| `protobuf` | 166 million | 11,150 | Nothing | |
| `json` | 267 million | 6,842 | Nothing | |
| `proof` | 183 million | 5,445 | Nothing | |
| `frame` | 367 million | 6,175 | A charter does not survive a round trip. No node forwards one, so it is now left out | 11 minutes |
| `core` | 1.1 million | 19,702 | A panic on a peer's status that names a shard which does not exist | 10 minutes |
| `shard` | 69 million | 8,394 | An overflow on a time near 2^64 | 11 minutes |
| `archive` | 15 million | 5,809 | An overflow on an epoch's number near 2^64 | 11 minutes |
| `store` | 6.4 million | 5,314 | A panic after a replaced checkpoint that lies ahead of the log | 10 minutes |

The panics came from stored or forwarded values that decode and make no sense. A checksum or a peer's key says who wrote
the bytes, and not that they were right. An overflow on a leader's clock near 2^64 was mended afterwards ("Take a leader's clock of any size without overflow").

## After the fixes

Both runs took 30 minutes at the lowest priority, so they tried fewer inputs. The second began with the first's corpus. Neither found anything.
The first was at `c71c0b8` for the first three targets, and at `51b9c44` for the rest.

| Target | Inputs, first run | Inputs at `5062d02` | Edges then |
|---|---|---|---|
| `protobuf` | 78 million | 41 million | 12,396 |
| `json` | 129 million | 66 million | 8,072 |
| `proof` | 24 million | 18 million | 1,889 |
| `frame` | 121 million | 96 million | 7,349 |
| `core` | 592,000 | 449,000 | 20,042 |
| `shard` | 34 million | 29 million | 9,079 |
| `archive` | 6.8 million | 5.6 million | 5,933 |
| `store` | 2.7 million | 1.9 million | 5,166 |

`proof` reaches a third of the edges that it first did, and we have not found why. It now asserts that its two valid inputs verify, so it
does get past the signatures. `core` is the weakest: each input plays a story on three nodes, at 250 to 330 a second.
