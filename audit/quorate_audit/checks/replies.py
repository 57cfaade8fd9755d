"""Checks of one reply at a time: its form, and the proofs that it carries."""

from .. import proofs, wire
from ..record import Call
from .history import History
from .rules import Findings, Rule

# From docs/api.md, less the refusals that no request of the load deserves, such as `bad_signature`.
_CODES = {
    403: "not_an_opener not_a_voter",
    404: "no_such_committee no_such_item",
    409: "stale proposal_ended decision_ended already_voted wrong_epoch frozen wrong_generation "
    "too_late",
    410: "interrupted cursor_expired",
    503: "busy no_leader waiting_for_witnesses waiting_for_replicas disk_full timed_out "
    "disconnected",
}


def check(history: History, findings: Findings) -> None:
    trust = history.record.trust
    for call in history.record.calls:
        if call.status:
            findings.expect(Rule.REPLY_FORM, call.done or _is_documented_failure(call), call)
        if call.done and call.kind == "chain":
            for link in call.reply["links"]:
                parent = history.epoch(call.committee, wire.epoch_of_link(link)["number"] - 1)
                findings.expect(Rule.CHAIN_PROOF, proofs.link_is_valid(link, parent, trust), call)
            valid = call.reply["links"] and proofs.chain_receipt_is_valid(call.reply, trust)
            findings.expect(Rule.CHAIN_PROOF, valid, call)
        if call.done and call.kind == "certificate":
            captured = history.epoch(call.committee, call.reply["epoch"]["number"])
            valid = (
                captured
                and wire.decision_id(call.reply["open"]["body"]) == call.item
                and proofs.certificate_is_valid(call.reply, captured, trust)
            )
            findings.expect(Rule.CERTIFICATE, valid, call)


def _is_documented_failure(call: Call) -> bool:
    return (
        isinstance(call.reply, dict)
        and call.reply.get("code") in _CODES.get(call.status, "").split()
        and call.reply.get("error") == ("unknown" if call.status == 503 else "refused")
    )
