# W1: a takeover executed with no page, under a leader that lacked the history

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Four of five disks were nearly full, and the fifth was replaced. The shard went to the empty node, which answers `busy` for the history until it has copied that.
`watch vault` exited with 6, `watch --key` was "still trying", and a takeover ran out its lock. With two of three disks wiped and the third node dead, a pager that was already running was mute too.

**Cause.** Two. A watch read the history before it gave any alarm, both at its start and past an expired cursor. And a leader with a low disk took any heir with room.

**Fix.** In Rust and Python:

- A watch that has been catching up for 5 s lists the alarms of open proposals, which a shard gives from memory, and does so again until it has caught up. Its position keeps them apart from what else was told, so they come once and hide no opening.
- A new watch does without the history's gaps if it cannot read them.
- A leader that has the history hands over for a low disk only to a replica that has it too.

| Rejected | Because |
|---|---|
| Stop the lock while the leader lacks the history | A revocation would wait for hours too |
| Answer the gaps from memory | A recovery needs the history itself |

**Tests.** `a_new_watch_starts_and_gives_alarms_while_the_history_cannot_be_read` and `a_watch_that_cannot_recover_without_the_history_gives_alarms_meanwhile_and_only_once` in `users/alarms.rs`,
`test_a_watch_gives_alarms_once_while_the_history_cannot_be_read` in Python, and `a_leader_with_a_low_disk_keeps_its_shard_from_a_replica_that_lacks_the_history` in `full_disks.rs`. Each failed before. Both forms of the tester's script hold.

**Cost.** An alarm can come before the event that opens its proposal. With no history it comes up to 5 s late, and a new watch waits out one timeout before it starts.
A watch that began without the gaps may later report one that is older than itself. An older Python client cannot read a position that holds an early alarm.
A leader whose disk is low refuses new decisions until a replica with room has the history.

A replica without the history that wins an election still keeps the shard from whole ones whose disks are low. Reads of the history then wait, and alarms do not.

**Found later.** Python's lookout gave only the alarms of a key's seats, so a key that a recovery invites heard nothing until the history was back. It now gives those of invitations too, when the watch has nothing else to give.
`test_an_invited_key_gets_its_alarm_while_the_history_cannot_be_read` failed before, and the tester's script holds.
