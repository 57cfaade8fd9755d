# Z31: a backup deleted the last copy of what the shelf had lost

**Found by** a model that tested the storage of 0.10.0 on real processes, in 3 runs of 3.

**How it showed.** A backup held 20 certificates. They moved to the shelf, and both stores lost their packs. The next backup to that directory exited with 0, and a restore then gave `interrupted` for all 20.

**Cause.** A backup excused every entry that was in the shard's list of packs.

**Fix.** Before a backup lets entries go, the node that it copies from reads their packs whole from the stores. One good copy of each is enough. If a pack is lost, the backup is refused and the earlier one stays. If the node cannot tell, other nodes are tried, and then it is refused too.
The node opens the shelf anew for this, because the running one's cache may hold the table of a parent that the stores have lost. Entries that are past the retention are not asked for.

| Option, weighed by reading | Verdict |
|---|---|
| Refuse while a node reports a lost pack, the report's least cure | The scrubber may need four windows to come by, and a report lasts 15 s |
| Give the command `--shelf` | Every backup job would break until it had the key and the stores' credentials |
| Let the command send its own list of packs | A client could then choose the sizes that a node reads. The node's list is later, so it reaches those packs through the same parents or more |
| Keep the old files beside the new | A backup would never shrink, and one store cannot hold both |

**Cost.** Each shelved pack is read once more from each store, by one node, at the first backup after its entries have left. A store that hangs costs its timeout for each pack. While no store answers, a backup that would let entries go needs another directory. So does one whose nodes all still run 0.10.0, which do not know the request.

**Test.** `a_backup_lets_entries_go_only_once_their_packs_have_been_read_whole` has stores that are away, stores that have lost the packs, a restore of what was kept, and one store that has them again. The planted bug is `a-backup-believes-the-list-of-packs`.
