# Y386: beside a dead shard, an idle node refused opens of sound shards

**Found by** a model that tested the fix of [Y241](y241-an-old-client-drowns-new-nodes.md) on five real nodes.

**How it showed.** One connection sent 5,000 votes a second for a dead shard, and the node was paused for 50 ms a few times a second. Another connection of that credential opened 1,500 decisions a second on sound shards. The node used a tenth of a core, but refused 13 to 22% of those opens in three runs of three. That included every open with a life of 5 s, from the first refusal on.

**Cause.** Each vote waits 2 s for its shard, so 10,000 were unanswered, and the node took them for a client's full window. That made it overloaded for 15 s, and an overloaded node refuses opens with little life left.

**Fix.** A connection's window does not count for 3 s after it was told that a shard has no leader or waits for replicas.
The first such answer comes only after 2 s, and the window may be full by then. So a full window alone now only sets a ceiling: brief opens are refused once other refusals have lasted for a second.

**Tests.** `requests_that_wait_for_a_dead_shard_fill_no_window` and `a_full_window_alone_turns_no_brief_open_away`. The models in `crates/flow/tests` are unchanged. The first case, run again side by side, refused 7,251 of 33,000 opens before the fix, and none in two runs after it.

**Cost.** While a connection meets a dead shard, a true overload that lies behind its window is seen as late as before Y241's fix. Y241's runs on real nodes were not repeated. No message is added, and neither the fleet's size nor its regions play a part.

**Left.** In the first 2 s of an outage, such a connection can still set a ceiling, which lasts for 15 s and rises while waits are short. The same tester's large batch [still keeps brief opens out](y376-a-large-batch-keeps-out-brief-opens.md).
