# Time, and when history is dropped

> A quorum's time ends things, and the leader decides what history has aged out.

## The problems

All four were found by a review of release 0.1.0, and each is now a script in `sim/tests/scripts/{clocks,retention}.rs`.

1. A node trimmed by the median of the clocks that it had heard, which at its first step was its own. One start with a wrong clock
   erased its history, and refills spread the gap.
2. A leader carried its peers' clocks forward by its own monotonic clock, so a jump of that one clock moved the median.
3. The log's time never went back. Three seconds with most clocks a year ahead made every request too late for a year.
4. Each node had its own retention, so the answer depended on who led.

## Which time ends things

| Rule | Two fast clocks, two nodes down | One slow clock, two nodes down |
|---|---|---|
| The median of the clocks heard lately | Everything expires | Fine |
| The time that a quorum has reached | Fine | Time stands still, and every open is `too_far_ahead` |
| **Both: the quorum's time ends things, and the median bounds deadlines** | Fine | Expiry is late, and nothing else |

The leader cannot tell those two cases apart, so it errs to the side that can be undone. The second rule was built first, and the
simulator refuted it in 0.4% of seeds.

A peer's clock is carried forward only while the reading is under 150 ms old. Not carrying it at all would leave an idle shard's
time a heartbeat behind, and a deadline of exactly the longest life would be refused.

## Setting time back

- *Bound each step of the log's time by the leader's monotonic clock.* After a day's outage the time must jump a day, or decisions
  could pass long after their deadlines. That looks just like a wrong clock at boot.
- *An order of the fleet committee.* Its own shard is wedged too, and a person must notice.
- *Set it back when a quorum's clocks have been 10 s behind for a second.* Chosen. Requests that were archived while time was ahead
  would be in time again, so it starts a new generation. It doubts no open item, since nothing was lost.

What the wrong time expired stays expired.

## Age

Trimming by the log's time, as the review suggested, still lets a short spell of wrong clocks erase everything. So a shard has an
*age*: the leader logs how long it has served since the last such entry, and the age rises by the lesser of that and the change in the
log's time. To delete early, the leader's monotonic clock and most
wall clocks would have to run fast together for most of the retention.

The log also says which checkpoints are past the retention, and remembers the latest `submit_by_ms` among what they archived. That
is what lets every replica answer `past_retention` for the same ids.

At first every replica counted the time for which its process ran, so that a change of leader lost none. That also counted time in which nobody
could read: after 65 s of service and 600 s without a quorum, a retention of 600 s dropped an outcome at once.

| Count | Why not, or why |
|---|---|
| On every replica, while it knows a leader | A follower cannot see that the gate is stuck, or that the leader lacks the history |
| On the leader, in fixed steps of a minute | A shard whose leader crashes every 20 s never ages, and its disks fill |
| **On the leader, by the clock that time locks use** | Chosen. It counts slices in which a read could have been answered, and a new leader logs short steps |

The shortest step is 1 s here and 50 ms for locks. By calculation, an idle shard then logs about 80 entries in the first quarter of an hour after an election.

Two things that were nearly missed:

- An idle shard's entries for its age lie in every segment of the shared log, and pin them. So an idle shard with a retention also
  takes a checkpoint sixteen times in each.
- A node with a wiped witness store knows only the charter's retention, which may be far shorter than the present one. It logs no
  age until its copy of the roster has caught up.

The retention is in the roster, since that is already versioned, ordered by vote and held by every node. The price is that changing
it takes every shard through a change of witnesses.

## A dozing shard lost a tenth of its age

`a_shard_under_a_retention_dozes_and_its_history_still_ages` wants 540 s of age after about 612 s. At 0d661e09 it got 533 s, and six of seeds 1 to 8 failed. The suspects were the changes since
its last pass: recorded holds, a cursor's hash, and shared moments for recording outcomes. None was bisected, since the trace showed a fault in code that they do not touch, and five seeds had failed before them.

A trace of every slice showed no outage, but runs of slices of 500 ms that counted for 0 to 2 ms. A slice ended, and the next began, as soon as any quorum's clocks were fresh. In a doze each follower answers once in a
slice. So a slice could begin with the readings of followers A and B, and end on the answers of C and D. It then compared A's and B's readings with themselves. The error only kept history for longer. Time locks were not affected, since a shard does not doze while one runs.

Now a slice in a doze waits until a quorum of the clocks that it began with is fresh, or until it counts as an outage.

| Age over seeds 1 to 8 | Before | After |
|---|---|---|
| Links of 1 ms | 514 to 556 s | 590 to 592 s |
| Links of 40 ms | 556 to 570 s | 589 to 607 s |

What is still missing includes the step under way, of up to 38 s. The test keeps its limits and its seed, and `it_ages_in_whatever_order_its_followers_answer` runs seeds 2 to 8.

Two other cures were not built. To carry an old reading forward by the leader's own clock would let one machine lengthen a span. To wait in a shard that is awake too would turn a follower's death into
an outage for time locks, and readings there are a heartbeat of 100 ms old at most.
