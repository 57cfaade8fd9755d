# C8: one oversized alarm silenced a pager

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** A stranger's guardian proposed to add Alice and 900 others. The alarm was 119 KB, her webhook answered 413, and the watch
retried it for ever, after a restart too. A real takeover then executed unpaged.

**Cause.** Two. The summary of changes had no bound, and is in the JSON twice. And delivery was one queue, in which an alarm that failed held back all later ones.

**Fix.** The summary is cut at 500 characters, and says so. Each alarm is offered once, in order. One that the program refuses becomes *owed*: it is saved in the
state beside the position, and is offered again between later alarms, after 0.5 s doubling to a minute. The program still runs for one alarm at a time.

The tester proposed a queue for each committee. That is not enough, since a hostile majority can raise the blocking alarm in the victim's own committee.

**Tests.** `an_alarm_is_short_however_much_its_proposal_changes` and `an_alarm_that_the_program_refuses_keeps_no_other_waiting_and_is_owed_after_a_crash`, in `users/alarms.rs`.

**Cost.** After a failure, alarms may arrive out of order. Release 0.3.0 cannot read a state while it owes something. At 10,000 owed alarms the watch stops reading until one is taken; no test reaches that.
A flood of alarms that a slow program does take still delays later ones, [unless they are invitations](w2-invitations-delay-an-alarm.md).
