# M67: A follower that has just become ready can delay a failover

This bug is open, and has been seen only in the simulator.

**Found by** an old script, which began to fail while M37, J31 and J33 were being fixed. A follower starts on a disk that takes 4 s, the disk is mended, and the leader is killed once that follower is ready. The next decision took 3.9 s, where 1.5 s are allowed.

**Cause.** It is not traced. We guess that a job from the slow time is still running, so it may be the script's own fault.

**What went wrong.** The script was first changed to finish those jobs. A second reader found that this changed a fault test's timing on a guess, so the old schedule is back beside the new one.

**Test.** `nor_does_it_if_a_slow_job_of_that_disk_is_left_to_run` in [`past_seeds.rs`](../../../crates/sim/tests/scripts/past_seeds.rs) is expected to fail.
