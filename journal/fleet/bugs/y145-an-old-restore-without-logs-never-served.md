# Y145: a restore by 0.10.0 did not serve if most nodes had no replica

**Found by** a model that tested the fix of Z33 on real processes. That fix caused it, and no release has it.

**How it showed.** 0.10.0 restored one shard onto seven nodes, and this release started them. Four whole disks counted as `empty`, the shard waited, and `--trust-disk` was refused.

**Cause.** The mark `new` on a restored directory counted only if both stores had files. But a restore gives `log/` only to a node with a replica. The test of Z33 had built its directories by hand, with the same wrong belief.

**Fix.** If `log/` has no file, the node reads its ledgers without changing them. The directory counts if they place no shard on it. A shard whose ledger records no placement is where the charter put it.

| Option | Verdict |
|---|---|
| Ask only for the witness's files | A copy of a replica without `log/` would count again, which is Z33 |
| Ask that the folder `log/` exists | A restore by 0.10.0 on five nodes showed that it makes none for such a node |
| Go by the charter alone | Shards move as nodes join and leave |

**Test.** `a_restore_of_the_last_release_needs_a_log_only_where_it_has_a_replica` restores seven nodes and gives them the old marks. It also takes `log/` from each replica, which must then count as empty. A real restore by 0.10.0, of a fleet that had grown and lost a replica's node, gave the same verdicts.

**Cost.** Such a node reads its ledgers once more at its first start. Every restored node plans the charter's roster once more at each start.
