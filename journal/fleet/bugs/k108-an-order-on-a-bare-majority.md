# K108: a confirmed order can be overlooked, and its rival accepted

> Open. It is reproduced, and needs no excuse. With rollbacks, no design that goes on without a minority can tell.

**Found by** the models that wrote [excuses](../excusing-the-dead.md#what-is-left) and [turns](../orders-take-turns.md#what-it-costs-and-what-is-left), by reading. It has shown only in the simulator.

**How it shows.** One of nine nodes is dead. Five confirm its write-off while the other three are cut off. Before those three hear of it, three of the five lose their disks and the other two are cut off. The fleet then accepts the dead node's revival. The write-off is still on two disks, so by reading it stops the new machine when they return.

**Cause.** A node catches up with the ledgers, and gets the orders only by gossip. So it counts again without an order that it once confirmed. The excuse in the first report only keeps the last holder from being heard after a power cut, and a cut link does the same.

**With rollbacks there is a twin.** In one execution no order was given, three nodes restart, and two are down. In the other, the three are put back to just before they stored the order. The six that run have the same disks and memories in both. The revival must be accepted in the first, since six of nine run and have lost nothing.

**With empty disks there is a cure,** which was not built. A blank node would stay blank until a majority that is not blank had shown it their orders. Two wiped nodes and one dead one among five would then need `--accept-empty` before they were ready, where today they catch up by themselves. It also costs a survey of the fleet for each new disk.

To confirm an order only on every node that answers would not help, since the three are cut off.

**Tests.** Both in [`bare_orders.rs`](../../../crates/sim/tests/scripts/bare_orders.rs) are expected to fail. Each first shows that the revival is not accepted while the two holders can be reached.
