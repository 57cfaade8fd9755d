# Y4: stand-ins gave a zone most of a shard

On 15 nodes in three zones, one node died. Its stand-ins put most of five shards into single zones, although its own zone had four spare nodes. Losing a zone then destroyed three shards.
A leader chose stand-ins by machine alone.

**Fix.** `Chooser`, in the protocol crate, is a pure function of the nodes that it is offered. It keeps those that have room, and then takes the least crowded machine and zone.
A stand-in must leave the shard as safe as its plan: if the plan outlives any machine, or any zone, so do the voters. Otherwise the shard does without, and the dead replica stays a voter.
The repair of crowded plans had the same loop, and now uses it with the same results.

| Option | Verdict |
|---|---|
| Rank the spares by their zone's replicas, with no cap | A prototype did, and passed the drill. But a dead zone has the fewest live replicas, so all six spares that a leader pings can lie there. And with no cap, a dead zone's replicas crowd another |
| Ping every free node | A thousand connections for each shard that has lost a node |
| **A cap, and spares dealt from the zones in turn** | Chosen |

**Cost.** With three replicas in three zones, a zone of one node gets no stand-in. Several scripts had four such nodes, and now put them in one zone.

**Tests.** `zones` among the simulator's scripts. Random seeds judge each membership that has a stand-in, unless the roster changes or a node is destroyed.
