# Z18: A pruned Ethereum node silenced the relay, and a lagging one raised false alarms

**Found by** a tester, a model that did not write the code.

**How it showed.** With the state of 128 blocks and finality 200 behind, no `paid` line or alarm came, and `/healthz` stayed at 503. With a lag of two blocks, 12 sound payments raised 6 to 8 alarms, and were counted as paid 18 to 22 times.

**Cause.** The relay settled by the account's nonce at the final block, and took a lower one for a reorganisation.

**Fix.** It settles by receipts, and reads no old state. It remembers the block of each payment that it has told of, and raises the alarm only when another block is final at that height. A used nonce with no receipt is logged as `unknown` only after 24 looks in two minutes, once its block must be final.

**Cost.** The alarm for an undone block comes only when the new chain is as long. So `a_transfer_that_is_slow_dropped_and_undone_is_paid_once`, which expected it from a chain that was merely shorter, now mines until it comes. The transaction is still sent again at once.

**Tests.** `the_log_tells_of_a_payment_although_the_node_has_pruned_the_final_state` in [`transfers.rs`](../../../crates/quorate/tests/vaults/transfers.rs) fails on the earlier relay. [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs) catches lag that is taken for a reorganisation at seed 10, and for a lost receipt at seed 0. Both of the tester's scripts now exit with 0.
