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

**Cost.** A node parks 196,608 units and no longer 262,144. While that part is full, clients that poll get empty answers at once, and so ask more often.

**What it does not do.** About 64 streams that send pages as fast as they are answered can still keep the last quarter full. That is a flood, which the credential's other users share.

**Test.** `idle_polls_keep_out_no_page_and_no_other_poll`, in [`overload.rs`](../../../crates/server/tests/front/overload.rs). The tester's script now vetoes the takeover, and revokes the key.
