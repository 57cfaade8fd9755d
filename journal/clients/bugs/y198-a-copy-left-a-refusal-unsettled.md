# Y198: a needless copy left a refusal unsettled for the open's whole life

**Found by** a model that read the reports of a run of 3,000 nodes.

**How it showed.** At the calm peak, 17 of 1.7 million opens ended as `too_late`, and the longest wait was 11 s.

**Cause.** An open whose opener has just been removed waits at the gate with its refusal. After 700 ms the forwarding node sent it again, and a client may do so after 200. With a copy in flight, R forbids reporting `not_an_opener`. Handovers have the same effect, and we do not know the shares.

**Fix.** Neither sends a copy to a leader that is only slow. [The design](../copies-that-feed-a-stall.md) has the figures and the cost. A copy that a change of leader really leaves in doubt still waits.

**Test.** `a_request_that_waits_at_its_leader_is_not_sent_again_and_its_refusal_stands` in the simulator's [`forwarding.rs`](../../../crates/sim/tests/scripts/forwarding.rs).

**What is left.** No client can end that wait alone. It cannot tell a lost copy from one that is still on its way, and a later rotation may let a removed key open again. A revoked key never gets a seat again, so a refusal that said so could be final. For any other, the shard would have to record its refusal of that id. Either changes the guard of R, and neither was tried. `test_a_revoked_opener_is_refused_although_its_first_copy_was_lost` in [`test_open_waits.py`](../../../clients/python/tests/test_open_waits.py) is expected to fail.
