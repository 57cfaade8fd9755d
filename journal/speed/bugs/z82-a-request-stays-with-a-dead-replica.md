# Z82: a request stayed with a dead replica

> A request that had moved twice stayed with its third node, even if that was silent. A small one now leaves whenever some other node answers.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One zone was silent, and the others stalled for 1.2 s. Requests then waited 4.2 to 4.6 s in four tries of seven, against 1.3 to 1.7 s with no dead zone. The dead replica must be third in line. After an earlier stall, one of 2.2 s cost 11.2 s. On 3,000 nodes, a zone's loss held requests for up to 24 s.

**Causes.**

1. The Rust client marked the node down, but left jobs that had made `MAX_MOVES` there until it closed the stream. That takes six times its limit, which predicts 4.4 s. The rule was meant for requests that are so large that they cause the silence.
2. The limit grows with the stream's last slow round trip, and an idle stream never forgot that.

Each closed stream counts as a further move, and each move doubles the next wait, up to 48 times the limit of a new stream, or 29 s. Such jobs also hold their shard's window, which an outage has narrowed to 64. That would explain the 24 s, and why one generator's requests all ended together. **It stays a guess:** that run's logs were lost, and a second run of the same code waited 4.8 s at the loss. [What that run showed](../../clients/copies-that-feed-a-stall.md) has other causes.

**Fix.** A request of up to 16 KiB leaves a silent node however often it has moved, provided that some other node answers. It goes by the path that marks its copy as in doubt, so R holds as before. If no node answers, the client may itself be on a slow link, where copies would only do harm. Then the request stays, and the client greets one other node after another. An idle stream forgets a slow moment as a busy one does, by 2% in each tick.

The tester's prototype had no such proviso, and waited 2.3, 1.4 and 1.6 s, beside 4.6, 1.9 and 3.2 unchanged. By our reading, a client with round trips of over a second would have gone from node to node of a large fleet, and never have waited long enough for any.

**The attack on paper** asked about many small requests that together fill a slow uplink. Each move narrows the window by the request's weight, so the copies of all moves together are at most one window.

**Tests.** In the dispatcher's [`tests.rs`](../../../crates/client/src/dispatch/tests.rs): `a_small_request_leaves_a_silent_node_however_often_it_has_moved`, which also checks the doubt, and `a_client_that_hears_nobody_sends_no_more_copies_until_a_node_answers_its_greeting`. In [`vigil.rs`](../../../crates/client/src/dispatch/vigil.rs): `an_idle_stream_forgets_a_stall_but_not_its_distance`.

The first script now passes. With each of four zones dead in turn, the longest waits were 1.8, 1.6, 2.0 and 1.9 s, on a saturated machine. With scouts they were 1.5, 1.8, 1.5 and 1.8 s.

**The same mistake elsewhere.** The Python and TypeScript clients have no limit on moves. They had [another](../../clients/bugs/y197-the-next-node-was-on-the-dead-machine.md).

**Cost.** A client that asks seldom, over a link that has become slower than it once was, may send a request twice. A request of over 16 KiB that has moved twice still stays with a dead node, for 1.2 s on a stream that was in use and 3.6 s on a new one.
