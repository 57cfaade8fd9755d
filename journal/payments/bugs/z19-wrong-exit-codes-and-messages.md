# Z19 and K101: wrong exit codes and messages around payments

**Who found it.** A model that ran a custody desk on `6d96dea4`, with the scripts named below. K101 is from [the trial with two hundred vaults](../../testing/two-hundred-vaults.md).

| How it showed | The cause | The fix |
|---|---|---|
| `payment-exits-with-1-when-the-relay-is-down` | The relay's failure had no class | It exits with 6, and says that it is not known whether it was paid |
| `trace-fails-for-a-committee-that-is-no-vault` | With `QUORATE_RELAY` set, it asked about every committee | It asks only if the captured or the live epoch has a policy |
| `revoke-fails-though-the-key-is-stopped` | A rejection was planned if any of our keys had not voted, and then signed by all of them | Keys that have voted do not sign it |
| `payment --wait` waited out a rejection | `unsigned` is not an end, since the reference can be opened again | The wait ends once the service says that the decision is rejected. It still exits with 6 |
| `decision open --pay` did not warn of a transfer that the policy refuses | A draft has no opener yet, so it was not judged | It is judged for every member who may open, and warns if all are refused |

Two more were mended with [what the gate trusts](../what-the-gate-trusts.md). In `revoked-gate-key-is-called-no-gate`, the error now names the revocation. In `relay-passes-over-a-policy-by-its-file-name`, a document is found by its hash whatever its file is called.

**The tests** are those of [`words.rs`](../../../crates/quorate/tests/vaults/words.rs), and `policies::a_review_warns_of_a_tier_whose_opener_leaves_and_of_an_open_that_the_policy_refuses`.

**The cost.** `payment --wait` reads the reference at the service with each question to the relay. While the service is away, each question waits 2 s for that.

**Mended later.** An open now warns if its tier refuses only the key that is about to sign it. Read from a file on a machine that has not verified the vault, it has a "Pays" line with the bare address. `policies::an_open_says_what_it_pays_offline_and_warns_an_opener_whom_its_tier_refuses` shows both. The manual says which names a payee may have, and how Python must read a policy, since the library is given only the text. By reading, a token's address with no contract has given "the token gives no balance" since [Z14](z14-offers-that-the-vault-could-not-pay.md).

**What is left.** `quorate sign` on a file does not warn that the tier refuses just this opener. The gate then rejects the transfer, with that reason.
