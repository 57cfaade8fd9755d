"""Checks of one reply at a time: its form, and the proofs that it carries."""

from .. import proofs, wire
from ..codes import CODES
from ..record import Call
from ..wire import Json
from .clearances import Clearances
from .history import History, precedes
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
            allowed = call.refusal != "on_hold" or history.is_being_restored(call)
            findings.expect(Rule.ON_HOLD, allowed, call)
        if call.is_not_on_record and (item := history.items.get(call.item)):
            # A vote names no generation's id, so this is all that it hears of a forgotten item.
            is_gone = history.may_be_lost(item, call) or history.may_be_dropped(item, call)
            findings.expect(Rule.ITEM_KEPT, is_gone or not precedes(item.acknowledged, call), call)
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
