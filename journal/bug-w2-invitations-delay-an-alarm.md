# W2: a stranger's invitations kept a takeover's alarm from a watch by key (partly open)

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A stranger's guardians proposed 1,000 recoveries that invited Alice, in half a second. Her webhook took 0.2 s for each. A takeover of her own committee ran out its lock of 60 s while its alarm waited behind them.

**Cause.** Alarms went to the program in order, and one of a committee that merely invites the key counted like one that the key can veto. An invitation needs no consent.

**Fix.** A seat does need consent, so its alarms go first.

- The command line reads whether the proposal's parent epoch holds the key. If it does not, the alarm is marked `invited`, is owed at once, and is offered when nothing else is due. If the epoch cannot be read, the alarm counts as a seat's.
- Such alarms do not count towards the pager's limit, or a stranger could fill it. A bound of their own caused [W3](bug-w3-the-pager-drops-an-invitation.md). Only ten in a batch have their proposal read.
- In Python the user pages, and the watch knows only that its events wait. So after 5 s of that, the lookout of [W1](bug-w1-no-alarm-without-the-history.md) gives the alarms of the key's seats ahead of their turn.

Dropping the alarms of invitations was rejected: a member's new key is invited by the very recovery that she must hear of.

**Tests.** `a_strangers_invitations_keep_no_alarm_of_the_keys_own_committee_waiting`, in `users/alarms.rs` and in Python, failed before. A test in `pager.rs` covers the limit. The tester's script holds.

**Cost.** A watch by key reads one epoch for each committee that raises an alarm. Under a flood, an invitation's alarm may lack its details.

Alarms of committees in which the key has a seat are still paged in order, so a member of one can delay another's. The Rust library gives whole batches at once, and leaves the order of paging to its user.

**Open under a low rate.** A tester gave Alice 10 requests a second, and the stranger 60 committees. The reads of their epochs were refused, so his alarms counted as seats', and a takeover with a lock of 60 s executed with no page.
`invitations::an_invitation_is_known_with_no_read_of_each_committee` is expected to fail. One list of the key's seats could replace those reads. That was not tried: it must outlast the limit, and it lacks a seat that a takeover has just ended.

`alarms::the_alarms_of_one_of_the_keys_committees_keep_none_of_another_waiting` is expected to fail too.
