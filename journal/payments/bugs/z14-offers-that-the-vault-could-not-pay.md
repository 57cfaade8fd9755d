# Z14: A rollup's fee passed `max_fee`, and unfunded transfers were signed

**Found by** a tester, a model that did not write the code.

**How it showed.** In anvil's Optimism mode a transfer cost 5.7 times its `max_fee`. A token whose `balanceOf` gives 96 bytes seemed to hold endless funds. With a balance from a back end two blocks behind, an uncovered transfer was signed and blocked its vault.

**Cause.** The cap covered only gas, a whole answer was read as one number, and the nonce and the balances were each read at `latest`.

**Fix.** The relay's bid names the data fee, and the gate leaves room for it under the cap, in raises too. A balance is the first 32 bytes. The nonce and the balances are read by one block's hash.

| Option | Verdict |
|---|---|
| Read state by a block's number | Two back ends can have different blocks at one height |
| Always read at the newest head | A back end that always lags would refuse for ever. So a refused read is tried at a head from 15 s ago or more, which is as safe, since all that was signed since is taken off |
| Ask the rollup's `GasPriceOracle` | anvil has no such contract, so nothing could test it. The relay reads the three slots that the OP Stack's nodes read, as op-revm's source gives them, and counts 200 bytes |
| Keep the data fee in the relay alone | The gate's last step would go to the whole cap |

**What stays.** A data fee that rises after signing can pass `max_fee`, since the signed bytes are the same either way. The bound is twice today's fee for a transfer of the coin. A thief at the relay can leave the fee out. The OP Stack's operator fee and other rollups' data fees are not counted.

A fork can also take away funds that an offer saw: a deposit is undone, or a transfer that had failed succeeds. The signed payment then waits for a deposit. Reading at the final block would avoid that, but nodes prune it, and every deposit would wait for finality. The seeded test at first demanded that such a payment be mined, which held only by the luck of its seeds. It now deposits coin once the faults end, and still checks that some block covered each offer when it was made.

**Cost.** One more call for each read of the prices, which all vaults share, and three on a rollup. The node must support EIP-1898.

**Test.** [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs) catches the long answer at seed 1, the mixed blocks at seed 4 and the data fee at seed 5. The tester's three scripts now exit with 0. That of the lagging balance passes a block's hash on to the true node, so only the seeded test makes such a read lag.

Two tests there show what stays, and are expected to fail: `a_data_fee_that_rises_after_the_signing_stays_within_the_cap` and `a_deposit_that_a_fork_undoes_holds_up_no_later_payment`.
