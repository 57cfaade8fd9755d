"""Checks of one reply at a time: its form, and the proofs that it carries."""

from .. import proofs, wire
from ..codes import CODES
from ..record import Call
from ..wire import Json
from .clearances import Clearances
from .history import History
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    trust, clearances = history.record.trust, Clearances(history)
    for call in history.record.calls:
        check_form(findings, call)
        if call.settled and (call in history.forged or call.refusal == "bad_signature"):
            findings.expect(Rule.SIGNATURE, call in history.forged and not call.done, call)
        if call.settled and call in history.without_id:
            findings.expect(Rule.NEEDS_ID, not call.done, call)
        elif call.settled and call.kind in ("open", "propose"):
            findings.expect(
                Rule.ON_HOLD, call.refusal != "on_hold" or _may_hold(history, call), call
            )
        if call.done and call.kind == "chain":
            for link in call.reply["links"]:
                parent = history.epoch(call.committee, wire.epoch_of_link(link)["number"] - 1)
                findings.expect(Rule.CHAIN_PROOF, proofs.link_is_valid(link, parent, trust), call)
            valid = call.reply["links"] and proofs.chain_receipt_is_valid(call.reply, trust)
            findings.expect(Rule.CHAIN_PROOF, valid and proofs.births_are_whole(call.reply), call)
        if call.done and call.kind == "certificate":
            captured = history.epoch(call.committee, call.reply["epoch"]["number"])
            valid = (
                captured
                and wire.decision_id(call.reply["open"]["body"]) == call.item
                and proofs.certificate_is_valid(call.reply, captured, trust)
            )
            findings.expect(Rule.CERTIFICATE, valid, call)
        if call.done and call.kind == "outcomes" and call.request.get("proofs"):
            for ending in call.reply["endings"]:
                kept = _is_kept_from_a_lagging_page(clearances, call, ending)
                findings.expect(Rule.FEED_PROOF, kept or _is_proved(history, call, ending), call)


def check_form(findings: Findings, call: Call) -> None:
    if call.status:
        findings.expect(Rule.REPLY_FORM, call.done or _is_documented_failure(call), call)
        shut_out = call.refusal == "unauthenticated"
        if shut_out or call.token is not None:
            findings.expect(Rule.TOKEN, shut_out and call.token is not None, call)


def _may_hold(history: History, call: Call) -> bool:
    """A restore holds everything while it lasts, and a loss holds references from then on."""
    losses = history.upsets(call.committee, "loss", "restore")
    losses = [loss for loss in losses if loss.start < call.received]
    if call.request["body"].get("reference"):
        return bool(losses)
    restores = [backup.restored for backup in history.record.backups]
    return any(loss.start < at < loss.end > call.sent for loss in losses for at in restores)


def _is_kept_from_a_lagging_page(clearances: Clearances, page: Call, ending: Json) -> bool:
    """Such a page does not say which approvals are held, so the record must."""
    is_bare = ending["tally"]["outcome"] == "approved" and not ending.get("proof")
    lags = bool(page.request.get("may_lag"))
    return lags and is_bare and clearances.may_keep_proof(ending, page.received)


def _is_proved(history: History, page: Call, ending: Json) -> bool:
    proof, tally = ending.get("proof"), ending["tally"]
    if not proof and tally.get("clearance") in ("frozen", "revoked"):
        # It is kept from older clients, but only in a committee that has revoked a key.
        chain = history.chains[ending["committee"]]
        epochs = filter(None, (history.epoch(ending["committee"], number) for number in chain))
        if any(map(wire.revoked, epochs)):
            return True
    if not proof:
        item = history.items.get(ending["id"])
        return item is not None and history.may_be_dropped(item, page)
    captured = history.epoch(page.committee, tally["epoch"])
    rest = {"epoch": captured, "outcome": tally["outcome"], "opened_ms": ending["opened_ms"]}
    return bool(
        captured
        and wire.decision_id(proof["open"]["body"]) == ending["id"]
        and proofs.certificate_is_valid(proof | rest, captured, history.record.trust)
    )


def _is_documented_failure(call: Call) -> bool:
    code = CODES.get(call.reply.get("code", "")) if isinstance(call.reply, dict) else None
    if code is None:
        return False
    stale = call.reply["details"].get("outcome") == "stale"
    return (
        call.status == code.http
        and call.grpc_status in (None, "ABORTED" if stale else code.grpc)
        and call.reply["error"] == ("unknown" if call.status == 503 else "refused")
    )
