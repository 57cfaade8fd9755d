# One core for every client

The rules that keep a payer and a signer safe moved into `quorate-client-core`, which does no I/O. Python binds it, and lost its own verifier.

## The problem

A review of 0.7.0 found each rule up to three times: in the Rust client, the command line and Python. The copies disagreed.

| Rule | What differed |
|---|---|
| Paying from the feed | Rust's `approvals` verified nothing, and had no pins. In Python, one committee that did not answer kept all others waiting |
| When a signer abstains | The command line also held back what a departed key had opened or approved. Python approved it |
| Which writes are in doubt | Python knew a vote by its voter and choice. Rust knew it by its bytes, so a P-256 key that signed again cleared the doubt |
| A watch from an inbox that was only listed | If its cursor had expired, Rust missed the end of any item that opened over five minutes before the listing. Python did not. Rust now remembers the list, and looks back by the longest life for what the list left out |
| A refusal after an unanswered copy | Python had a list of codes. It lacked that a stale report may have counted |
| Hashes and verification | Each new field of an epoch had to be encoded and checked a second time |

## The shape of the core

| Option | Verdict |
|---|---|
| Pure functions only, with each host making the reads | Not built. The faults lay in the order of the reads, such as reading the committee just before a payment, and each host would repeat that |
| State machines written by hand, as in `quinn-proto` | Not built. A thaw takes up to five reads, each of which may first need pages of the chain and of the roster. Each would be a state |
| `async fn` over a `Service` trait, with no runtime | **Chosen.** The compiler writes the state machine. Tokio polls it in Rust, and a test or a binding polls it with a waker that does nothing |

The price is that a task under way cannot be saved. Only its results can, so each method changes its state after its last read.
The simulator holds it to that, by dropping calls in the middle of a read.

A binding wraps three things, all JSON: `call`, `Session::start` and `Task::step`. A step gives the next GET or the result.
PyO3's whole part is 65 lines, and names no operation. A class for each type would have been faster, but each binding would have repeated it.
Python's types stay `msgspec` structs, because users compare, replace and pickle them.

The extension is a Cargo workspace of its own, so the service builds without Python.

## What it gained

`clients/python/bench/streams.py` reads 5,000 approvals of 3 of 5. These are single runs on a machine with a load of 130, so only the CPU times say much.

| Python, µs of CPU for each | 0.7.0 | On the core |
|---|---|---|
| A decision from the inbox | 92 | 32 |
| An approval from the feed, 256 to a page | 349 | 73 |
| An approval from the feed, 1 to a page | 829 | 855 |

Ten more runs of the second row, five to a process, took 341 to 414 µs before and 41 to 64 µs after. Their medians were 2,100 and 7,400 a second.

The default of one approval to a page gained nothing. Each needs a read of the committee that starts after the last payment, and 87% of a profile is that read.
To start it earlier would let a payment through a freeze.

Decoding is 42% of what is left at 256. Skipping `msgspec`'s patterns on the core's own output saved a fifth of the CPU, for a second set of types. I left it out.

A page names its epochs by place, so Python decodes each once. Each shard's thread verifies its page with the interpreter released.

## How it was checked

- Python's 387 tests pass. A few needed another message or another helper, and none another outcome.
- `crates/sim/tests/clearance/payer.rs` runs the payer on simulated replicas, through freezes, a theft, power cuts, failed reads and dropped calls. It passed 300 seeds (`PAYER_SEEDS=300`), and catches three planted bugs at the first.
- Built for `wasm32-unknown-unknown` with Rust 1.96, the core gave the right verdict on 103 vectors of signatures and chains under Node.js. That took `p256` in place of `ring`, and no `getrandom`. CI does not repeat this yet.

## Wrong guesses

- I expected the Python package to halve. Verification and encoding were only an eighth of it. The rest is typed values, HTTP, key files and the watch.
- `Changes::apply` keeps `reported`, which Python's `changed` had dropped. So a thaw was refused before `successor` could settle the report. An existing test caught it.
- Handles are numbers within one session. A `Committee` of another `Client` would have named a stranger's pin, so a feed pins such a one afresh.

## Not moved

| Rule | Why |
|---|---|
| Resuming a watch, which [moved later](one-watch.md) | Neither copy contains the other. Python's position is exact after each event, and its lookout lets committees take turns. Rust reads committees side by side, and tells of what it cannot read. The two saved forms differ too |
| The executor's queue | It keeps approvals in a database and pays many at once. It shares only `Clearance` and `Bookmark` |
| The command line's pins on disk, and its walk along a chain | They record the lineage and the user's choice under file locks. I put its certificates through the core, and took that out again: both call the same `Certificate::verify`, and its hint about `fleet trust` was lost |
| Choosing nodes, and pacing retries | gRPC batches by shard, and HTTP stays with one node. Only the judgment of doubt is common |
