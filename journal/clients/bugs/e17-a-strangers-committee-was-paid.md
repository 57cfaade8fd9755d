# E17: By default, a stranger's committee was paid

**Found by** a tester, a model that did not write the code, from a lead in [T25](t25-unpinned-and-left-out.md).

**How it showed.** Mallory founded `treasury` first, or a committee under a payer's prefix. On a new machine `decision wait` exited with 0 for his approval, and Python's `feed()` gave it as verified. `follow_inbox(pinned=[])` gave the items of every committee.

**Cause.** Only the executor and `verify --approved` asked who had chosen the genesis. In the libraries a `Committee` did not know where its genesis had come from, so even `feed(pinned=[client.committee("treasury")])` trusted the server.

**Fix.** The core's `Committee` knows whether it was founded here, or read with a genesis or a trusted epoch. A feed's pins and a decision's `wait` refuse any other, in all three languages. `decision wait` asks for `--genesis` as the executor does, through the same function. Python's `feed` requires `pinned`, and Rust's `Client::approvals` is gone. An empty list of pins is an error.

| Option | Why not |
|---|---|
| Refuse only when the outcome is an approval | A script would pass its trials with rejections, and fail at its first payment |
| Take an empty list for "nobody", in silence | A signer whose list failed to load would look healthy and sign nothing |
| Require pins for Python's inbox too | A key has a vote only where it has signed the founding or consented, and its vote pays nothing by itself. The `wait` of such a decision is refused |
| Remove `pinned="any"` | An auditor reads every committee's outcomes. It must be spelled out, as in TypeScript |

**Cost.** Programs that waited or followed a feed without a genesis stop with an error until they are given one, even those that pay nothing.

**A second case.** A model tester found that Python's `verify_chain` passed a stranger's chain if `genesis` was left out, or came from an unset variable. TypeScript had that check in its own code, so Python lacked it.
It is now in the client core, which takes a hash, a trusted epoch or the word `any`. That covers `verify_audit` too. Calls that gave none of these now raise `Invalid`. Rust's `Chain::verify` takes no genesis, and is unchanged: it returns the epoch, for its caller to compare.
The test is `test_the_offline_verifier_must_be_told_which_committee_is_meant`.

**What it does not do.** A program can still pass the server's own answer back as the genesis, or pay on a certificate that it has fetched by hand.

**Tests.** `waiting_needs_a_genesis_that_somebody_chose` and `a_rust_payer_takes_no_committee_that_only_the_server_has_chosen` in [`holds.rs`](../../../crates/quorate/tests/users/holds.rs), the last two of [`test_permits.py`](../../../clients/python/tests/test_permits.py), and one in `faults.test.js`.
