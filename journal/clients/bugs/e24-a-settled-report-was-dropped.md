# E24: A watch dropped a settled report, and stopped reading behind refused events

**Found by** a tester, a model that did not write the code. The second half was admitted in [C8](c8-one-alarm-blocks-the-pager.md), and known only from reading.

**How it showed.** A key was reported and pardoned while the watch was off, and a restart expired its cursor. The watch then told of the new epoch, said that nothing was missing, and paged nobody. And once a receiver had refused 10,000 openings, a watch read no further, so a later takeover raised no alarm.

**Cause.** The history holds no reports, and the watch read only those that still stood. The queue had one bound for alarms and routine events, and kept it by stopping the only reader.

**Fix.** The core's recovery looks at each epoch that it tells. One that reports froze names its reporters, so those reports are given as events. One that pardons or revokes any other key gives `Missing::Reports`, which the daemon pages as an alarm. It does not exit for that, since a theft is the worst time for a watch to end.

Only refused openings and outcomes now fill the queue. While it is full the saved position stays where it is, and a second reader goes on for everything else.

**Cost.** The chain cannot show whether a revoked key had been reported, so a recovered revocation is always such an alarm. The libraries raise their error for missing history once. What the second reader gave comes again later. Refused alarms have no bound.

**What it does not do.** Nothing can name the reporter of a settled report that froze nothing.

**A second case.** Another model tester had the watched key reported, and then plainly removed. The report still stood, but the recovery read reports only where the key still sat. It now also reads them where the key has left meanwhile (`a_watch_pages_a_report_of_its_key_that_has_lost_its_seat_since`).

**A third case.** A third tester had that key revoked one epoch after its removal, which ended the report before the watch came back. Now every epoch after one in which the key sat is searched for settled reports (`a_watch_pages_the_settling_of_a_report_after_its_key_has_lost_its_seat`).

**Tests.** `a_report_that_was_pardoned_or_revoked_while_the_watch_was_off_is_an_alarm` and `a_watch_gives_the_reports_of_a_freeze_that_has_since_ended` in [`missed.rs`](../../../crates/quorate/tests/users/alarms/missed.rs), and `an_alarm_arrives_though_the_queue_is_full_of_openings_that_are_not_taken` in [`webhooks.rs`](../../../crates/quorate/tests/users/webhooks.rs). The queue's unit test demanded that refused alarms stop the watch, and was replaced.
