# W6: alarms of ended proposals keep a live one of the same committee waiting

**Found by** a tester, a model that did not write the code, on real processes. 0.6.0 has it.

**How it shows.** A taker made and vetoed 150 harmless proposals, and then began a takeover under a lock of 20 s. The program took 0.2 s for each page, and the takeover executed before its own.
The victim is paged all that time, with the committee's name. The watch prints the alarm at once, and `rotation alarms` lists it.

**Cause.** [Committees take turns](w2-invitations-delay-an-alarm.md) at the program, but one committee's alarms go in order.

**Not tried.** An alarm could go last once its proposal has ended without executing. That changes the order of one committee's pages, on which a program may rely, and the state would have to keep that mark across a restart. Proposals that are left open would still come first.

**Test.** `alarms::alarms_of_ended_proposals_keep_no_live_one_of_their_committee_waiting`, which is expected to fail.

## Closed in 0.8.0

Once a proposal has come to nothing, its alarms move to a line of their own, which takes turns with the committee's other line. The state file keeps that mark, and the test is an ordinary one.
What can still come first is the alarms of open proposals, which `proposals_per_member` bounds, and each of those could execute. To drop the moot ones would break the promise that every alarm is delivered.
