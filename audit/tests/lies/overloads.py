"""Lies about the ceiling on opens."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule

from . import breaks, done

SAMPLE = "overloads"


@breaks(Rule.NOT_ADMITTED, SAMPLE)
def open_that_was_turned_away_appears(history: History) -> None:
    turned_away = {
        item.id
        for item in history.items.values()
        if all(c.is_not_admitted for c in item.submissions)
    }
    read = next(
        it for it in history.record.calls if it.kind == "decision" and it.item in turned_away
    )
    read.status, read.reply = 200, done(history, "decision")[-1].reply | {"id": read.item}


@breaks(Rule.ADMITTED_ENDS, SAMPLE)
def open_that_was_taken_never_ends(history: History) -> None:
    [overload] = history.record.overloads
    item = next(
        item
        for item in history.items.values()
        if item.is_decision
        and item.acknowledged
        and item.acknowledged.outcome == "open"
        and overload.start < item.first_sent
        and item.body["terms"]["deadline_ms"] / 1000 < overload.end
    )
    for claim in item.claims:
        if claim.is_ending:
            claim.call.status, claim.call.reply = 0, None
