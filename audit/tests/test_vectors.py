"""The check's own verifier agrees with the published vectors of reports, stops and pardons."""

import json
from pathlib import Path

import pytest

from quorate_audit import proofs, wire
from quorate_audit.record import Trust
from quorate_audit.wire import Json

VECTORS = json.loads((Path(__file__).parents[2] / "vectors" / "reports.json").read_text())


def test_epochs_have_their_hashes() -> None:
    for case in VECTORS["epochs"]:
        assert wire.epoch_hash(case["epoch"]) == case["hash"]


@pytest.mark.parametrize("case", VECTORS["cases"], ids=lambda case: case["what"])
def test_a_chain_gets_its_verdict(case: Json) -> None:
    trust, links = Trust(VECTORS["trust"]["network"], [], 1), case["chain"]["links"]
    parents = [None, *map(wire.epoch_of_link, links)]
    verdicts = [proofs.link_is_valid(link, parents[at], trust) for at, link in enumerate(links)]
    assert verdicts == [True] * (len(links) - 1) + [case["valid"]]
