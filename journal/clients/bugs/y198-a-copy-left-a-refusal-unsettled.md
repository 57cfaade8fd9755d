# Y198: a needless copy left a refusal unsettled for the open's whole life

**Found by** a model that read the reports of a run of 3,000 nodes.

**How it showed.** At the calm peak, 17 of 1.7 million opens ended as `too_late`, and the longest wait was 11 s.

**Cause.** An open whose opener has just been removed waits at the gate with its refusal. After 700 ms the forwarding node sent it again, and a client may do so after 200. With a copy in flight, R forbids reporting `not_an_opener`. Handovers have the same effect, and we do not know the shares.

**Fix.** Neither sends a copy to a leader that is only slow. [The design](../copies-that-feed-a-stall.md) has the figures and the cost. A copy that a change of leader really leaves in doubt still waits.

**Test.** `a_request_that_waits_at_its_leader_is_not_sent_again_and_its_refusal_stands` in the simulator's [`forwarding.rs`](../../../crates/sim/tests/scripts/forwarding.rs).
