"""The executor pays nothing while frozen, and holds exactly what rests on a revoked key.

It may also hold what rests on a key that has left and is reported.
It is judged by the epoch that it names, and by those that were certainly or possibly live.
"""

from collections import defaultdict
from math import inf

from .. import wire
from ..jury import Jury, deciders
from ..record import Execution
from ..wire import Json
from .history import History, Item
from .revocations import Revocations
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    losses = (each for each in history.record.upsets if each.kind in ("loss", "restore"))
    until = min((loss.start for loss in losses), default=inf)
    excused: defaultdict[str, dict[str, int]] = defaultdict(dict)
    """By state and id, the last epoch that can have been live at its release."""
    revocations = Revocations(history)
    for life in history.record.executions:
        if not 0 < life.end < until:
            continue
        newest = _newest_possible(history, life.end)
        for line in life.lines:
            if approval := _Approval.of(history, line["id"]):
                released = excused[life.state].get(line["id"], 0)
                _check_payment(findings, life, line, approval, newest[line["committee"]], released)
        for held in life.released:
            if approval := _Approval.of(history, held):
                latest = excused[life.state][held] = newest[approval.item.committee]
                due = approval.must_be_held(latest) or approval.may_be_reported(
                    revocations, latest, life.end
                )
                findings.expect(Rule.HOLD_DUE, due, life, approval.item.submissions[0])


def _newest_possible(history: History, moment: float) -> defaultdict[str, int]:
    newest: defaultdict[str, int] = defaultdict(lambda: 1)
    for item in history.items.values():
        if not item.is_decision and any(vote.sent < moment for vote in item.votes):
            newest[item.committee] = max(newest[item.committee], item.body["next"]["number"])
    return newest


def _check_payment(
    findings: Findings,
    life: Execution,
    line: Json,
    approval: "_Approval",
    newest: int,
    excused: int,
) -> None:
    history, item, named = approval.history, approval.item, line["live_epoch"]
    still_open = (claim.call.sent for claim in item.claims if claim.current and not claim.is_ending)
    oldest, shown = history.shown_before(item.committee, max([life.start, *still_open]))
    possible = [n for n in range(oldest, newest + 1) if not approval.is_frozen(n)]
    thawed = possible and named <= newest and not approval.is_frozen(named)
    findings.expect(Rule.NO_PAY_FROZEN, thawed, life, item.submissions[0], shown)
    clean = not approval.must_be_held(named, excused) and not (
        possible and all(approval.must_be_held(n, excused) for n in possible)
    )
    findings.expect(Rule.HOLD_KEPT, clean, life, item.submissions[0], shown)
    if history.epoch(item.committee, named):
        told = set(line["retired_keys"]) == approval.retired(named)
        findings.expect(Rule.HOLD_KEPT, told, life, item.submissions[0])


class _Approval:
    def __init__(self, history: History, item: Item, captured: int, approvers: set[str]) -> None:
        self.history = history
        self.item = item
        self._captured = captured
        self._approvers = approvers

    @staticmethod
    def of(history: History, item_id: str) -> "_Approval | None":
        """`None` unless a reply listed its votes. Another rule asks whether it was approved."""
        item = history.items.get(item_id)
        for claim in item.claims if item else []:
            if item and claim.outcome == "approved" and claim.votes and claim.judge_number:
                return _Approval(history, item, claim.judge_number, claim.voters("approve"))
        return None

    def is_frozen(self, number: int) -> bool:
        epoch = self._epoch(number)
        return bool(epoch and epoch["config"]["frozen"])

    def retired(self, number: int) -> set[str]:
        """The keys that opened or approved it, and could not under that epoch."""
        epoch = self._epoch(number)
        if epoch is None:
            return set()
        openers = {member["key"] for member in epoch["config"]["members"] if member["may_open"]}
        return (self._approvers - deciders(epoch)) | ({self.item.body["opener"]} - openers)

    def must_be_held(self, live: int, excused: int = 0) -> bool:
        """It rests on revoked keys, and the epoch `excused` had yet to revoke one of them."""
        captured, opener = self._epoch(self._captured), self.item.body["opener"]
        stolen = self._revoked(live) & {opener, *self._approvers}
        if captured is None or stolen <= self._revoked(excused):
            return False
        stands = Jury(captured, self.item.body).approves(self._approvers - stolen)
        return opener in stolen or not stands

    def may_be_reported(self, revocations: Revocations, newest: int, end: float) -> bool:
        """Under an epoch up to `newest`, one of its keys had left and can have stood accused."""
        return any(
            self.retired(number) & revocations.accused(epoch, end)
            for number in range(self._captured + 1, newest + 1)
            if (epoch := self._epoch(number))
        )

    def _epoch(self, number: int) -> Json | None:
        return self.history.epoch(self.item.committee, number)

    def _revoked(self, number: int) -> set[str]:
        """By the newest epoch up to this one that anybody has seen."""
        epoch = next(filter(None, map(self._epoch, range(number, 0, -1))), None)
        return set(wire.revoked(epoch)) if epoch else set()
