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

**What is left.** An open gets no warning if its tier refuses only this opener. Four faults were seen once, have no script, and were not looked at. A token's address with no contract gives "the Ethereum node gave no number where one was due". Signing an open from a file shows no "Pays" line. The manual does not say that payees' names must be ASCII. Python's `read_text()` changes the hash of a policy with Windows line ends.
