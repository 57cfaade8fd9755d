# E33: an accepted order did nothing, or was forgotten

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

## A write-off was forgotten

**How it showed.** The node that had answered `accepted` lost its disk and its last 100 ms of traffic. The node that was written off came back, and the fleet was healthy.

**Cause.** The answer to any detached order waited only for the disk of the node that took it.

**Fix.** A node's status ends with the count and a digest of the orders on its disk. The node that took an order surveys again until most of the roster show its own digest.
It also takes no order before they do, or while any node shows more orders. Otherwise a node that had missed an accepted drain or revival would judge the next order without it.

| Option, weighed by reading | Verdict |
|---|---|
| Count the answers to the wave that spreads the order | Nodes of 0.8.0 answer it before they sync. A retry at another node has no such wave, and a node that lags learns nothing from it |
| List every order in each status | It grows for ever |
| **A digest after the status** | Chosen. 0.8.0 ignores bytes there, so it needs no level |

**Cost.** An order takes a sync on most nodes, and at least one more survey. While most disks cannot store it, the answer is `unknown`, though it may be in force.
A node of 0.8.0 counts as having stored everything, so the promise holds once every node runs this release.

## A drain did nothing

**How it showed.** A drain was ended, and a workstation that was two minutes slow ordered another. The node went on leading, and its replicas were replaced.

**Cause.** Drains rank by their drafters' clocks, and one that was outranked already was taken.

**Fix.** It is refused. So is one that is over by the fleet's median time, one that is dated over ten seconds after that time, and an old file whose drain has since been replaced.
An order that ends a drain now does so at once. From a fast clock it used to drain the node until that clock's time.

**Cost.** A workstation with a wrong clock may be unable to order a drain. One that 0.8.0 took from a clock that was far ahead can still be ended only by an order that is dated later.

## A rekey did nothing

**How it showed.** A revived node was rekeyed to its first key. The fleet went on letting in the key that was to be replaced, and shut out the ordered one.

**Cause.** A revival maps a number and a key to the successor for ever, and so also an entry that a later order puts.

**Fix.** A change of roster is refused if a revival or a restore would map any entry that it puts.

## What is left

No log puts detached orders in sequence. Two that enter at different nodes within one survey are each judged without the other, so the first to be accepted can be outranked by the second.

Two revivals of one node were both called accepted, though only one machine was let in. The answer follows a survey in which most nodes hold the same orders, so the loser's node mostly knows of its rival by then. It now refuses the order, also when that is sent again.
A revival that was answered before its rival had spread is still replaced by it. Of two drains the later-dated stands, as if they had come in that order. Two rebuilds of a shard both get it rebuilt, on the nodes that one of them names.

**Tests.** `accepted.rs` among the simulator's scripts.

**An order that was never answered** can do the same much later. Its node stores it and is cut off, another revival is accepted, and the node returns. The rival then takes the place until the new key is listed, and a write-off hits the new machine.
Either costs that one node's disk again. Each order was signed, and its outcome was unknown. `accepted.rs` has a test of each that is expected to fail. These cures were weighed by reading, and none was built:

| Option | What speaks against it |
|---|---|
| Tell a majority first, as for rival write-offs | Their word must expire, or a dead node's draft blocks every later order. The late order outlasts it |
| The order that was made later wins | It trusts the drafters' clocks, and the winner could change as the level rises |
| Each node keeps the first that it stores | Two halves would never agree |

A cure needs ballots that are stored, which is consensus on the orders.

A second model found no smaller one, by reading. If the first node stored the order only after its peers, the first of those could be cut off with it instead. If a revival voided an earlier write-off, a node that had already held an election without that voter could not undo it.

From level 8, [write-offs and revivals take turns](../orders-take-turns.md), which ends this case.
