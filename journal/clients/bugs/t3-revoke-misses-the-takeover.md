# T3: `key revoke` passed over the key's own takeover

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** It exited with 0, and the thief got the committee. Under a scoped credential it said that no committee held the key, while one did.

**Cause.** It looked only at proposals that keep the key, and a list does not say that a scope cut it.

**Fix.** Any other proposal by the key is opposed, and fails the command while it is left. A scoped credential gets 6: [standing-alarms](../../rules/standing-alarms.md#key-revoke).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's scripts pass, unchanged.

- [`the_keys_own_takeover_is_named_until_it_is_stopped_though_it_drops_the_key`](../../../crates/quorate/tests/users/revoking.rs)
- [`a_scoped_credential_never_passes_for_one_that_saw_everything`](../../../crates/quorate/tests/users/revoking.rs)

**Cost.** A tenant must pass `--within-scope`.
