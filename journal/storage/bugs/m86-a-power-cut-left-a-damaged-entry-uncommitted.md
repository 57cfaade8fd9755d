# M86: A damaged entry that the power cut itself left uncommitted stopped its shard

> Fixed at level 9. The closed replica asks every member what it has claimed, and drops an entry that cannot have been stable.

**Found by** a model tester who read the fix of [M62](m62-an-uncommitted-entry-and-a-power-cut.md), on real processes, in three runs of three.

**How it showed.** A leader had logged an entry that no follower had. The power failed before any failover, and that entry was damaged. The shard then waited until an operator ran `--give-up-log`, as the node's log advised. Nothing was lost.

**Cause.** The closed replica dropped the entry only if a peer had committed another in its place. The peers' logs end before it, and they can commit nothing without that replica's vote.

**Fix.** An entry is applied only once every voter has accepted it, or most have recorded its commit. So the replica reads its membership from the log before the damage, and asks each member for its claims, with a nonce. It cuts its log if all of these hold:

- It has not recorded the entry's commit itself.
- Every other member has answered or is written off, and none holds or claims any entry at that index or later.
- The members whose claims are whole make a quorum with it, and there is at least one. So with most disks wiped it still waits, as the last copy.

| Option | Why not |
|---|---|
| Act on `Absent` | That also means trimmed, or not yet mended |
| Act on one peer's answer, in `superseded.rs` | A peer that holds the entry damaged, or has yet to answer, may have acknowledged it |
| Take the voters from the witness | It is unsure after a power cut |

**The attack on paper**, by another model, found no hole within the bounds. It asked about a running leader that still counts this replica's old acceptance. That leader holds the entry, and says so, since an answer names the end of its log whether or not that is synced.
A change of membership at or after the damage needs a majority of the old voters first, so the same answers rule it out.

**Tests.** They are in [`needless.rs`](../../../crates/sim/tests/repair/needless.rs). The first was expected to fail. `no_acknowledged_entry_is_dropped_however_many_replicas_are_closed` draws 120 fleets, with the moment of the power cut, the damaged copies and a minority of wiped disks. It fails under the planted bug `closed-replica-cuts-on-some-voters-word`.
Another cuts the power again around the cut. `so_is_a_step_of_a_move` damages each change of membership in turn, also on a nearly full disk.

On three real processes under load, the shard had waited for its operator. With the fix it took a new decision 3 s after the start, in one run.

**Cost.** Two messages are new. A closed replica sends one to each member after each failed round, about every two seconds, whatever the fleet's size. It reads its log since the checkpoint once more. By calculation, the shard waits about 2 s and a few round trips.

**What is left.** If two replicas have the entry and both copies are damaged, each keeps the other waiting for an operator. A test of that is expected to fail.
