# Y163: a time lock beats a veto while the links flap

> The first fix of Z72 counted the last second of every cut, so short cuts added up, which broke promise L. No release had this bug.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with `8d4e37e8`, the fix of [Z72](z72-neighbours-rotations-stop-a-time-lock.md).

**To reproduce it.** Start nine nodes in one region, with one shard of three replicas.

1. Found 30 committees with a delay of 16 s and a veto threshold of 1. Approve a removal in each, 0.2 s apart.
2. Just before the first lock ends, begin to cut the three replicas from the other six nodes by dropping packets, again and again. The tester used cuts of 2, 3.6 and 1.3 s, with 0.6, 0.5 and 0.1 s between them.
3. As the first cut begins, send each committee's veto to a node with no replica, and send it again until it is answered.

**How it showed.** In 3 of 8 such plans, a removal executed although its lock had up to 4.5 s left when the veto was sent. Before that commit it was never over 0.1 s, in 4 plans. With cuts of 1.3 s and 0.4 s between them, a lock of 8 s executed after 3.6 s of connection, where it used to stand still.

**Cause.** `watch` in `service_clock.rs` counts the last second of every cut. One finished read proves nothing about the other connections, which are still in TCP's back-off. So a veto that was sent in that second is not always taken in time.

In all, the veto's lead was over 1.2 s in 11 of 18 trials, and at worst 5.4 s. Before that commit it was never over 0.9 s in 13.

**Fix.** A silence of over a second is an outage again, which counts for nothing and takes back the slice before it. Only a gate that is behind may stand for four seconds, and only while reads keep ending. That deletes the count of unheard time. Z72 does not come back, because a read begins every half second and so one ends about as often, however long each takes.

**Test.** `a_lock_stands_still_while_its_shard_is_cut_off_again_and_again`, which the planted bug `lock-counts-a-short-cut` fails. Z72's tests pass unchanged: its lock of 20 s still takes 25.8 s. On real processes the first case now holds, and so does Z72's.
