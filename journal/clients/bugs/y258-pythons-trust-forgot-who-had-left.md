# Y258: Python's `client.trust` forgot which nodes had left

> Three ways to verify a certificate in Python took an approval on a removed node's receipt. Each now knows the keys that have left.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** A decision was stopped, and a node was removed. With that node's key and a vote that had come too late, the tester made a certificate that says `approved`. `verify_certificate` refused it under `Cluster.trust`, but took it under `client.trust`, although the client's own file listed the key as retired. So did `Committee.verify`.

**Cause.** [M28's fix](m28-a-departed-nodes-receipt.md) gave Python's `Trust` a field `departed`, which only the cluster file filled. `client.trust` came from the core, whose type has no such field, and `Trust.extended` took only the keys that had joined. `Committee.verify` did not look at all.

**Fix.** The core gives both with the keys that have left, by the file and by the roster's history. `Committee.verify` makes the same check. TypeScript's verifier reads the cluster file itself, and has none of the three. Rust's `Reader::verify` also serves audits, and its comment now names `check_present`, which its payers call. There is no cost.

**Test.** [`test_roster.py`](../../../clients/python/tests/test_roster.py) tries all three after a removal.
