# T10: An alarm was never delivered

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A watch began while a takeover waited; its cursor expired after one had run; the webhook answered 308; or it got SIGHUP.

**Cause.** An alarm was only an event. The guide's `curl` took a redirect for a delivery, and SIGHUP ended the process.

**Fix.** A watch begins with the alarms that stand, and recovers those of ended proposals. It outlives a hangup, and the guide's line wants a 2xx: [standing-alarms](../../rules/standing-alarms.md).

**Tests.** The record does not say whether each was seen to fail without the fix. The guide's test covers the redirects. The tester's four scripts pass, unchanged.

- [`a_new_watch_first_says_who_proposed_what_is_waiting_and_when_it_executes`](../../../crates/quorate/tests/users/alarms.rs)
- [`a_takeover_that_ran_while_the_watch_was_away_is_an_alarm_past_an_expired_cursor`](../../../crates/quorate/tests/users/alarms.rs)
- [`a_pager_outlives_a_hangup`](../../../crates/quorate/tests/users/alarms.rs)
