"""Lies about rotations that were sealed."""

from quorate_audit import wire
from quorate_audit.checks import seals
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Rule
from quorate_audit.wire import Json

from . import breaks, done

SAMPLE = "seals"


def under_a_seal(history: History) -> tuple[Item, Json]:
    """A decision that opened under one, and the rotation that was sealed."""
    rotations = seals.dated_rotations(history)
    return next(
        (history.items[proof.item], found[0])
        for proof in done(history, "certificate")
        if (found := rotations.get(wire.epoch_hash(proof.reply["epoch"])))
        and proof.reply["opened_ms"] > found[0]["activated_ms"]
    )


@breaks(Rule.SEAL, SAMPLE)
def seal_lasts_too_long(history: History) -> None:
    under_a_seal(history)[1]["activated_ms"] -= seals.LONGEST_SEAL_MS


@breaks(Rule.SEAL, SAMPLE)
def rotation_that_waited_is_sealed(history: History) -> None:
    under_a_seal(history)[1]["wait"] = {"approved_ms": 0, "vetoes": []}


@breaks(Rule.FRESH_CAPTURE, SAMPLE)
def witness_shows_an_epoch_that_is_only_sealed(history: History) -> None:
    item, rotation = under_a_seal(history)
    read = [call for call in done(history, "epoch") if call.received < item.first_sent][-1]
    read.reply |= wire.read_of_epoch(rotation["proposal"]["body"]["next"])


@breaks(Rule.PROPOSAL_FATE, SAMPLE)
def failover_drops_a_seal(history: History) -> None:
    winner = history.items[wire.proposal_id(under_a_seal(history)[1]["proposal"]["body"])]
    winner.submissions[-1].reply["outcome"] = "interrupted"
