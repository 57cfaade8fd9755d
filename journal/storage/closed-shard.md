# A shard as a closed machine

> A shard is a closed machine that borrows nothing from its node.

## The problem

Every shard borrowed one `Host`, with 14 public fields, and 71 functions took it. Shard code called the witness in 18 places and the
store in 13 ways. "May this leader serve?" was spread over five values. So no shard could run on another thread, a backup could not
replay one without a node around it, and a disk read could hide anywhere. Three pieces of code existed only to ration such reads.

## What replaced it

`quorate-shard` depends on the protocol and on consensus, and on neither the store nor the witness, so the compiler keeps it closed.

| Question | Options | Choice |
|---|---|---|
| How does it learn of its node? | An input event for each change, or a borrowed view | A `Context` that is borrowed for one call. Peers' clocks change with every frame, and twenty shards would each have kept a copy |
| How does it give output? | One `poll()` for everything, or lists | Three lists. Replies are nearly all of it, and would each have passed through an enum as large as a checkpoint's job |
| How does it read old entries? | An input, or a trait as in consensus | The trait, which may say `WouldBlock`. Consensus already needed that for damage under repair |
| Who decides when to seal? | The shard, or the node | The node, through one flag. The beat is about a node's syncs and packets, and no shard can see those |

A leader is now one enum. Only its `Serving` variant has a gate and queues, so nothing can be answered in any other phase, and leaving
that phase returns every request. Restarted witnesses had shared the requests' barriers, which was the one reason for a leader that
did not serve to have any; they now have a round of their own.

A lookup can outlive the leader that began it. It carries the term and the ballot, since under another ballot a position in the
ledger may mean another record, and starts again if either has changed.

## How it went

The state and the machine were rewritten in one step, since every read of the disk changed its shape. The scripted schedules, the
fixtures of version 1 and the simulator were the net. At the first run they caught three things, two of which are in
[the state's entry](shard-state.md#wrong-guesses). The third was a test that relied on the order of requests within one entry.

A backup now replays a shard from a store alone, which the old shape had ruled out. Shards could run on several threads too, and do not yet.
