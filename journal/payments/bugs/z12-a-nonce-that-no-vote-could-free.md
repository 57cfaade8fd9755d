# Z12 and K76: A transaction with too little gas, or a low tip at the cap, blocked its vault

**Found by** a tester, a model that did not write the code. K76 was a known issue.

**How it showed.** A token with `gas = 21000` gave a transaction that no block can have, and a vote for more gas changed nothing. With a base fee of half the cap, the first transaction was priced at the cap, so no node took a higher tip. The vault was blocked at 52 gwei under a cap of 100.

**Cause.** A nonce was bound to its first gas, and prices took no account of the tenth by which a replacement must be dearer.

**Fix.** [`fees.rs`](../../../crates/gate/src/fees.rs) gives each raise the live policy's gas, also where that lowers the price. No price is above eight ninths of the cap except the last, which offers all of the cap as its tip. The relay sends a payment's transactions dearest first, until the node takes one.

| Attack | Result |
|---|---|
| Refuse such a policy when it is parsed | Rejected. The gate parses its stored policies again, and chains differ in the gas that they need |
| The relay names the gas | Rejected. He could make any payment fail |
| All 64 payments behind a stuck one climb to the last step, and each burns its cap | The relay raises only the first, and those that the market has passed |
| After a vote for more gas the newest transaction is the cheapest, or after one for less it is refused | So the relay goes by price, and falls back |
| The relay asks for endless transactions | Each needs a tenth more, a new gas or cap by vote, or the one last step |
| The node has a transaction with less gas and a higher price than the live policy allows | It is not replaced. It can be mined unless its tip is too low, and a vote for a higher `max_fee` frees it then |

**Two wrong first designs,** which the thief's test caught within its first seeds. Any higher cap allowed a raise, even to a lower price. And any price that was all tip counted as the last step.

**Cost.** The last step spends the whole `max_fee` for the gas that is used. The limits have always counted that. When gas costs over eight ninths of the cap, a payment waits one `--raise-after`.

**Tests.** `a_vote_for_more_gas_frees_a_vault_whose_transaction_has_too_little` in [`transfers.rs`](../../../crates/quorate/tests/vaults/transfers.rs) fails on the earlier programs. [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs) catches `gate-keeps-the-gas` and `gate-leaves-no-last-step` at seed 0, and `relay-sends-only-the-newest` at seed 2. Both of the tester's scripts now exit with 0.
