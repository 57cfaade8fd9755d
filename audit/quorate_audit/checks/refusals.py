"""R: what was refused never takes effect."""

from .. import wire
from ..codes import CODES
from ..record import Call
from .durability import counted_votes
from .history import History, Item
from .rules import Findings, Rule

_POSSIBLE_DECISIONS = {"done": {1}, "refused": {0}, "unknown": {0, 1}}


def check(history: History, findings: Findings) -> None:
    for claim in history.never_sent:
        findings.expect(Rule.REFUSAL, False, claim.call)
    for item in history.items.values():
        _check_submissions(history, findings, item)
        _check_votes(history, findings, item)
        _check_deferrals(history, findings, item)
    for errand in history.record.errands:
        holds = errand.decisions in _POSSIBLE_DECISIONS[errand.said]
        findings.expect(Rule.SHIPPED_CLIENTS, holds, errand)


def _is_final(call: Call) -> bool:
    """`interrupted` is left to F, since it does not say that the request never ran."""
    code = CODES.get(call.refusal or "")
    return code is not None and not code.can_clear and call.refusal != "interrupted"


def _check_submissions(history: History, findings: Findings, item: Item) -> None:
    if all(call.refusal for call in item.submissions):
        for claim in item.claims:
            findings.expect(Rule.REFUSAL, not claim.exists, claim.call)
    shown = item.acknowledged.call if item.acknowledged else None
    for call in item.submissions:
        if _is_final(call) and not (shown and history.is_stale_by_chain(item, call)):
            findings.expect(Rule.REFUSAL_FINAL, not shown, call, shown)
        if call.refusal == "too_late":
            findings.expect(Rule.TIMELY, history.is_due(item, "submit_by_ms", call), call)
        elif call.refusal == "too_far_ahead":
            wrong = history.clocks_were_wrong(item.committee, call.sent, call.received)
            findings.expect(Rule.TIMELY, wrong, call)


def _check_votes(history: History, findings: Findings, item: Item) -> None:
    counted = counted_votes(item)
    for (key, choice), calls in counted.items():
        findings.expect(Rule.REFUSAL, item.may_have_voted(key, choice, calls[0]), calls[0])
    for vote in item.votes:
        if _is_final(vote) and vote.refusal != "wrong_epoch":
            shown = counted.get((vote.request["voter"], vote.request["choice"]), [])
            for call in shown:
                undone = history.may_be_undone(vote, call) or history.may_be_undone(call, vote)
                findings.expect(Rule.REFUSAL_FINAL, undone, vote, call)
            if not shown:
                findings.expect(Rule.REFUSAL_FINAL, True, vote)


def _check_deferrals(history: History, findings: Findings, item: Item) -> None:
    """A deferral is no refusal, but it keeps a vote from counting, so it needs its cause."""
    for vote in item.votes:
        is_due = not vote.is_deferred or (
            item.is_decision
            and vote.request["choice"] == "approve"
            and any(
                each.first_sent < vote.received
                and vote.request["voter"] in wire.revoked(each.body["next"])
                for each in history.items_of[item.committee]
                if not each.is_decision
            )
        )
        findings.expect(Rule.DEFERRAL, is_due, vote)
