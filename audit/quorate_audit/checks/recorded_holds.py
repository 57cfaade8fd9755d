"""S: a hold is a record of the fleet, so no loss of a shard drops one or makes one up."""

from .. import proofs
from ..record import Call, Record
from .attestations import CANNOT_TELL
from .replies import check_form
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    holds = {hold.committee: hold for hold in record.holds}
    for call in (each for each in record.calls if each.committee in holds):
        check_form(findings, call)
        if call.done and call.kind == "attestation":
            valid = proofs.attestation_is_valid(call.reply, call.request["nonce"], record.trust)
            findings.expect(Rule.ATTESTATION, valid, call)
        hold, is_held = holds[call.committee], shows_a_hold(call)
        if is_held is None:
            continue
        if hold.reported < call.sent and call.received < hold.pardon_asked:
            findings.expect(Rule.HOLD_RECORDED, is_held, call)
        elif call.received < hold.asked or hold.pardon_reported < call.sent:
            findings.expect(Rule.HOLD_CAUSED, not is_held, call)


def shows_a_hold(call: Call) -> bool | None:
    """`None` if it does not say."""
    if call.done and call.kind == "decision" and call.reply["tally"]["outcome"] == "approved":
        return bool(call.reply["tally"]["clearance"] != "clear")
    if call.done and call.kind == "epoch":
        said = call.reply.get("revocation")
    elif call.done and call.kind == "attestation" and call.reply["committees"]:
        said = call.reply["committees"][0]["hold"]
    else:
        return None
    return None if said in (CANNOT_TELL, "unknown") else bool(said)
