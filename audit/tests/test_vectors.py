"""The check's own verifier agrees with the published vectors of reports and of rules."""

import json
from pathlib import Path

import pytest

from quorate_audit import proofs, signing, wire
from quorate_audit.record import Trust
from quorate_audit.wire import Json

VECTORS, RULES = (
    json.loads((Path(__file__).parents[2] / "vectors" / name).read_text())
    for name in ("reports.json", "rules.json")
)
ENVELOPES = json.loads((Path(__file__).parents[2] / "vectors" / "envelopes.json").read_text())


def test_epochs_have_their_hashes() -> None:
    for case in VECTORS["epochs"] + RULES["epochs"]:
        assert wire.epoch_hash(case["epoch"]) == case["hash"]


@pytest.mark.parametrize("case", VECTORS["cases"] + RULES["chains"], ids=lambda case: case["what"])
def test_a_chain_gets_its_verdict(case: Json) -> None:
    trust, links = Trust(VECTORS["trust"]["network"], [], 1), case["chain"]["links"]
    parents = [None, *map(wire.epoch_of_link, links)]
    verdicts = [proofs.link_is_valid(link, parents[at], trust) for at, link in enumerate(links)]
    assert verdicts == [True] * (len(links) - 1) + [case["valid"]]


@pytest.mark.parametrize("case", RULES["cases"], ids=lambda case: case["what"])
def test_a_certificate_under_a_rule_gets_its_verdict(case: Json) -> None:
    trust = Trust(RULES["trust"]["network"], RULES["trust"]["nodes"], 1)
    verdict = proofs.certificate_is_valid(case["certificate"], RULES["captured"], trust)
    assert verdict == case["valid"]


@pytest.mark.parametrize("case", ENVELOPES["signatures"], ids=lambda case: case["what"])
def test_an_envelope_gets_its_verdict(case: Json) -> None:
    message = bytes.fromhex(case["message"])
    assert signing.is_valid(case["key"], case["signature"], message) == case["valid"]


def test_proofs_with_envelopes_get_their_verdicts() -> None:
    trust = Trust(ENVELOPES["trust"]["network"], ENVELOPES["trust"]["nodes"], 1)
    genesis, rotation = ENVELOPES["chains"][0]["chain"]["links"]
    assert proofs.link_is_valid(genesis, None, trust)
    assert proofs.link_is_valid(rotation, ENVELOPES["captured"], trust)
    for case in ENVELOPES["certificates"]:
        verdict = proofs.certificate_is_valid(case["certificate"], ENVELOPES["captured"], trust)
        assert verdict == case["valid"], case["what"]
