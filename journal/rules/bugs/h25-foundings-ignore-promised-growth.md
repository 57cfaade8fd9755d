# H25: foundings took the room of marks that were waiting

**Found by** a tester, a model that did not write the code, as a lead from reading it. A test of the rules confirmed it.

**How it showed.** While one founder's approved marks waited out their time locks, others founded 242 committees where 108 fitted. Once the marks ran, the shard was that far over its pool, and the excess came out of the overdraft that is kept for revocations.

**Cause.** The fix of [H20](../../serving/bugs/h20-pending-marks-overfill-the-pool.md) counted promised growth against other growth, and not against foundings.

**Fix.** A founding is judged as if that growth had happened, for its founder and for the pool.

**Test.** `shares::foundings_do_not_take_the_room_of_marks_that_wait` failed before.

**Cost.** Near the limit a founding can be refused for a rotation that is later vetoed, and costs the leader a pass over the shard's proposals.
