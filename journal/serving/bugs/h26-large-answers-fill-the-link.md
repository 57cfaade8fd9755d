# H26: one client's large answers fill the link between two nodes (open)

**Found by** a developer, who timed a bystander beside the [floods of requests at their limits](../../testing/requests-at-their-limits.md), on real processes.

**How it showed.** A tenant sent thousands of reads and repeated votes about a committee of 2,000 keys, through nodes that did not lead its shard. Another tenant's read of that shard took two seconds, and was answered `no_leader`.
That happened once or twice in each of three runs on release 0.5.0. No answer was wrong, and the shipped clients retry.

**Cause.** A node forwards any number of requests, and their answers share one queue of 16 MiB with everything else for that peer. Past that, whole frames are dropped, with whatever they hold.
The requests are then sent again, and fill the queue again. A small read can have an answer of 100 KB, so a thousand are enough. The test shows the dropped frames. That they caused the bystander's wait is by reading.

**Test.** `sizes::large_answers_that_go_through_another_node_cost_no_frame` is expected to fail.

**No fix was coded.** To answer `busy` past some bytes in one step would not do, since the queue also fills over many steps, and the core cannot see it.
The cure is a window: a node keeps only so many bytes of answers outstanding at each leader, shared by credential. It cannot know an answer's size beforehand, and every forwarded request would pass through the change, so it needs more testing than there was time for.
