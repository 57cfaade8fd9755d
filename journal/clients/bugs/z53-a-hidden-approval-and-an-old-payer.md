# Z53: a balancer hides an approval, and a payer of 0.9.0 pays a key that left

> The feed's pages were not signed. Now a node signs each for its reader's query and nonce. A committee that was stamped at level 7 misled the payers of 0.9.0, so such a founding now waits for `finish-upgrade`.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** Both had been known from reading. Each showed in 3 runs of 3.

1. A proxy with no key took one outcome of three out of a page. Python's feed gave the other two with no gap, and its bookmark was past the one that was left out. The tester did not try to hide a rollback's gap.
2. A restored fleet of 0.9.0 was upgraded but not finished, and a committee was founded and frozen. The node went back to 0.9.0, a member was removed as routine, and the committee thawed. `decision wait` of 0.9.0 then cleared an approval that rests on that member's key.

**Cause.** A certificate is signed, but [the page that lists it was not](../signed-reads.md), and a reader of one committee expects holes in the numbers. In the second case, a founding's stamp lies in the list of revoked keys. So 0.9.0 takes the committee for one that has revoked a key, and no longer holds for a key that leaves in a freeze.

**Options for the feed.**

| Option | Verdict |
|---|---|
| Each committee's outcomes form a hash chain, which receipts cover | It adds replicated state to every decision, needs a level, and shows no end that was cut off |
| The leader signs the page with its receipts | The query would change between nodes, and so need a level. A parked read is also moved on to a later bookmark than its reader sent |
| The entering node signs, with no nonce | An old "now" could be repeated, and so could a page from before a loss |
| **The entering node signs the page, the query and the reader's nonce** | Chosen. It is an [attestation's](../signed-reads.md) path, and nothing changes between nodes |

**Fix.** `Reader::outcomes` in the client core draws the nonce, checks the signature as an attestation's, and asks up to five nodes. The feeds of all three libraries, the executor and a payer's question for a loss go through it, and none goes back to an unsigned page. Only what needs the shard's time, and exports, which have signed lists, still read unsigned pages.

While writing it we found that a reader chose its shards by an unsigned count, so a balancer could hide a whole shard. Each page now signs that count. Of an outcome, the page signs only whether it is an approval, so that a reader can verify a page with an outcome that is new to it.

A model that did not write the design attacked it on paper. A balancer could still strip a proof or forge a refusal, which is [K13](k13-a-balancer-passes-an-approval-off-as-gone.md). It cannot pass a committee off as a stranger's, since that takes a node's receipt. With another tenant's token it could still narrow a new reader's feed, which is [Y209](y209-a-narrower-token-hides-a-committee.md).

**Cost.** Nothing is added to a decision's way. A node that is asked for a page signs once, on its core's thread, and hashes about 90 bytes for each outcome on it. On a debug build and a busy machine, a page of 256 outcomes with no proofs took a node 1,350, 1,230 and 1,164 µs of CPU unsigned, and 1,353, 1,402 and 1,303 µs signed. Readers need upgraded nodes: with three nodes of 0.10.0 the executor exited with 6 and said so, and with one of them upgraded it paid all.

**Tests.** [`attestations.rs`](../../../crates/quorate/tests/users/attestations.rs) hides an approval, a shard and the signature, and has a planted bug. Python and TypeScript each hide an approval. `vectors/pages.json` has 22 cases, which the independent check also judges. The simulator's payer reads signed pages. The tester's script took the feed's new failure for a broken harness, and exits with 0 once it expects that.

Four tests of Python and TypeScript had made up a gap or an outcome in a proxy, which is now a forgery. They get the real thing from the node instead.

**The old payer (K29).** Below level 8 a leader now refuses every founding that has a stamp, as `on_hold`, and names `finish-upgrade`. That refusal can clear, so promise R holds with a copy in flight. We had [rejected this cure](../../consensus/stamps-at-level-7.md) because foundings should go on during an upgrade. But the other side of that trade was a thief's payment.

It costs a shard that has lost data or been restored its foundings until the order, and costs other shards nothing. A leader of 0.10.0 still takes such a founding, and what it founded keeps its stamp. So upgraded leaders still let no key leave those committees in a freeze.

`release_0_9_pays_no_key_that_left_a_stamped_committee_in_a_freeze` in [`foundings.rs`](../../../crates/quorate/tests/last_release/foundings.rs) was expected to fail, and now passes with the real 0.9.0. The test that asserted the payment is gone. The simulator's founders send such a founding again until the upgrade, and every committee must still come to life.

This cure was built once before, and "Take back the wait of foundings for finish-upgrade" reverted it. Twelve of the simulator's 325 fixed seeds lost data at level 7, never finished the upgrade, and demanded a founding. Now the simulated operator does what the refusal says: he restarts the machines of the old release, and gives the order. He acts only once a founding has really been refused so, which leaves every other run as it was.
An operator who acted after every loss at level 7 was tried too, and would have changed runs that never meet the rule. One who waited for every restarted node to be ready waited for good in seeds 2, 78 and 115, which we did not trace.
