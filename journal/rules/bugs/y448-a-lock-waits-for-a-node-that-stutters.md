# Y448: an ending lock stands still while its shard needs a node that stutters (open)

> The fix of Y392 brought it. It errs on the safe side, and stays because the other choice let a lock beat a veto.

**Found by** a model tester who was given [that fix](y392-frozen-replicas-let-a-lock-beat-vetoes.md), on unchanged processes at `afbbfca5`.

**To reproduce it.** Stop one replica of three. Pause the leader for 0.6 s in every 0.75 s, and let a time lock of 5 s run.

**How it showed.** The lock was still shut after 25 s, and ended only after the stutter, in 3 runs of 3. Vetoes took 0.5 s meanwhile. Before the fix that lock took 5.6 s, and in 0.10.0 it took 7.2 s. A fleet of one node does the same. A *follower* that stutters in that state stopped the lock before the fix too.

**Cause.** The leader hands its shard over, as that fix intends. But its successor needs it for a majority, so `Slice::listen` in [`service_clock.rs`](../../../crates/shard/src/leader/service_clock.rs) hears a silence in each pause, and counts none of that time.

**No fix was tried.** The only known cure is to excuse the pauses, and that was Y392: a cut can lie inside a pause, and a veto that was sent in time then loses.

**What to do.** Start the missing replica, or give the machine its CPU.

**Test.** `it_also_runs_if_a_follower_is_down_meanwhile` in [`regions.rs`](../../../crates/sim/tests/scripts/locks/regions.rs) is expected to fail.
