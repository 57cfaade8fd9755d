# X8: A directory's lock could outlive its handle, and fail a test

**Found by** us. `a_restore_gives_each_shard_to_all_its_replicas_whichever_node_it_came_from` failed once beside seven other tests, and we had cut its output off. It then passed 118 times.

**Cause,** the likeliest and not proved. The test opens and drops each node's directory several times. A child that another thread is starting shares that lock until it runs its program, so the next
opening finds the directory in use. A probe that did only this, beside seven such threads on a busy machine, was refused 88 times of 2,000.

**Fix.** A disk unlocks its directory as it is dropped. The probe was then never refused.

**Test.** `a_directory_is_free_at_once_though_another_holds_a_copy_of_its_handle` failed before.

**Cost.** None.
