# Z35: an old copy passed for the disk, and undid a revocation

**Found by** a model that tried the known suspects of 0.10.0 (K3, K107) on real processes. [The token's design](../a-token-names-the-disk.md) had named all three cases. Each showed in 3 runs of 3.

**How it showed.** A key was revoked, and the fleet was stopped in order. Epoch 1 then came back, and the revoked key's approval was clear, after any of these:

- A snapshot from the same run was put back.
- `log/` and `witness/` of an earlier run were put back.
- An old copy was synced over the data by size, as `rsync --size-only` does.

**Cause.** The token changed only at a start, lay only at the top of the directory, and the one file that shows which copy was written last always had the same size.

**Fix.**

- An orderly stop renews the token, after the last write. It first judges the directory again, or it would bless one that was mixed under the running node. A stop on a directory that does not count renews nothing.
- The sweep is also recorded in `log/swept` and `witness/swept`. If the top says that the sweep has ended, and a store has another record or none, the verdict is `mixed`.
- Those records have a checksum, and a damaged one says nothing. Otherwise one bad byte would cost a whole disk.
- Each renewal gives them another length.
- 0.10.0 does not keep those records up, and a node may go back to it. So a token says by its ending, `-s`, that its sweep reaches the stores. That release takes a token for an opaque name, so no level is needed.

| Option, weighed by reading | Verdict |
|---|---|
| Put the token in a file's name in each store | An old folder that is unpacked over the new leaves both names, and so does the newest over an old one (M105) |
| Call every directory with a second token `mixed` | It deletes a mechanism and cures the sync by size, but brings M105 back: a fleet whose newest data was synced onto its first disks would wait for `--accept-empty` |
| A further file at the top, in place of the ending | Three more syncs in each renewal, for the same fact |
| Renew every few seconds while the node runs | It narrows the crash's case and does not end it. Machines that are imaged a volume at a time would come back with a list and a directory that disagree. Not built |
| Write the ledgers' ends into the list before each epoch is acknowledged | It would end the case for epochs. It puts a second disk's sync into every rotation on every node, and a full root file system would stop all revocations. Not built |

**Left.**

- A snapshot from a run that ended in a crash was left at first. [A later fix](#a-run-that-ends-in-a-crash) has narrowed that to the run's last moments.
- A copy that comes back with its list still counts, which has no cure. So do old folders after a sweep that a full disk or a crash cut short.
- A folder that 0.10.0 wrote has no record. It is noticed if it replaces the new one, and not if it is unpacked over it.
- K107's stray segment did not show for the tester, and was not tried again.

**Cost.** A start takes 4 more syncs, and a stop about 14, whatever the fleet's size. A copy that was taken while the node ran must be brought up to date after the stop.

**Tests.** `users/backup/old_copies.rs` has each way on a real node. `own_disk/tests.rs` has damage to each byte of a record, a stop on the wrong directory, and a renewal by 0.10.0. The simulator's stage of mixed disks also draws old stores. The planted bugs are `an-old-store-counts` and `a-stop-renews-no-token`.

## A run that ends in a crash

The last row of the table assumed that the note must be synced before an epoch is acknowledged. It need not be, if it names only what is synced already: a note that is late, lost or torn then says too little, and never too much.

So a running node writes `node.peers.progress` beside its list, on the beat of its status. It has the token, and how many records the ledgers have on disk as witnessed. A start that finds the same token reads the ledgers, and calls the directory `older` if they have fewer. It marks that directory as empty, since its ledgers would soon grow past the note while its logs stayed old.
A store that is damaged is not judged. A repair by hand renews the token first, which voids the note.

The note is one sector that is overwritten in place. So a node that cannot replace its list, and thus keeps its token, now notices an old copy too (K38), unless its file system copies on write.

**Left.** A snapshot counts if no record was noted after it. Decisions make a record only once a minute. The note follows the disk by a beat, and a power cut can take the last half minute of it. `nor_does_a_snapshot_from_just_before_a_power_cut` is expected to fail. A snapshot that comes back with the note counts too.

**Cost.** No sync. One write of 512 bytes into the page cache for each beat in which a ledger has grown, off the loop's thread, whatever the fleet's size. [On 3,000 nodes](../three-thousand-before-the-release.md) at the peak, the threads that write it were measured at half a core in all. A start after a crash reads its ledgers' ends twice.
A machine whose two volumes are imaged apart comes back as empty if the list's is the later.

**Test.** `nor_does_a_snapshot_from_a_run_that_ended_in_a_crash`, whose planted bug is `a-crash-leaves-no-progress`. The drills that put a disk back behind a node's back now remove the note.
