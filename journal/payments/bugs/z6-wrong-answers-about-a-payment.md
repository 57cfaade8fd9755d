# Z6: A paid transfer read `failed`, and an unpaid or short one `paid`

**Found by** a tester, a model that did not write the code.

**How it showed.** A node that kept the receipt of an undone block gave both wrong answers. A token that forwards its transfers read `failed`, and one that kept 50 of 100 read `paid`. When the node dropped its index, `paid` went back to `signed`, with a hash that was never mined, and an export named only that hash.

**Cause.** The relay compared only block numbers, took a missing event as proof, never read the amount, and fell back on the newest transaction. The log and the status each had their own copy of this.

**Fix.** One function, `Ethereum::judge`, serves both. A receipt counts only if the chain has its block's hash, and is final only if the blocks above descend from it. `paid` needs the whole amount, and `failed` a revert or a token that logged nothing. Anything else with a used nonce is `unknown`. Each answer carries every transaction's voucher, and says whether it is final. [The design](../a-hostile-ethereum-node.md) has the options.

**Cost.** One more call for each receipt, and up to eight for a block that is not yet known to be final. An odd token needs a person, as does a payment whose receipt is gone. `quorate payment --wait` waits out a missing receipt, since it may only be late.

**Test.** `a_hostile_ethereum_node_costs_only_time` in [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs). With the old rules planted, it fails at seed 0 for the orphaned receipt, 3 for the amount, 4 for the missing event and 6 for the used nonce. The tester's four scripts now exit with 0.

## The rest: a dead fork of over eight blocks

The relay followed only eight descendants, so one back end on a longer dead fork could still give a final answer. It now follows the parents' hashes down from the final block, if that is at most 256 blocks later. No back end can fake those. `a_recent_dead_fork_of_any_length_gives_no_final_answer` fails without that. It was not shown on a real provider.

**Cost,** calculated. One call for each block between a payment and the final one, which all payments share. That is at most 256 in a row, or 13 s at 50 ms each.

**Still open** for a payment that is first asked about over 256 blocks after it became final, as after the relay's restart, or on a rollup whose final block jumps further. A proof needs every header between, which is millions for last year's. A contract can read only the last 8,191 hashes, and nodes prune the older states that would lead further. `an_old_dead_fork_gives_no_final_answer` is expected to fail.

### The walk to a payment of any age

"Follow the final block's parents to a payment of any age" builds that proof, and the test then passes. "Take back the walk to a payment of any age" reverts it.
It takes one call for each block, in a row. At 50 ms a call, that is 6 minutes for yesterday's payment on Ethereum and 36 hours for last year's, after every start of the relay, which keeps no state. Meanwhile no old payment reads `paid` or `failed`. The relay remembers only 16,384 parents, so a longer walk that is cut short would also lose its place. Those figures are calculated. A mock of 100,000 blocks only showed that the walk ends.

No reading of headers is cheaper. Suppose that a relay skips two neighbouring heights. In one execution all its answers are of one chain. In the other, those below come from a dead fork, and those above from the live chain. Every pair of neighbours that it has read is linked in both.
So what is left to try needs another source: a second provider, the chain's contract of recent hashes for the last 8,191 blocks, or a relay that stores the final blocks which it has proved.
