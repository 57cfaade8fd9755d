"""The ceiling on opens: what a node turns away never appears, and what it takes ends."""

from .history import History, Item
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    for item in history.items.values():
        if any(call.is_not_admitted for call in item.submissions):
            _check_turned_away(findings, item)
        for overload in history.record.overloads if item.is_decision else []:
            is_due = item.body["terms"]["deadline_ms"] / 1000 < overload.end
            if is_due and item.acknowledged and overload.start < item.first_sent:
                findings.expect(Rule.ADMITTED_ENDS, item.ended, item.acknowledged.call)


def _check_turned_away(findings: Findings, item: Item) -> None:
    let_in = (it.sent for it in item.submissions if not (it.is_not_admitted or it.refusal))
    earliest = min(let_in, default=float("inf"))
    for claim in item.claims:
        if claim.call.received < earliest:
            findings.expect(Rule.NOT_ADMITTED, not claim.exists, claim.call, item.submissions[0])
