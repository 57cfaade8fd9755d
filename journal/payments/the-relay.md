# The relay keeps no file

> The gate's record says what is owed, and an account's nonce says what is mined. So the relay is a loop of its own, and not a program under `quorate executor`.

## The problem

The gate has no network, so something must bring it proofs and send its transactions. The plan was to make the executor do that. A study had done so with a program of 18 lines, which had no fee bumps and no reorganisations, and wrote its results to a text file because nothing else would keep them.

## Options

| Option | Verdict |
|---|---|
| A program under `quorate executor`, and a second under `quorate signer` for the gate's vote | A signer is never asked again after it abstains, and the gate must be shown a read each second. The executor calls a payment done when its program answers, and has no way to take that back after a reorganisation. It pays in order, so one unfunded transfer would hold up the vault. Its state file, gaps, skips and releases would all guard something that no longer rests on it |
| New states in the executor's machine | The same file and bookmarks, with a second record of what the gate already has |
| **A loop with no file** | Chosen, as `quorate relay` |

None of the others was built, so there are no figures for them.

The gate is the last clause, so it has a promise for every decision that can be approved. That list replaces the feed, and so there is no bookmark and no gap. A transaction is due to be sent exactly if its nonce is not below the account's. That one rule covers a restart of the relay, a node that drops its pool, and a reorganisation of any depth. `tests/vaults/transfers.rs` runs all three.

## Choices within it

- **One task for each vault.** A signed read takes as long as its slowest shard, so one read for all would let a shard that is down stop every vault. The gate regains the batching by sharing a sync among the requests that wait.
- **It offers only what can be mined.** A signed transaction that lacks funds, or whose cap is under the base fee, blocks every later nonce, and nothing recalls it. So the relay checks both first, counting what is already on its way. A thief at the relay can skip that, which delays payments and loses nothing.
- **Final means finalized,** by the node's word, unless `--confirmations` is given. Any default count would be wrong for some chain.
- **A token's payment needs its `Transfer` event.** Some tokens return `false` and do not revert, and the receipt's status is then 1.
- **A used nonce with no receipt is not called failed.** Nodes prune their index of transactions, and a backend that hears "failed" pays again.
- **The reference is in the query.** The first route had it in the path, where a client drops a reference of `..`. A thief's approval with that reference would have stopped every audit export.
- **A question about a reference shows the gate its ending.** A decision that was stopped while no relay ran is in no list, and the backend still needs its voucher.

## A bug that the repeated tests found

A relay does not report what was already final when it started. It took that baseline after its first send, so a chain that mined at once got the first payment into the baseline. The payment was made, but neither its `paid` line nor an alarm for its failure would come. It showed within four runs of the audit's test on a loaded machine. The baseline is now taken before anything is sent.

## Costs and what is left

A vault with an open decision costs two list reads a second, and an idle one a read every 30 s. That is fine for hundreds of vaults, and was not tried with thousands. A watch on the gate's key would replace the polling.
The relay posts no webhook, which the study had asked for. `--json` prints a line for each step of a payment. Its address has no TLS and no token. It has run only against `anvil`, and never against a public chain's node.
