"""The executor may hold an approval whose key has left, but only if that key stands accused.

The sample is one committee's part of a real run, with seed 259167. A proposal would have revoked
the key that gave two approvals in epoch 49. Its rival won, and epoch 50 only unseated that key.
"""

from collections.abc import Callable
from pathlib import Path

import pytest

from quorate_audit import wire
from quorate_audit.checks import holds
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Findings, Rule
from quorate_audit.record import Record
from quorate_audit.wire import Json

COMMITTEE = "audit-978"


def breaches(*lies: Callable[[History], None]) -> int:
    history = History(Record.load(Path(__file__).with_name("samples") / "leavers.jsonl.xz"))
    for lie in lies:
        lie(history)
    findings = Findings()
    holds.check(history, findings)
    return len(findings.breaches.get(Rule.HOLD_DUE, []))


def approver(history: History) -> str:
    before, after = (set(wire.holders(history.epoch(COMMITTEE, n))) for n in (49, 50))
    [key] = before - after
    return key


def accusers(history: History) -> list[Item]:
    proposals = (item for item in history.items.values() if not item.is_decision)
    return [item for item in proposals if approver(history) in wire.revoked(item.body["next"])]


def config_of_50(history: History) -> Json:
    return history.epoch(COMMITTEE, 50)["config"]


def only_other_keys_are_accused(history: History) -> None:
    for item in accusers(history):
        others = [*wire.revoked(history.parent(item)), history.record.trust.node_keys[0]]
        item.body["next"]["config"]["revoked"] = others


def accusation_is_refused(history: History) -> None:
    for call in (call for item in accusers(history) for call in item.submissions):
        call.status, call.reply = 409, {"error": "refused", "code": "stale", "details": {}}


def accusation_comes_later(history: History) -> None:
    for call in (call for item in accusers(history) for call in item.submissions):
        call.sent = history.record.executions[0].end + 1


def key_keeps_its_seat(history: History) -> None:
    config_of_50(history)["members"] = history.epoch(COMMITTEE, 49)["config"]["members"]


def key_leaves_later(history: History) -> None:
    for item in (item for item in history.items.values() if not item.is_decision):
        for vote in item.votes:
            vote.sent = history.record.executions[0].end + 1


def key_is_pardoned_as_it_leaves(history: History) -> None:
    config_of_50(history)["pardon"] = {"epoch": 50, "keys": [approver(history)]}
    for item in accusers(history):
        if item.body["next"]["number"] > 50:
            for call in item.submissions:
                call.sent = history.record.executions[0].end + 1


def test_the_true_record_breaks_nothing() -> None:
    assert breaches() == 0


@pytest.mark.parametrize(
    "lie",
    [
        only_other_keys_are_accused,
        accusation_is_refused,
        accusation_comes_later,
        key_keeps_its_seat,
        key_leaves_later,
        key_is_pardoned_as_it_leaves,
    ],
)
def test_a_hold_without_that_cause_is_caught(lie: Callable[[History], None]) -> None:
    assert breaches(lie) == 2
