"""Lies to tell in a true record, each with the rule that it must break."""

from collections.abc import Callable

from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Rule
from quorate_audit.record import LOCKED_PREFIX, Call
from quorate_audit.wire import Json

Lie = Callable[[History], None]
LIES: dict[Lie, tuple[Rule, str]] = {}


def breaks(rule: Rule, sample: str = "crashes") -> Callable[[Lie], Lie]:
    def register(lie: Lie) -> Lie:
        LIES[lie] = rule, sample
        return lie

    return register


def done(history: History, kind: str) -> list[Call]:
    calls = (call for call in history.record.calls if not call.committee.startswith(LOCKED_PREFIX))
    return [call for call in calls if call.done and call.kind == kind]


def ended(history: History, outcome: str) -> Item:
    """The first item to end so. Of the outcomes that both kinds have, a decision's."""
    items = sorted(history.items.values(), key=lambda item: not item.is_decision)
    return next(item for item in items if item.ended and item.ended.outcome == outcome)


def refuse(call: Call, status: int, code: str, **details: Json) -> None:
    call.status, call.reply = status, {"error": "refused", "code": code, "details": details}
