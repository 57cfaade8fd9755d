# Z19: wrong exit codes and messages around payments

> Open. Five commands give an exit code or a message that sends their user the wrong way.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** Each of these showed in 3 runs of 3.

| What happens | Where |
|---|---|
| With the relay down, `quorate payment` exits with 1. Its help promises 0, 8 or 6 | `commands/payment.rs` |
| `key revoke --freeze --reject-opened` exits with 10 if its signer had approved one of those decisions, though the key is stopped | `session/src/retiring/plan.rs` |
| After the gate's key is revoked, each earlier payment gives 7 and "not signed by a gate", with no word of the revocation | `relay/src/status.rs` |
| `plan` takes `Desk.TOML`, but the relay reads only `.toml` | `pins/src/policies.rs` |
| With `QUORATE_RELAY` set, `decision trace` of a committee that is no vault exits with 6 | `commands/decision/trace.rs` |

Four more were seen once. A token's address with no contract gives "the Ethereum node gave no number where one was due". Signing an open from a file shows no "Pays" line. The manual does not say that payees' names must be ASCII. Python's `read_text()` changes the hash of a policy with Windows line ends, and `add_policy` reports bytes as bad TOML.

**Cause.** The table names each place, by reading. The revocation sends a second vote for a member who has already voted.

**Cures.** None has been tried.

**Test.** The five tests in [`words.rs`](../../../crates/quorate/tests/vaults/open_bugs/words.rs). They are expected to fail. The last four cases have none.
