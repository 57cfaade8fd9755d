# T4: A restart cancelled a waiting revocation, and nobody was told

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After an upgrade or a power cut it ended `interrupted`, and the key kept its seat.

**Cause.** Such a restart ends every waiting proposal, since a veto may be lost. It also drops every event, so no alarm was raised.

**Fix.** A watch raises an alarm for it ([standing-alarms](../../rules/standing-alarms.md#finding-what-stands)), and the command line refuses a thaw ([thaws](../../rules/thaws.md)). **The revocation is still interrupted,** and only a watch that began before it raises an alarm. Since 0.9.0 the committee's approvals [stay held](m32-a-thief-was-paid-while-his-revocation-waited.md), and `committee show` and the executor say why.

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`a_locked_proposal_that_a_restart_interrupts_or_a_rollback_loses_is_an_alarm`](../../../crates/quorate/tests/users/alarms.rs)
- [`a_thaw_is_refused_after_a_restart_has_cancelled_a_revocation`](../../../crates/quorate/tests/users/holds.rs)
