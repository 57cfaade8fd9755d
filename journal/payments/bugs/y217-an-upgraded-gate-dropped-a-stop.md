# Y217: an upgraded gate dropped a stop, and paid that reference after a restore

> The gate guessed its keys of 0.10.0 from its vouchers, and sealed only the stops under those. It now seals every stop of a transfer. No release had this bug.

**Found by** a tester, a model that did not write the code, on unchanged processes after the fix of [Z5](z5-two-gates-pay-twice.md).

**How it showed.** A gate of 0.10.0 that had sealed nothing was upgraded. A transfer was open under its old key, and was stopped. It read `unsigned`. The fleet was restored from before that, the backend opened the reference again as the manual says, and the gate paid it. With one earlier payment in the record, the stop was kept.

**Cause.** The gate sealed a stop only if the decision's rule ended with one of its own keys. The record of 0.10.0 has no list of keys, so `file_keys` took them from each vault's last voucher. A record with no voucher gave none, and a key that had not yet vouched was missed too.

**Fix.** The gate seals every stop of a transfer, and `file_keys` is deleted.

| Option | Verdict |
|---|---|
| Read the record's list of keys | The tester's first idea. Only builds between the releases wrote that list |
| Count every key that has sat in the gate's seat | It is another inference, and needs every epoch |
| **Ask for no key** | Chosen. No gate has paid a decision that was stopped, and the service keeps its reference. So the `never` is true whoever the gate was |

We attacked that on paper. The `never` is false only if another gate paid the reference under an earlier decision, the fleet then freed it, and someone opened it again. A stop under the new gate's own key already had that effect, and the [threat model](../../../docs/threat-model.md#what-the-gate-cannot-do) names the case.

**Cost.** The gate also signs and stores a voucher for a stopped transfer whose rule ends with another member. Only a stopper can cause that.

**What is left.** A stopped decision whose payload is no transfer is sealed only under a key of the token. A stop that is sealed between the upgrade and the vault's rotation has a voucher that verifies only after that rotation.

**Test.** `a_stop_under_a_key_that_was_never_in_the_token_is_vouched_for` in [`identity.rs`](../../../crates/quorate/tests/vaults/identity.rs) fails without the fix. The tester's script, with a real gate of 0.10.0, exits with 0, and the reference reads `never` after the restore.
