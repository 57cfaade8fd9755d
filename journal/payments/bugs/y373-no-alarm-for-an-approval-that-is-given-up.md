# Y373: no alarm for an approval that is given up (open)

> Under a record that has replaced a lost one, the relay misses its alarm if a backend's question ends the payment first.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Y300](y300-a-stop-that-read-interrupted-was-not-sealed.md).

**To reproduce it.**

1. Set up a vault whose account has no funds. Delete the gate's record, and run `quorate-gate init --replace-lost-record`.
2. Start the gate and the relay, and approve a transfer with a life of 4 s.
3. Run `quorate payment` for it again and again, until it reads `unknown`.

**How it showed.** The relay's log had no `ALARM` for nine of ten such transfers. With an original record it had all of five. Each answer was true, and nothing was paid.

**Cause.** The question seals the reference, which drops the gate's promise. The relay's `deciding.rs` raises the alarm only for a payment that is still owed.

**Fix.** None was tried.

**Test.** `an_approval_that_is_given_up_raises_an_alarm_though_a_backend_has_asked_first` in [`deciding.rs`](../../../crates/relay/src/deciding.rs) is expected to fail. It hands the relay the gate's verdict, and runs no gate.
