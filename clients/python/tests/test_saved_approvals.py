"""The offline verifier passes no approval that its chain holds."""

import pytest
from test_holds import approve

from quorate import Certificate, Held, from_json, to_json, verify_certificate, verify_chain


@pytest.mark.parametrize("clearance", ["frozen", "revoked"])
def test_a_held_approval_verifies_only_as_a_record(
    client, committee, rotate, alice, bob, clearance
):
    saved = from_json(to_json(approve(committee, b"pay", alice, bob).wait(30)), Certificate)
    rotate(**({"frozen": True} if clearance == "frozen" else {"revoke": [bob.public_key]}))
    chain = verify_chain(committee.chain(), client.trust, genesis=committee.genesis)
    with pytest.raises(Held) as held:
        verify_certificate(saved, chain, client.trust)
    assert held.value.clearance == clearance
    verify_certificate(saved, chain, client.trust, allow_held=True)
