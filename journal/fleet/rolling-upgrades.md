# Rolling upgrades

> A release speaks two levels, and keeps to the lower until the fleet committee orders the higher. The level then spreads with every frame, so no node stores what its data directory does not declare.

## The problem

Every upgrade up to 0.8.0 stopped the whole fleet. That began a new generation of every shard and interrupted what was waiting, and [the way back](../storage/going-back.md) was a restore.
The cause was that installing a binary and using its formats were one step. A node claimed its directory for the new format as it started.

## The design

A *level* is one number for the peer protocol, the data format and the rules of the state. Release 0.8.0 has only level 6.

1. Each node reports its level, and the highest that it speaks.
2. `fleet finish-upgrade` gives the detached order `raise_level`. The node where it enters surveys the fleet, and takes it only if every node that a roster or a shard still needs speaks that level, or is written off.
3. Every frame begins with its sender's level. A node that sees a higher one goes on at it.
4. Before any write or frame of that step leaves, the node records the level in `owner`. It then notes it in `node.peers.json`, and offers no lower version in a handshake.
5. A leader logs at its node's level, at once even if its shard is idle. The state changes its rules and its checkpoints at the first such entry, as it has for every earlier format.

| How a node learns the level | Verdict |
|---|---|
| A field of the roster | Not built. Every client verifies the roster's orders, so each would need the new kind. A node on an empty disk also gets entries before it has the roster |
| The detached order alone, by gossip | Not built. The same node could store a new entry under the old `owner`. The earlier release would then open that directory |
| The handshake's version, for each connection | Not built. It says what both can speak, and not what was ordered. Every connection would also have to be made again |
| **The order, and a byte in each frame** | Chosen. Whatever needs the level comes in a frame that carries it. If the order is lost with a disk, any node that has risen raises the rest |

A node can be taken back in the moment between the survey and the order. It is then refused at the handshake, and counts as down until it is upgraded again.
It does not exit, or else one stray disk at a higher level could stop a whole fleet.

## The trial level

There is no next release to test with. `quorate node --trial-level`, which is hidden, also speaks level 200. That level adds a byte to a frame and a field to an entry, and its checkpoints hold a sum that depends on the entry at which the shard switched.
Without the switch, the same binary refuses such frames, entries, checkpoints and directories. A cargo feature would have kept it out of releases, and cost CI a second build of everything above `protocol`.
The number is not 7, so that the real next release never takes a trial's data for its own.

## Evidence

- `a_fleet_rolls_forward_back_and_forward_and_finishes_under_load` makes 20 restarts of five processes by the runbook. Some nodes are killed, and some come back on an old disk or an empty one, before the order and after it. Its clients sign for their first generation throughout.
- One seed in four draws each node's release at every start, amid all other faults. From some moment at which all have the next one, it gives the order.
- `crates/sim/tests/scripts/levels.rs` has the refusals, and the node that went back too late.

## What the next release must add

The trial shows the mechanism, and not that a real change is compatible.

- Whatever it changes in a frame, a status, a ledger's record or the rules must wait for the level. A request that only the new level can carry must be refused until then.
- Its CI should roll between the two real binaries.
- A new fleet starts at the lower level, since a node cannot tell a founding from an empty disk. Its founding should give the order.
- A release that no longer speaks level 6 must not send level 7 to a fleet that has yet to order it, since its frames would raise that fleet.

## The first real one, to 0.9.0

Level 7 has the layouts of level 6, and a part of the checkpoint of its own. An entry's first byte says by which rules it is applied.

The list above has a new network's founding give the order. We did not do that: the fleet committee may have offline keys, and the network would run by the old rules meanwhile.
A founder already gets a `node.peers.json` that tells a founding from an empty disk, so that file now says level 7, and so does a restored node's. A node that joins starts at 6, and rises with the first frame that it gets.

`.ci/last-release` builds `e4f912c3`, and runs the same test between the two real binaries. The simulator's upgrades go from 6 to 7, with today's code held to level 6 in the place of 0.8.0. So only the test of real processes can find a frame that 0.8.0 cannot read.
