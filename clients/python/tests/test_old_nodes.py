"""Nodes of an earlier release, as they are met during an upgrade."""

UNKNOWN_FIELD = {
    "error": "refused",
    "code": "invalid",
    "message": "unknown field `links`",
    "details": {"reason": "unknown field `links`"},
}


def test_a_wait_reads_the_roster_from_a_node_that_knows_no_pages(
    proxy, proxied, committee, alice, bob
):
    asked = []

    def old(path, answer):
        asked.append(path)
        return UNKNOWN_FIELD if path.startswith("/v1/roster?") else answer

    decision = committee.open(b"pay", alice)
    decision.approve(alice)
    decision.approve(bob)
    proxy.alter = old
    assert proxied.decision(decision.id).wait(30).outcome == "approved"
    assert "/v1/roster" in asked
