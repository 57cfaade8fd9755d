# Two tests did not wait for the whole answer

> Two tests of real processes failed now and then, since each went on from a status that was still incomplete.

**Found by** a model, which ran 1,387 tests five times at a load average of about 100 on 32 cores. Three tests failed, each once.
One was the fault of the product, and is [M113](../../storage/bugs/m113-the-filler-took-the-spare-room.md). These are the other two.

## Every approval of none was frozen

**Test.** `executor::stalls::an_executor_that_is_held_up_in_one_launch_makes_no_other_after_a_freeze`.

**How it showed.** One approval was paid and none was listed, where five should have been held.

**Cause.** The test waited until every listed approval was frozen, which is true of an empty list. The executor can be held up in its first launch before it has stored the other five.
With six runs at once on two cores, that was so in 18 of 90.

**Fix.** The test also waits until all six are paid or listed. All 90 runs then passed, so no approval was lost. Its last assertion is unchanged.

**What failed.** We tried to bring all six in one page of the feed, by first making an approval in a stranger's committee. The status lists that committee too, so the wait never ended, and we dropped the idea.
About one run in five may thus have no launch queued behind the one that is held up.

## Neither timeline had a replica

**Test.** `timelines::a_timeline_with_no_replica_keeps_the_decisions_from_before_the_fork`.

**How it showed.** The test takes a command's option from the status, under the timeline that "has no replica". It found two, and the shell took the second for a program.

**Cause.** A node names its timeline only once it knows of the fork. By the logs, the two nodes without a replica met it 0.46 s before the first replica did. A status from between has one of them in each timeline,
and ends with "ask again before you choose". The test did not ask again. A script that made the same fork saw an incomplete status in 3 of 20 starts, though never with all three replicas missing.
The old test passed 30 of 30 further runs on two cores.

**Fix.** The test waits until the status no longer says to ask again, and then requires that just one timeline has no replica. Its limit is unchanged.

**A wrong guess.** From the test's name we first feared a lost decision. It had failed before it looked for any.

**Left.** An incomplete status can still say that a timeline has no replica when it has. We kept that, since to leave the warning out would hide a true loss while a node is silent.
