# W7: an inbox stream omits an alarm

A node was paused for 40 s while a takeover was approved, waited and executed. Its stream then gave all 14 later decisions, and never the alarm.
The shard looked the alarm's proposal up in memory, a checkpoint had archived it, and the event was passed over.

Reading found three more ways, all in the node. A notice becomes a *debt* if its stream is still joining, has 4 MiB unread, or has its letters dropped for memory.
The shard repays a debt by listing the open proposals, so an alarm whose proposal had ended by then was lost.

| Option | Why not, or why |
|---|---|
| Answer `CursorExpired` for an archived alarm | A prototype did. It ends every stream of that credential on the shard, and leaves the node's three ways |
| Keep the proposal with its event | A proposal of 1,000 members has as many votes, and nobody is charged for events. A checkpoint's tail of events would have to store them too |
| End a stream whenever an alarm would become a debt | Every alarm would end a signer that is joining or behind, and the next stream shows no proposal that has ended |
| **An alarm is never a debt** | Chosen. The node keeps its letter, and counts it with the memory that cannot be shed. An archived alarm comes as news with its keys and no notice, which ends just those keys' streams |

The price is that an alarm can come before its epoch. No client needs the epoch first, since the notice holds the proposal whole.

Tests: `inbox::tests::alarms` in the server, and `a_node_that_lags_past_a_checkpoint_is_told_whose_alarm_it_has_missed` in the shard's rules.
