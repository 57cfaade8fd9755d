# Z1: A stopped decision was paid on the receipt of a node that had left

**Found by** two models, testing 0.10.0 on real processes behind a mock balancer. It showed in 4 runs of 4. The gate's half is in [the payments' journal](../../payments/bugs/z1-the-gate-paid-a-stopped-transfer.md).

**How it showed.** A stopper ended a decision, and the second approval was refused as too late. The balancer had that late vote and the key of a removed node, and signed an `approved` receipt with it. It passed true attestations on. The executor, `decision wait`, Python's `wait` and the feeds of Python and TypeScript all gave the approval, although their cluster file listed the key as retired. No member's key was stolen.

**Cause.** O9 and M28 told a payer from an auditor only in the offline verifiers. The online payers asked whether a key had ever been in the roster. Only the attestation had to come from a present node.

**Fix.** `Learned::has_left` is the one judge, for attestations and receipts alike.

- Every payer asks it after its attestation, which is what tells of a departure. It covers every outcome, since a false `expired` makes a backend pay again.
- The libraries' feeds and the executor fetch such a certificate again. The executor proves ahead of its read, so its `Word` now counts the known departures, and a proof that was judged under fewer is made anew.
- `verify --approved` asks again after its attestation. It had looked only before.
- Every reader of a chain refuses a page by such a key. That key could vouch for a thaw that was signed and then barred, and the pin would keep it.

**The attack on the fix.** A removed node goes on leading until its shard has moved, and signs that shard's receipts. Refusing them would have stopped every new reader of a chain for that long, and so also a freeze. So the member at which a read enters puts its own receipt on a chain or a certificate that a removed node has served. It believes that node no more than it already does for an attestation. A page of the feed keeps its receipts, since its proofs lack the epoch's hash.

I first meant to refuse such certificates for all readers. That would have cost a voter availability and gained nothing, since a vote is signed over the open and not over the receipt.

**Tests.** `nothing_is_paid_on_a_receipt_that_a_balancer_signs_with_a_key_that_has_left` runs the executor, `decision wait`, `verify --approved` and the feed, with a cluster file from before the removal. It fails under the planted bug `payer-takes-a-retired-key`. `a_member_gives_its_own_receipts_while_a_removed_node_still_leads` is in the simulator.
`an_attestation_by_a_retired_key_pays_nothing` asserted that `decision show` works when the only node's key is retired. That now fails too, since it reads a chain.

The first script expected Python to raise `Invalid`. It raises `Unknown`, as `verify --approved` exits with 6, because an honest node of 0.10.0 gives such a receipt for a moment. TypeScript's feed tries again in silence, as it does for any `Unknown`. A copy that catches `Unknown`, and gives that feed 20 s, passes.

**Cost.** One lookup in a set for each receipt. While a removed node leads, a payer makes one more read for each outcome of its shard, and a member signs once more for each chain or certificate. Behind nodes of 0.10.0, payers and new readers of a chain wait until the shard has moved.

**What is left.** A payer that has had neither a newer cluster file nor one true attestation cannot know that the key has left.
