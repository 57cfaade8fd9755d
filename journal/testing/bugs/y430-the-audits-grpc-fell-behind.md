# Y430: The audit's gRPC calls fell behind whenever its client was busy

> Fixed. gRPC finished one operation in each turn of the client's event loop, so the audit's waits ran out on a sound fleet.

**Found by** the model that ran [the audit on level 9](../the-audit-on-level-9.md), while it traced [the failures on 0.10.0](../the-last-check-of-0100.md).

**How it showed.** Five waits to read items again ran out. HTTP took 0.2 s at the median meanwhile, and gRPC's streams up to 24 s. That was put down to a busy machine, which does not explain why one surface was a hundred times slower than another.

**Cause.** A thread of `grpc.aio` writes one byte to a socket for each finished operation, and the loop's reader takes one byte in each turn. Once that socket is full the thread blocks. All channels together then advance by one operation in a turn, while HTTP serves every ready socket. A stream needs several operations, so it suffers most. A starved client has long turns.
We saw that thread in `write` in three of six samples. Without any node, 2,000 calls then took 1,888 turns of a busy loop.

**Fix.** The client's loop empties that socket in each turn (`audit/quorate_audit/grpc_loop.py`). The same calls take 18 turns. No limit, fault or load has changed.

We starved the client alone, on one core with three spinning processes, in four faults of `crashes` with seed 1. These are the medians of the worst 15 s, in one run each.

| Loop | HTTP | `Call` | `Exchange` | Result |
|---|---:|---:|---:|---|
| asyncio's | 0.05 s | 4.4 s | 19.6 s | The first wait to read items again ran out |
| The audit's | 0.18 s | 0.21 s | 0.9 s | Passed. The longest such wait took 25 s |

**Test.** `audit/tests/test_grpc_loop.py`.

**Not checked.** Whether any program of a user meets this. The shipped Python client has a core in Rust.
