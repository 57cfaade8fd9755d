"""The samples are from before generations had ids, so those are checked against the vectors."""

import json
from pathlib import Path

from quorate_audit import proofs, wire

VECTORS = json.loads((Path(__file__).parents[2] / "vectors" / "generations.json").read_text())


def test_a_birth_gives_its_generations_id() -> None:
    for each in VECTORS["births"]:
        assert wire.generation_id(each["birth"]) == each["id"]


def test_an_items_id_covers_its_generations() -> None:
    assert wire.decision_id(VECTORS["open"]["signed"]["body"]) == VECTORS["open"]["id"]
    assert wire.proposal_id(VECTORS["proposal"]["signed"]["body"]) == VECTORS["proposal"]["id"]


def test_a_chain_that_lacks_a_birth_is_caught() -> None:
    chain = VECTORS["chains"][0]["chain"]
    assert proofs.births_are_whole(chain)
    assert not proofs.births_are_whole(chain | {"births": chain["births"][:-1]})
