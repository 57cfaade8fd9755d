# W2: a stranger's invitations kept a takeover's alarm from a watch by key

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A stranger's guardians proposed 1,000 recoveries that invited Alice, in half a second. Her webhook took 0.2 s for each. A takeover of her own committee ran out its lock of 60 s while its alarm waited behind them.

**Cause.** Alarms went to the program in order, and one of a committee that merely invites the key counted like one that the key can veto. An invitation needs no consent.

**Fix.** A seat does need consent, so its alarms go first.

- The command line reads whether the proposal's parent epoch holds the key. If it does not, the alarm is marked `invited`, is owed at once, and is offered when nothing else is due.
- Such alarms do not count towards the pager's limit, or a stranger could fill it. A bound of their own caused [W3](w3-the-pager-drops-an-invitation.md). Only ten in a batch have their proposal read.
- In Python the user pages, and the watch knows only that its events wait. So after 5 s of that, the lookout of [W1](w1-no-alarm-without-the-history.md) gives the alarms of the key's seats ahead of their turn.

Dropping the alarms of invitations was rejected: a member's new key is invited by the very recovery that she must hear of.

**Tests.** `a_strangers_invitations_keep_no_alarm_of_the_keys_own_committee_waiting`, in `users/alarms.rs` and in Python, failed before. A test in `pager.rs` covers the limit. The tester's script holds.

**Cost.** A watch by key reads one epoch for each committee that raises an alarm. Under a flood, an invitation's alarm may lack its details.

The Rust library gives whole batches at once, and leaves the order of paging to its user.

## Two more forms

Model testers found both on real processes, and 0.6.0 has them.

| How it showed | Cause | Fix |
|---|---|---|
| A guardian of another of Alice's committees put many alarms before the takeover's | Seats' alarms were paged in order, and the watch read nothing meanwhile | Every alarm is owed at once, the watch reads on, and the committees take turns. Only alarms that the program has refused count towards the limit. Beyond ten in a batch, a seat's proposal is read as it is paged |
| Alice had 10 requests a second, and the stranger 60 committees | The reads of their epochs were refused, so his alarms counted as seats'. Those reads also queued before the watch's own | The watch lists the key's seats as it starts, and adds each committee whose epoch it is told. An alarm from any other whose epoch cannot be read is `unlisted`, and goes with the invitations. Only one batch in a minute waits out the rate for them, and for few |

Turns alone would not do for the second: the stranger gets one for each committee that he founds. Nor can the list mark an alarm as `invited`, as the earlier test of the open bug asked.
It lacks a seat that a takeover ended while the watch was off, and a program may drop what has that mark.

Python had the first form too: one look could hold hundreds of a committee's alarms, and no other began until they were given. Its looks now go on meanwhile, and the committees take turns in each. Its test of the same name failed before.

Once the command line's watch read ahead, a refused read could end it before an alarm was paged, and again at each start. So it first tries what it has read.

**Tests.** `the_alarms_of_one_of_the_keys_committees_keep_none_of_another_waiting` and `a_seats_alarm_comes_first_with_no_read_of_each_committee` failed before. `an_alarm_is_paged_although_the_watchs_next_read_is_refused` keeps the last rule.
On real processes, with 10 requests a second and pages of 0.2 s, the alarm behind 250 of another committee took 42 s in 0.6.0 and takes 3 s. Behind 200 committees of a stranger it took 39 s, and takes 3 s.
That was still 23 s while each batch could wait out the rate for four reads.

**Cost.** A member's flood now grows the state and the watch's memory, as a stranger's does. The printed line of such an alarm lacks its proposal, as does its page after a restart. Pages of different committees are no longer in order.
Under a low rate, an invitation more often lacks its details.
