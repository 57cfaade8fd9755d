# A33: Slow clocks end a loss too early

**Found by** a tester, a model that did not write the code. Release 0.6.0 has it too.

**How it shows.** All three disks of a shard are wiped, and two of those machines start an hour slow. The history's only gap is a loss that ends an hour ago.
An approval from that hour reads `interrupted`, which is right. But `audit export --since` leaves it out, exits with 0 and says "complete".

**Cause.** `apply_adoption` ends the loss by the replicas' clocks. It holds them only against the log's time, and that log is empty.

**Why it is open.** It was found too late for a change to the replay of logs to be tested, and no fix was coded. Two were considered:

- The sweep's term shows the time of an earlier election. That can be months before the loss, so it would seldom expose clocks that are an hour slow.
- The leader could end the loss by the latest clock, or by those of the whole fleet. That needs a new field in the adoption, and fast clocks would then refuse exports more often, as in C13.

**The way out.** Set the clocks before starting nodes on empty disks. Otherwise export without `--since`, which names the loss, and take it to last until that start.

**Test.** `no_export_is_complete_over_a_loss_that_slow_clocks_dated` runs it on processes, and is expected to fail.

**Closed in 0.8.0,** by [the uptime](../uptime.md), which replaces all the above. A loss ends at an uptime, and the reader takes the later of its clock and the shard's for the present. The tests that were expected to fail now pass.
