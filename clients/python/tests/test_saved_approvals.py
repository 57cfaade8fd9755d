"""The offline verifier passes no approval that its chain holds."""

import json
from pathlib import Path

import pytest
from test_holds import approve

from quorate import (
    Certificate,
    Chain,
    Held,
    Trust,
    from_json,
    to_json,
    verify_certificate,
    verify_chain,
)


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


def test_nor_does_one_by_a_key_that_left_in_a_freeze():
    """Release 0.9.0 made this chain. It revokes a stranger, freezes, and thaws without Bob."""
    saved = json.loads((Path(__file__).parent / "leaver-0.9.0.json").read_text())
    kinds = {"trust": Trust, "chain": Chain, "loot": Certificate, "rent": Certificate}
    trust, chain, loot, rent = (from_json(json.dumps(saved[it]), kinds[it]) for it in kinds)
    verified = verify_chain(chain, trust, genesis=saved["genesis"])
    verify_certificate(rent, verified, trust)
    with pytest.raises(Held) as held:
        verify_certificate(loot, verified, trust)
    assert held.value.clearance == "revoked"
