# E5: a late vote approves beside one slow clock

**Found by** a tester (a model), on the programs of 0.8.0.

**How it showed.** Two nodes of five were down, and a follower's clock was an hour slow. A member who had been removed voted 20 s after a decision's deadline, and it was approved. An open was taken 20 s after its `submit_by_ms`. No time lock could end either.

**Cause.** A shard's time is one that a quorum's clocks have reached, so in a bare majority it is the slowest clock's. That is the right bound for *ending* things. It also judged whether a request was *in time*, which needs a bound from the other side.

## Fix

The reckoning that this page describes has [since been removed](m37-m42-only-a-quorum-can-say-in-time.md), which ended M37 and M42.

- **What may be late waits.** Each replica keeps a *reckoning*: the time when it last knew it, carried on by its own monotonic clock. If that and some voter's clock are both past a request's limit, the leader answers `waiting_for_replicas`.
  This covers opens, proposals, enactments, orders and approvals. A rejection, veto, withdrawal or report never waits. The reckoning ends nothing, so one machine's word is enough for it.
- **The uptime carries the shard's time on,** as far as most running clocks agree, and less the uptime's slack of 2 s. So with three of five running and one slow, items expire and locks open.

Only the leader's choice of what to log changes, so neither needs a level.

## Options

| Rule for waiting | Verdict |
|---|---|
| Unless a quorum's clocks are before the limit | The plainest, but one fast clock in a bare majority would stop every open. Not built |
| By the median of the running clocks, as the report suggested | It lets two slow clocks of three pass a late vote, and lets two fast ones stop all votes. Not built |
| By the uptime | The uptime stands still with a clock that stands still, and during an outage. It is used only to end things |
| **By each replica's reckoning** | Chosen |

A suspended machine sees no time pass, so its reckoning is as slow as its clock. It notices that its peers' monotonic clocks have gained on its own, and believes the median for that much. After a start it believes the later median outright.

**What failed.** The first version followed any leap of most clocks at once. Four older scripts then failed, in which most clocks leap for seconds and one stays fast: the corrected clocks looked slow.
Now a leap is believed after a minute, and a reckoning that a quorum's clocks refute is dropped. That mended three.

The fourth has a twin. Three nodes start 100 s fast, one stops, and one is corrected. The two that run see exactly what they would if all had been right and one were now set back, and then the open is late.
`one_fast_clock_does_not_carry_on_a_false_time_that_most_nodes_started_with` asked for any answer but `too_late`. It now asks that the open waits, and is taken once the other clock is corrected.

A script of ours was wrong too. It restarted a shard under a *majority* of slow clocks, to reach a bare majority with no reckoning, and a late vote passed. It now writes the missing nodes off.

## What it cost

Availability, where the running clocks split evenly and a replica cannot tell which moved. With one node of three down and one clock fast, a leader that has restarted or been suspended since the clocks last agreed holds every request whose limit lies between the two clocks.
With one of three down and one clock *slow*, nothing late passes, but expiry and locks still wait, since the faster clock may be one that stayed wrong.

**Tests.** `clocks::deadlines` has eight bare majorities, with a clock that is set back, stands still or is suspended, and a power cut. All six tests fail without the fix. The tester's script exits with 0.

## Second cases

**A median of too few.** A model tester restarted a leader with a slow clock so that it first heard one slow peer and one right one. It believed that median for good, and a vote 15 s late approved.
Two slow clocks of three could do the same to a leader that had been suspended. The reckoning now uses no median. Where a replica cannot know, it may be as late as a quorum's clocks allow.

That first failed `a_fast_clock_beside_a_slow_one_and_two_stopped_nodes_postdates_nothing`, whose leader's monotonic clock leaps with its time of day. A span that no running peer has seen pass is now taken for such a leap.

**A correction taken for a leap.** The seeds now end some runs with late votes to a bare majority, and seed 102 failed at once. Most clocks had been slow, and were corrected 20 s earlier. The reckoning would follow them up only after a minute.
We first had it follow at once as far as it had been set back, which stays. But the seed still failed, since its nodes had *started* in the slow spell. So a leap is now also believed once it has lasted as long as the replica had known the clocks before it.

**What it cost.** A replica that has just started sees the same in two right clocks beside two fast ones as in two slow clocks beside two right ones. So it waits in both, which the same tester showed on processes.
It also waits beside one fast clock of three that run. `a_false_time_in_the_log_waits_for_the_true_one_beside_a_minority_of_fast_clocks` had the first of these states. Release 0.8.0 served there, so this is open as M42. That half of the test is now `a_leader_that_then_restarts_takes_a_timely_open`, and is expected to fail.

**What is left,** as M37. In a bare majority, a slow clock can still pass a late request if every running replica was suspended together, or if the leader started while most clocks were slow, ran so for longer than it has since their correction, and that was under a minute ago.
The first has a test that is expected to fail, `after_every_running_machine_was_suspended`. The second is by reading. In both, the twin is a bare majority with one fast clock.
We then tried the plainest rule above, which is one line. It mends that test. But nine scripts and one seed of 300 then fail, most of which ask that a bare majority serve beside a fast clock, so it is not in.

**Tests.** `clocks::deadlines::under_a_leader_that_restarted_beside_another_slow_clock`. The scripts for a suspension and for a power cut now have two slow clocks too. The tester's script exits with 0.
