"""Lies about attestations. The samples are older than those, so each lie first makes a true one."""

from random import Random

from quorate_audit import wire
from quorate_audit.checks.history import History
from quorate_audit.checks.revocations import Revocations
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call
from quorate_audit.signing import Keyring
from quorate_audit.wire import Json

from . import breaks, done

NONCE = "5a" * 16


def attest(history: History, read: Call, **changes: Json) -> Call:
    """Turns a read into an attestation of the same, by a key that is then a node's."""
    keys = Keyring(Random(1))
    node = keys.new_key()
    history.record.trust.node_keys.append(node)
    fields = ("committee", "genesis", "epoch", "hash", "generation", "generation_id")
    hold = {None: 0, "unfinished": 1, "unknown": 2, "lost": 3}[read.reply.get("revocation")]
    attested = {name: read.reply.get(name) for name in fields} | {"hold": hold} | changes
    read.kind, read.request = "attestation", {"nonce": NONCE, "committees": read.committee}
    fleet = history.record.trust.network
    read.reply = {"fleet": fleet, "nonce": NONCE, "roster_version": 0, "committees": [attested]}
    read.reply["receipt"] = keys.endorse(node, wire.attestation_message(read.reply))
    return read


def attest_truly(history: History) -> None:
    attest(history, done(history, "epoch")[-1])


@breaks(Rule.ATTESTATION)
def attestation_answers_another_nonce(history: History) -> None:
    attest(history, done(history, "epoch")[-1]).request["nonce"] = "00" * 16


@breaks(Rule.ATTESTATION)
def attestation_is_changed_after_signing(history: History) -> None:
    attest(history, done(history, "epoch")[-1]).reply["committees"][0]["hold"] = 1


@breaks(Rule.FRESH_READ)
def old_epoch_is_attested(history: History) -> None:
    first, *_, last = done(history, "epoch")
    attest(history, last, epoch=first.reply["epoch"], hash=first.reply["hash"])


@breaks(Rule.HELD_IN_READ, "thefts")
def attestation_misses_a_hold(history: History) -> None:
    revocations = Revocations(history)

    def is_held(read: Call) -> bool:
        live = history.epoch(read.committee, read.reply["epoch"])
        return bool(live and revocations.must_hold(live, read.sent, read.received))

    attest(history, next(filter(is_held, done(history, "epoch"))), hold=0)
