# H26: one client's large answers fill the link between two nodes

**Found by** a developer, who timed a bystander beside the [floods of requests at their limits](../../testing/requests-at-their-limits.md), on real processes.

**How it showed.** A tenant sent thousands of reads and repeated votes about a committee of 2,000 keys, through nodes that did not lead its shard. Another tenant's read of that shard took two seconds, and was answered `no_leader`.
That happened once or twice in each of three runs on release 0.5.0. No answer was wrong, and the shipped clients retry.

**Cause.** A node forwards any number of requests, and their answers share one queue of 16 MiB with everything else for that peer. Past that, whole frames are dropped, with whatever they hold.
The requests are then sent again, and fill the queue again. A small read can have an answer of 100 KB, so a thousand are enough. The test shows the dropped frames. That they caused the bystander's wait is by reading.

**Options.** A window at the node that forwards was the first plan, but that node cannot know an answer's size beforehand. To answer `busy` past some bytes in one step would not do, since the queue
also fills over many steps. We believed that the core cannot see the queue. It can: every frame echoes the last one that its sender has read.

**Fix.** The node that answers keeps 2 MiB of answers over 1 KiB on their way to each peer (`core/bulk.rs`). The rest wait, up to 16 MiB in all, while small messages pass them. An answer does not say whose it is,
so they take turns by size, and the size that holds most is told `busy`.

**Test.** `sizes::large_answers_that_go_through_another_node_cost_no_frame` failed before.

**Cost.** A bystander whose answers are within a factor of two of the flood's shares its line, and may be told `busy`. Across a round trip of 100 ms, one peer gets 20 MB of large answers a second.
