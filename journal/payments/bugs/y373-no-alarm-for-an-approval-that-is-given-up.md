# Y373: no alarm for an approval that is given up

> Under a record that had replaced a lost one, the relay missed its alarm if a backend's question ended the payment first. The alarm now goes by the decision's outcome.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Y300](y300-a-stop-that-read-interrupted-was-not-sealed.md).

**To reproduce it.**

1. Set up a vault whose account has no funds. Delete the gate's record, and run `quorate-gate init --replace-lost-record`.
2. Start the gate and the relay, and approve a transfer with a life of 4 s.
3. Run `quorate payment` for it again and again, until it reads `unknown`.

**How it showed.** The relay's log had no `ALARM` for nine of ten such transfers. With an original record it had all of five. Each answer was true, and nothing was paid.

**Cause.** The question seals the reference, which drops the gate's promise. The relay's `deciding.rs` raised the alarm only for a payment that was still owed.

**Fix.** The relay raises the alarm for every approved decision that it has tracked and that the gate seals as `unknown`, as it already did for `never`. It tracks only what it has seen open or promised, so the old approvals that a new record is shown raise none. It costs nothing.

**What is left,** by reading. A relay that is down from before the decision ends until after the question never tracks it, and raises no alarm. That holds under an original record too. The backend has then been told `unknown` or `never` itself.

**Test.** `an_approval_that_is_given_up_raises_an_alarm_though_a_backend_has_asked_first` in [`deciding.rs`](../../../crates/relay/src/deciding.rs), which was expected to fail. The first case, on real processes, now has five alarms for five transfers.
