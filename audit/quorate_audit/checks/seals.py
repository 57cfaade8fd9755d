"""Seals: only a routine rotation lets decisions open under the epoch before, and not for long.

A decision that is dated after the epoch which replaced its own has met a seal. So the count of this
rule's checks says how many did.
"""

from .. import wire
from ..record import Call
from ..wire import Json
from .history import History
from .rules import Findings, Rule

LONGEST_SEAL_MS = 10_000


def check(history: History, findings: Findings) -> None:
    rotations = dated_rotations(history)
    for item in history.items.values():
        proofs = (claim.call for claim in item.claims if claim.call.kind == "certificate")
        proof = next((call for call in proofs if call.done), None)
        if not proof or history.upsets(item.committee, "clocks"):
            continue
        if found := rotations.get(wire.epoch_hash(proof.reply["epoch"])):
            rotation, chain = found
            if (late_ms := proof.reply["opened_ms"] - rotation["activated_ms"]) > 0:
                holds = late_ms <= LONGEST_SEAL_MS and is_routine(proof.reply["epoch"], rotation)
                findings.expect(Rule.SEAL, holds, proof, chain)


def dated_rotations(history: History) -> dict[str, tuple[Json, Call]]:
    """By the hash of the epoch that each replaced, with the reply that held it."""
    return {
        wire.epoch_of_link(link)["parent"]: (link["rotation"], call)
        for call in history.record.calls
        if call.done and call.kind == "chain"
        for link in call.reply["links"]
        if link.get("rotation", {}).get("activated_ms")
    }


def is_routine(parent: Json, rotation: Json) -> bool:
    epoch = rotation["proposal"]["body"]["next"]
    return not (
        rotation.get("wait")
        or parent["config"]["frozen"]
        or epoch["config"]["frozen"]
        or wire.revoked(parent) != wire.revoked(epoch)
        or parent["config"].get("pardon") != epoch["config"].get("pardon")
    )
