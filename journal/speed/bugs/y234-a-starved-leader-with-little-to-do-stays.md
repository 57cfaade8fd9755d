# Y234: a starved leader with little to do can stay for over eight seconds

> One likely cause is mended, but the long stay did not show again, with or without that. So it stays open.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** Run three nodes with one shard at 200 decisions a second. Stop the leader for 90 ms of every 100, by SIGSTOP and SIGCONT.

**How it showed.** The leader handed over after 1.2 to 5.2 s, and once not within 8 s. In that run a vote's p99 was 97 ms, and nothing was refused. At 1,500 decisions a second, with stops of 300 ms, both builds left within 0.3 s.

**Cause.** Since the fix of [Z81](z81-leaders-hand-over-by-noise.md), only a busy loop gets the quick verdict, and any other [must have a load that lasts](../lasting-loads.md). That explains two seconds.

On real processes its loop ran for 2% of the time, and its waiting swung between 50 and 93%. A stop that falls into a sleep which the loop meant to take is not counted. Each reading under 80% began the two seconds again, which would explain the rest.

**We did not reproduce the long stay.** Our first script watched for a line that was never logged, and so showed 8 s in every run. Once that was mended, the leader left after 1.3 to 1.6 s without the fix and 1.1 to 1.5 s with it, in four runs each. By those times it left for its lasting load, and not by the verdict that the fix mends.

**Fix.** Once its waiting has lately reached 70%, a node seems starved for as long as it stays 40 points above its fellows'.

Z81's fix had also taken a case from the test of a starved node, which first gave it a busy loop. Without that, the test failed. The quick verdict now also holds for a loop that runs for a fifth of its time while it starves, and at least twice as much as usual. Its load has then risen, and the mean is behind.

**Tests.** `a_loop_that_sleeps_through_a_part_of_each_stall_seems_starved_throughout` in [`trend.rs`](../../../crates/shard/src/load/trend.rs), and `a_starved_node_leads_nothing_and_forwards_little_until_it_is_fed` as it was before.

**Cost.** [On 3,000 nodes](../../fleet/three-thousand-before-the-release.md) with quiet hosts, three runs of the peak had 7, 0 and 2 elections, against 0, 2 and 1 before. Noisy hosts were not measured. Among thousands of nodes, a leader whose work doubles in a burst of its machine may hand over again, as before Z81's last rule. Release 0.10.0 still leaves a light shard sooner.
