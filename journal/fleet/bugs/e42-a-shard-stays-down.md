# E42: a shard stayed down behind one bridge, or after its founders were lost

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

## One bridge: fixed

**How it showed.** Only one of five replicas reached the other six nodes. The shard rotated, but after its restart it waited for witnesses until the links were mended.

**Cause.** Later tries of the sweep did start from the bridge. But it handed each block to the same neighbour every time, and some of those were replicas that reached nobody else in their block.
A gate passed since it needed only one of the six. The sweep needed them all.

**A wrong guess.** The journal and the report said that answers must add up over the tries. They do already, for a sweep that hears everyone, and every try missed the same nodes.

**Fix.** The node from which a later try of a roll call starts asks those who are still missing itself, if they are at most 32. It uses a message that 0.8.0 knows, and no rule of counting changes.

**Cost.** Up to 32 more messages and connections in each such try.

**Test.** `a_restarted_shard_sweeps_through_its_one_bridge` has each replica as the bridge, on 11, 15 and 21 nodes.

## Lost founders: open

**How it showed.** Five nodes grew to nine, and three founders were destroyed with their keys before the newcomers witnessed anything. No revival or write-off was taken.

**Why no order may be taken.** Until the newcomers witness, three founders are a majority of the replicas and of the witnesses. Cut them off for a moment before they die. They may or may not report a rotation in that moment, also of the fleet committee, and the survivors have the same disks either way.
So whatever lets the fleet go on in one case brings back a removed member in the other. It is the loss of half a fleet of five. `founders_that_alone_hold_an_epoch_are_not_revived` is that twin.

| Option, weighed by reading | Verdict |
|---|---|
| Take the revival, as a restart on empty disks | That restart was itself wrong: see [M25](m25-empty-founders-undo-an-epoch.md) |
| Have the newcomers witness from the order on | If they never start, nothing is witnessed again, not even their removal: see [J8](j8-roster-without-a-majority.md) |
| An order that accepts the loss | Its signers may have been retired by the rotation that was lost |

**A second reader**, another model, checked this by reading. No order is safe in that state. But the twin does not show that no protocol could avoid the state.
From the order on, a report could wait for most of the new roster or for every founder. The survivors would then know that they had missed nothing. The growth's undoing and every write-off would have to wait in the same way.
So a fleet whose newcomers never start would stop with one dead founder. No protocol serves both cases: if three founders may go on alone, and so may the other two with the newcomers, then a partition lets both.
The present choice is kept, since it gives five nodes that run the tolerance of five. The other was not built.

**The other protocol, read again for 0.11.0.** It was not built then either, since it would not end the bug.

- Five of eleven are a minority too. If all five founders are lost before a newcomer has started, no disk is left that has anything, under any protocol. So a growth can add to what a fleet may lose only once its newcomers have stored the ledgers.
- With three lost, the order itself may have passed on those three alone. The survivors then know of no growth, and refuse the newcomers. So the order too would have to wait for every founder, and a fleet with one node down could not grow.
- Three founders are also most of every shard's replicas, so the decisions' promise is past its bounds in any case.

The manual now says from when the new nodes count. The stalls of a growth that lose nothing are mended with [Z74](z74-a-power-cut-after-a-growth.md).

**What changed.** The status and `cluster revive` name the cause, and a restore as the way out. The manual advises a backup before a growth.

**Test.** `founders_that_were_lost_in_a_growth_can_be_revived` is expected to fail.
