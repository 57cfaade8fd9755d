# Z82: a request stays with a dead replica

> Open. A request that has moved twice stays with its third node, even if that is silent.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One zone was silent, and the others stalled for 1.2 s. Requests then waited 4.2 to 4.6 s in four tries of seven, against 1.3 to 1.7 s with no dead zone. The dead replica must be third in line. After an earlier stall, one of 2.2 s cost 11.2 s. On 3,000 nodes, a zone's loss held requests for up to 24 s. That it had this cause is a guess, and the tester failed to reproduce such a held window.

**Cause.** By reading, the Rust client marks the node down, but leaves jobs that have made `MAX_MOVES` there until it closes the stream. That takes six times its limit, which predicts 4.4 s. The limit grows with the link's last slow round trip, which an idle link keeps.

**Cures.** A prototype let small requests leave a silent node. They waited 2.3, 1.4 and 1.6 s, beside 4.6, 1.9 and 3.2 unchanged. It uses the existing path that marks a copy as in doubt, which R needs. It has not met the other tests.

**Test.** `a_small_request_leaves_a_silent_node_however_often_it_has_moved` in [`tests.rs`](../../../crates/client/src/dispatch/tests.rs). It is expected to fail.
