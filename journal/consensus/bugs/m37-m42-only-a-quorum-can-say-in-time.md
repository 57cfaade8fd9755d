# M37 and M42: only a quorum's clocks can say that a request is in time

**Found by** the model that fixed [E5](e5-a-late-vote-passes-beside-a-slow-clock.md) (M37), and a model tester (M42). The model that fixed them found four more cases by reading, and showed each in the simulator.

## How it showed

| Case | What happened | Test in `clocks::deadlines` |
|---|---|---|
| M37 | Both running machines of three were suspended, and one clock stayed behind. A vote passed long after its deadline | `after_every_running_machine_was_suspended` |
| A leader that has just woken | Only the leader was suspended. It read a late vote before any frame, and its peers' clocks seemed fresh | `under_a_leader_that_has_just_woken_from_a_suspension` |
| A replica that has just stopped | Its last reading counted for a second, and agreed with a slow clock. A vote passed half a second late | `beside_a_replica_that_has_only_just_stopped` |
| Slow links | No clock was wrong, but every reading was old by its journey | `behind_slow_links` |
| A detached order | The node where it enters went by the lower median of the clocks that answered, which of two is the slow one | `nor_does_a_write_off` |
| M42 | Beside a fast clock in a bare majority, timely requests got `waiting_for_replicas`. Nothing named a clock | Every script that calls `correct_needed_clocks` |

**Cause.** The leader took something other than a quorum's present clocks as proof that a limit had not come: its own reckoning, or readings from before the request.

## Fix

- **The reckoning is gone.** A request is in time only if a quorum's clocks are before its limit. One of those is right.
- **Those clocks are read after the request came.** The leader holds it for one round of heartbeats, and counts only the peers that have answered since. If the first quorum to answer holds a fast clock, it waits up to a second for the rest.
- **A detached order** that is late by any clock needs most of the roster's clocks to say that it is not.
- **The wait has its own error,** `waiting_for_clocks`. It names the nodes on each side of the limit and those to start. `fleet status` gives each clock's distance from the leader's. Below level 7 the error stays `waiting_for_replicas`, which nodes of 0.8.0 can read.

## Why the wait of M42 must stay

Take a shard of A, B and C, with C down. In one execution A's time of day leaps an hour ahead. In another both machines are suspended for an hour, and on waking A's time of day is set right while B's is not.
Each has one wrong clock of three. A and B see the same clocks and the same frames in both. A vote whose deadline lies in that hour is timely in the first and late in the second.
To take it breaks the deadline in the second. To refuse it for good lets one clock end a decision in the first. So it waits.

## Why the round must come before the entry

We looked for a way to log at once and check afterwards. A follower could refuse an entry whose date is an hour old. But the woken leader has the longest log, so it wins the next election and commits that entry.
Nor can anyone drop it, since it looks the same as an entry that was logged in time and acknowledged by the replica that is now down.
We also thought of taking the round only while a replica is missing. A replica can stop during the suspension, so that leaves the case open. Neither was built.

## What it cost

- **Availability.** With a replica down, a fast clock that the quorum needs holds up every request whose limit it has passed. Release 0.8.0 served there.
- **Time.** Each open, proposal, order and vote but a veto takes one more round trip within its shard, with no sync. On a node that beats, it waits for one more beat. That has not been measured.

## What it did to the tests

Ten scripts asked for service beside such a fast clock. Nine now ask that the shard's time is not ahead, that the request waits, that the error and the status name the clocks, and that it passes as soon as they are corrected. In the other, a clock leaps once its lock has begun.
The random seeds left one clock wrong for good. They now correct it if it is fast and some shard has no quorum without it. That is why seeds 313, 325, 346 and 1162 stalled at `10de5de5`: each had a destroyed node beside the wrong clock, and a proposal that was never taken.

Many scripts cut a leader off and then sent it a request, to leave an entry that only it has. Such a leader now logs nothing. Six of them failed, and **the others passed and tested less.**
We found those by printing the name of each test in which a held request was given up. They now cut the leader off while its followers' answers are on their way.
