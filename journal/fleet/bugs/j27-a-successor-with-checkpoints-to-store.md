# J27: a leader with checkpoints to store held up references

**Found by** the simulator, in seed 170092192 at `06be4e2e`. [Seed 30902485](../../testing/open-seeds.md#not-mended) had shown the same after a handover, and got no test.

**How it showed.** Some of a follower's disk jobs had been slow for 130 s. Six seconds after that ended, the leader was wiped, and that follower won the election.
Votes, reads and plain opens went on. But an open with a reference got `busy` after 1.8 s, and another was still waiting when the judge stopped.

**Cause.** The index of references holds only so much that is in no table, and it writes a table only once that table's checkpoints are stored. So it waits for the store's whole backlog.
The node said throughout that it was catching up, so no leader would have handed it a shard. But an election takes no notice of that, and neither did the node once it led.

**Fix.** A leader hands over if its store has such a backlog and an open has just found the index not ready. Its heir must have the whole history and no backlog.
That also covers a leader whose own checkpoints fall behind while it leads.

| Other option | Why it was not built |
|---|---|
| Hand over at any backlog | A node would give up all its shards, also those that hold nothing up |
| Hand over whenever the index is not ready | If no replica's index is ready, the shard would go round, and votes would wait too |
| Let the index run ahead of the stored checkpoints | It would need a queue of tables in memory, each of them searched. A mistake there pays a reference twice, while a needless handover costs a moment |
| Have such a node stand last in an election | It may have the only complete log, and a leader can fall behind without any election |

If every replica had a backlog, opens with references still waited for a disk. Since 0.10.0, [outcomes stay in memory until the index has them](../../speed/the-shelf-at-the-peak.md#why-opens-waited), and `references_do_not_wait_if_every_replica_has_checkpoints_to_store` passes. The handover remains for a node that runs out of that memory.

**Tests.** `past_seeds::a_successor_that_has_checkpoints_to_store_does_not_hold_up_references` was expected to fail. Its passing at first proved nothing: the other changes had shifted its one schedule, which then took 823 ms with the fix switched off.
It now has eight seeds, and `a_leader_that_has_checkpoints_to_store…` has no election. These are the open's waits, in one build with the fix switched off and on.

| The node whose checkpoints took 700 ms each | Seeds | Off, ms | On, ms |
|---|---|---|---|
| The successor, up to the leader's wipe | 8 | 277 to 1,063 | The same |
| The successor, until 15 decisions before that | 8 | 716 to 5,575, and four were over 5,000 | 322 to 858 |
| The successor, until 25 decisions before that | 8 | 678 to 1,354 | 325 to 514 |
| The leader, which is not wiped | 1 | No answer in 30 s | 69 |

## Each step of the retention

**Cause.** Whenever the retention dropped any history, a replica freed *all* its archived outcomes, so that it would not answer what the others had dropped. With every replica behind, opens with references then waited for the index.

**Fix.** It frees only the outcomes of the checkpoints that have expired. For that it keeps 16 bytes for each checkpoint that is still in memory.

**Test.** In `references_do_not_wait_for_checkpoints_when_the_retention_drops_older_history`, a decision takes 9 s under the planted bug `a-retention-frees-all-archived-outcomes`, and all take under 2 s without it. It was not run on real processes.

Opens still wait if every node has run out of the memory for such outcomes. That is back pressure: the disks take checkpoints more slowly than the shard makes them.
