# Placement: computed by everyone, carried out by each shard

> Every node computes the plan, and each shard carries out its part.

## The problem

Shards must spread over zones and machines, follow the roster as it grows and shrinks, and replace dead
replicas. There is no admin and nothing central. At 3,000 nodes, a node's peers must stay few: an idle
connection was measured at 71 KiB for both ends, so a full mesh would take about 300 GiB.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A placement driver, as TiKV has | It is a central service that hears everyone's heartbeats, and needs its own recovery when its shard is lost |
| Rendezvous hashing of shards over nodes | Two nodes seldom share a second shard, so peers and heartbeats grow with the shards on a node |
| Rendezvous hashing of shards over cells | With 600 shards on 600 cells, about 37% of cells get none and the fullest gets about five |
| `shard % cells` | Adding one cell moves nearly every shard |
| **A plan derived from the last plan** | Chosen |

The plan is a pure function of the charter and the roster orders since, so every node computes the same
one and nobody announces it. It keeps old cells, fills their gaps, and moves only the shards that no
longer fit. Replacing one node of 60 moves one replica of that node's shards and nothing else (a test).

Each leader compares its membership with the plan ten times a second and takes one step. The steps are
read off the membership, so there is no move to record or resume.

## Leaders

A leader works several times as hard as a follower. Release 0.1.0 took each shard's first replica, so with three nodes on a machine, a fifth of
the machines led three shards and the rest none. Each shard now takes the replica whose machine leads least, and a new network gets as many shards as give each
machine one. On 100 machines, 60 then led one shard each. What happens when that is not enough is in [crowding.md](../speed/crowding.md).

## Details that were not obvious

- **A learner must answer a ping before it is added.** An election by every replica includes learners, so
  a dead learner would block its shard after a power cut until somebody wrote it off.
- **Healing is not in the plan.** Liveness is an opinion, and the plan must be the same everywhere. A leader
  picks a stand-in by rendezvous hash after 60 to 120 s of silence, and moves back when the node returns.
  The spread of that delay and a limit of two copies per node are all that prevents a stampede.
- **The winner of an election by every replica writes nothing until the fleet has confirmed its placement.**
  The first design let it begin, sweep, and disband on learning of a newer placement. But by then a retired,
  rolled-back replica is "sure" and has a log with a high term, and if it is also a current member it can
  vote in the true group with that log. Holding the winner back removed the disbanding altogether.
- **A replica is dropped only when the witnessed placement and its own log agree that it has left**, and no
  leader has addressed it for 15 s. A lagging copy of the placement alone would make a node destroy its own
  disk in the middle of a move.

## Wrong guesses

The simulator's first 40 seeds failed seven times on "moves never finish". It was no protocol fault: the
status compared the planned order of replicas with a sorted list.
