# Z6: A paid transfer read `failed`, and an unpaid or short one `paid`

**Found by** a tester, a model that did not write the code.

**How it showed.** A node that kept the receipt of an undone block gave both wrong answers. A token that forwards its transfers read `failed`, and one that kept 50 of 100 read `paid`. When the node dropped its index, `paid` went back to `signed`, with a hash that was never mined, and an export named only that hash.

**Cause.** The relay compared only block numbers, took a missing event as proof, never read the amount, and fell back on the newest transaction. The log and the status each had their own copy of this.

**Fix.** One function, `Ethereum::judge`, serves both. A receipt counts only if the chain has its block's hash, and is final only if the blocks above descend from it. `paid` needs the whole amount, and `failed` a revert or a token that logged nothing. Anything else with a used nonce is `unknown`. Each answer carries every transaction's voucher, and says whether it is final. [The design](../a-hostile-ethereum-node.md) has the options.

**Cost.** One more call for each receipt, and up to eight for a block that is not yet known to be final. An odd token needs a person, as does a payment whose receipt is gone. `quorate payment --wait` waits out a missing receipt, since it may only be late.

**Test.** `a_hostile_ethereum_node_costs_only_time` in [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs). With the old rules planted, it fails at seed 0 for the orphaned receipt, 3 for the amount, 4 for the missing event and 6 for the used nonce. The tester's four scripts now exit with 0.
