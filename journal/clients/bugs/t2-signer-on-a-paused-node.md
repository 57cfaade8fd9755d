# T2: A signer approved under a stale epoch

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** The node of a long-lived signer's inbox was paused, and a key was removed and the committee frozen. A second later the signer approved the thief's decision.

**Cause.** It took the stream's last epoch for the live one.

**Fix.** It reads the epoch afresh before an approval: [fresh-epochs](../fresh-epochs.md). [T14](t14-signer-approves-after-a-freeze.md) is a later form.

**Test.** The record does not say whether it was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_long_lived_signer_learns_of_a_freeze_while_the_node_of_its_inbox_is_paused`](../../../crates/quorate/tests/users/signers.rs)

**Cost.** About a sixth fewer votes a second, on a crowded machine.
