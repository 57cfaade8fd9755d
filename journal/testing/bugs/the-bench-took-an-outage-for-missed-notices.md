# The bench took an outage for missed notices

> A test of the inbox failed on a slow restart, and passed when notices were dropped.

## How it showed

In one CI run at a load of about 150 on 32 cores, `signers_and_an_executor_miss_nothing_across_a_failover_and_a_full_restart` reported 3 missed. A missed approval is also a violation, and there was none, so these were notices.
We have no trace of that run. We ran its command side by side instead, and had the bench print each miss and each `caught_up`.

| Runs at once | Runs with misses before the fix | With 0.8.0 | After the fix |
|---|---|---|---|
| 3 on two cores | Not run | Not run | 0 of 21 |
| 6 on two cores | 4 of 6 | 5 of 6 | 0 of 18 |
| 4 on one core | 4 of 4 | 4 of 4 | 0 of 12 |
| 10 on two cores | 8 of 10 | Not run | Not run |

## The cause

The bench's count was wrong. It took a vote for missed if that had been due for 8 s when the lane *saw* its item end. But this workload's items live for 1.5 or 3 s.
In the traces that we read, a signer's node was killed, its stream had not caught up elsewhere when all nodes were killed, and the lane heard of the end only after the restart.
One vote was due at 3.8 s, its decision's deadline was at 4.2 s, and the expiry was seen at 14.3 s. No notice is owed for an item that has ended.

So for notices, the test measured only how long the restart took. It passed with a node that dropped the notice of every fiftieth decision.

## The fix

The wait now ends at the item's deadline. That alone would leave the test blind to notices, so the bench has a second rule, which needs no limit on time.
A stream gives a committee's open decisions in order. A vote on an expired decision is missed if its stream never gave that decision, but before the deadline gave one of the same committee that was sent after the vote was held back.

The test, its workload and the service are unchanged. With the planted bug `inbox-skips-some-decisions` the test now fails, with 136 missed in our one run. The tests in `lane/delivery.rs` state both rules.

## Wrong guesses

We suspected the bookmarks' hashes, the round for the clocks, the new holds and the shedding of load. But 0.8.0 has none of them, and fails as often. We did not measure whether they lengthen a restart.

## What is left

The second rule does not see a skipped proposal, a skipped decision that other members decided, or a stream that gives nothing more of a committee.
It takes the deadline from the bench's clock, so it may count too many if most nodes' clocks are fast. Where items live for over 8 s, an outage can still count under the first rule.

**A second reader** agreed that the old count was wrong. But the new one had stopped counting for a proposal that waits, whose deadline the bench sets to zero. That is mended, with a unit test only.
