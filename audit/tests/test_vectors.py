"""The check's own verifier agrees with the published vectors."""

import json
from pathlib import Path

import pytest

from quorate_audit import proofs, signing, wire
from quorate_audit.record import Trust
from quorate_audit.wire import Json

VECTORS, RULES, FOUNDINGS, PAYMENTS = (
    json.loads((Path(__file__).parents[2] / "vectors" / name).read_text())
    for name in ("reports.json", "rules.json", "foundings.json", "payments.json")
)
ENVELOPES = json.loads((Path(__file__).parents[2] / "vectors" / "envelopes.json").read_text())
PAGES = json.loads((Path(__file__).parents[2] / "vectors" / "pages.json").read_text())
SIGNED = json.loads((Path(__file__).parents[2] / "vectors" / "signed-reads.json").read_text())


@pytest.mark.parametrize("case", SIGNED["attestations"], ids=lambda case: case["what"])
def test_an_attestation_gets_its_verdict(case: Json) -> None:
    present = [key for key in SIGNED["trust"]["nodes"] if key not in SIGNED["retired"]]
    trust, attestation = Trust(SIGNED["trust"]["network"], present, 1), case["attestation"]
    assert wire.attestation_message(attestation).hex() == case["message"]
    assert proofs.attestation_is_valid(attestation, SIGNED["nonce"], trust) == case["valid"]


@pytest.mark.parametrize("case", PAGES["pages"], ids=lambda case: case["what"])
def test_a_page_of_the_feed_gets_its_verdict(case: Json) -> None:
    present = [key for key in PAGES["trust"]["nodes"] if key not in PAGES["retired"]]
    trust, query = Trust(PAGES["trust"]["network"], present, 1), PAGES["query"]
    if case["valid"]:
        assert wire.page_message(case["page"], query, trust.network).hex() == case["message"]
    assert proofs.page_is_valid(case["page"], query, trust) == case["valid"]


def test_listings_have_their_messages() -> None:
    for case in SIGNED["exports"]:
        messages = [wire.listing_message(it, SIGNED["trust"]["network"]) for it in case["listings"]]
        assert [each.hex() for each in messages] == case["messages"]


def test_epochs_have_their_hashes() -> None:
    for case in VECTORS["epochs"] + RULES["epochs"] + PAYMENTS["epochs"]:
        assert wire.epoch_hash(case["epoch"]) == case["hash"]


def test_a_stamp_names_its_generation_and_is_no_revoked_key() -> None:
    for case in FOUNDINGS["epochs"]:
        assert wire.epoch_hash(case["epoch"]) == case["hash"]
        assert wire.listed(case["epoch"]) == [wire.stamp(case["generation_id"])]
        assert not wire.revoked(case["epoch"])


@pytest.mark.parametrize(
    "case",
    VECTORS["cases"] + RULES["chains"] + FOUNDINGS["chains"] + PAYMENTS["chains"],
    ids=lambda case: case["what"],
)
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


@pytest.mark.parametrize("case", PAYMENTS["cases"], ids=lambda case: case["what"])
def test_a_stop_or_a_reasoned_rejection_gets_its_verdict(case: Json) -> None:
    trust = Trust(PAYMENTS["trust"]["network"], PAYMENTS["trust"]["nodes"], 1)
    verdict = proofs.certificate_is_valid(case["certificate"], PAYMENTS["captured"], trust)
    assert verdict == case["valid"]


@pytest.mark.parametrize(
    "case", ENVELOPES["signatures"] + PAYMENTS["signatures"], ids=lambda case: case["what"]
)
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
