# M5: Idle polls kept out vetoes and revocations

**Found by** a tester, a model that did not write the code, by reading the server's limits.

**How it showed.** One stream to each node held 8,192 reads of the feed with `wait_ms = 30000`. For everyone with the same credential, every chain, list and page of events was then `not_admitted`.
`rotation veto` and `key revoke` exited with 6, no watch could start, and a takeover executed when its lock ended.

**Cause.** Parked polls and prompt pages shared the pool `waiting`, and one batch filled it for 30 s. The reserve for governance covered the write, but not the reads that every client makes first.

**Fix.** A read may wait only while the pool is under three quarters full. Past that it is answered at once, as a leader already does when it has too many waiters. That last quarter takes only calls and streams that hold little.

| Option | Why not |
|---|---|
| Evict the parked polls of whoever holds most | A node cannot recall a request from another node's leader, and a session that has gone stays charged until its answers come |
| A part for each connection | The holder opens more connections, or drops them and leaves the polls parked |
| Refuse polls past three quarters | Vetoes would pass, but the watch that calls for them would not |

**What the first fix broke.** A later tester opened 340 idle streams of the feed on one node. Each poll past the three quarters came back empty at once, and its stream asked again at once, so the idle node sent 11 to 18 MB/s, against 0.24 on 0.8.0.
Over HTTP, such an answer is now kept back for half a second, during which it holds nothing of the pool. In two runs of that script the node then sent 0.8 and 1.6 MB/s. A shorter wait at the leader would have filled the last quarter again.

**Cost.** A node parks 196,608 units and no longer 262,144. While that part is full, a credential that holds more than its share gets its news up to half a second late.
Those polls also count as prompt requests, so a leader that stalls for 200 ms ends their streams with `no_leader`, and the readers must resume. That is our reading of why 299 of the 340 ended in one of those runs, at a load of 110 on 32 cores. None ended in the other.

**What it does not do.** About 64 streams that send pages as fast as they are answered can still keep the last quarter full. That is a flood, which the credential's other users share.
A poll over gRPC is still answered at once, so its client asks again as fast as it likes. [Ours rests](../../clients/bugs/m81-what-reading-had-found-in-the-clients.md).

**Test.** `idle_polls_keep_out_no_page_and_no_other_poll` and `a_poll_that_may_not_wait_cannot_be_repeated_in_a_busy_loop`, in [`overload.rs`](../../../crates/server/tests/front/overload.rs). The tester's script now vetoes the takeover, and revokes the key.
