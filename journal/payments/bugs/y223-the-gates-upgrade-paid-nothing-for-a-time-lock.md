# Y223: the gate's upgrade paid nothing for a whole time lock

> Fixed. The steps swapped the gate before the rotation, and the relay's health did not show that the gate had no key of the vault.

**Found by** a model, testing the cure of [Z5](z5-two-gates-pay-twice.md) on real processes. It was never released.

**How it showed.** A vault with a time lock of 48 hours followed the changelog: stop the old gate, make the key, start the new gate, rotate. The new gate has no key in a file, so it approved nothing until the rotation executed. `/healthz` said `ok` all that time.

**Cause.** The steps had been run only on a vault with no time lock. Health asked whether the gate knew each epoch, and never whether it was a member of the last.

**Fix.** [The steps](../../../docs/operations.md#upgrading-a-gate) now make the key with the new program and a second settings file, rotate while the old gate runs, and swap last. The old gate passes over the new key in its token. The relay fails `/healthz`, and names the vault in its log, while a vault has a policy and no rule that ends with a key of the running gate. That also shows a gate which was not restarted after `key --new`.

| Option | Verdict |
|---|---|
| Let the new gate use the file's key until the rotation | No gap at all, but it keeps the mechanism of Z5 for as long as the operator likes |
| Let the gate tell the relay which key is the vault's | The gate keeps the last key that it knew, also after a vault has dropped it. The relay reads the live epoch in each round anyway |

**On real processes,** from the gate and relay of `6d96dea4`, with a lock of 20 s and two transfers a second:

| Second | Step | Opened | Paid |
|---|---|---|---|
| 6 | In the lock, after a restart of the old gate | 12 | 10 |
| 14 | In the lock. We then empty the account, so that approvals stay unsigned | 27 | 26 |
| 21 | The rotation has executed | 41 | 26 |
| 34 | The old gate has approved a transfer with a wait, and we swap and fund | 66 | 26 |
| 42 | The new gate | 82 | 82 |

With the gate swapped first, payments stopped and `/healthz` gave 503 with the reason.

**Test.** `the_relay_is_unhealthy_while_a_vault_names_no_key_that_the_gate_has` in [`losses.rs`](../../../crates/quorate/tests/vaults/losses.rs). No test of the project runs the old gate.

**Cost.** The check sends no request of its own. Transfers that open between the rotation and the swap wait for the swap. A gate stays unhealthy for a vault that has moved to another gate and kept its policy, until that vault's asset key is deleted from the token.
