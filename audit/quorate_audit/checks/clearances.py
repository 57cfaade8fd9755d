"""S: each approval's clearance is that of an epoch which can have been live when it was given."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import count
from math import inf

from .. import proofs, wire
from ..jury import Jury
from ..record import HELD, Call, Gate
from ..wire import Json
from .history import History, Item
from .revocations import Revocations
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    judge = Clearances(history)
    for call in history.record.calls:
        for item_id, tally, view in tallies(call):
            said, lags = tally.get("clearance"), (call.request or {}).get("may_lag")
            due = tally["outcome"] == "approved" and not lags
            findings.expect(Rule.CLEARANCE_GIVEN, bool(said) == due, call)
            if not said or not (epochs := judge.possible(item_id, call.sent, call.received)):
                continue
            true = [epoch for epoch, clearance in epochs if clearance == said]
            findings.expect(Rule.CLEARANCE_TRUE, true, call)
            if all(clearance != "clear" for _, clearance in epochs):
                findings.expect(_rule_of(call), said != "clear", call)
            wants_proofs = call.kind == "outcomes" and call.request.get("proofs")
            if wants_proofs and said != "clear" and true and all(map(wire.revoked, true)):
                findings.expect(Rule.HELD_PROOF, not view.get("proof"), call)
        proves = call.done and call.kind == "certificate" and call.reply["outcome"] == "approved"
        if proves and (epochs := judge.possible(call.item, call.sent, call.received)):
            marks = {c if c != "clear" and wire.revoked(e) else None for e, c in epochs}
            findings.expect(Rule.HELD_PROOF, call.reply.get("clearance") in marks, call)
    for gate in history.record.gates:
        _check_gate(judge, findings, gate)


def _check_gate(judge: "Clearances", findings: Findings, gate: Gate) -> None:
    """Exit code 6 says that it cannot know, which is no answer."""
    if gate.exit_code != 6 and (epochs := judge.possible(gate.item, gate.start, gate.end)):
        allowed = {0 if clearance == "clear" else HELD for _, clearance in epochs}
        rule = Rule.HELD_BY_PYTHON if gate.client == "python" else Rule.HELD_BY_COMMAND
        findings.expect(rule, gate.exit_code in allowed, gate)


def _rule_of(call: Call) -> Rule:
    if call.kind == "outcomes":
        return Rule.HELD_IN_FEED
    return Rule.HELD_IN_WAIT if (call.request or {}).get("wait_ms") else Rule.HELD_IN_READ


def tallies(call: Call) -> Iterator[tuple[str, Json, Json]]:
    """Each decision in the answer: its id, its tally, and what holds that."""
    reply = call.reply
    if call.refusal == "decision_ended":
        yield call.item, reply["details"]["tally"], reply
    elif call.done and call.kind == "vote" and call.request["subject"] == "decision":
        yield call.item, reply, reply
    elif call.done and call.kind in ("open", "decision"):
        yield call.item, reply["tally"], reply
    elif call.done and call.kind in ("pending", "history", "inbox", "outcomes"):
        for view in reply["endings" if call.kind == "outcomes" else "decisions"]:
            yield view["id"], view["tally"], view


class Clearances:
    def __init__(self, history: History) -> None:
        self._history = history
        self._proposed: defaultdict[tuple[str, int], list[tuple[float, Json]]] = defaultdict(list)
        """By committee and number, each epoch that had a vote, and from when it can be live."""
        self._revocations = Revocations(history)
        self._approvals: dict[str, tuple[Json, set[str], float] | None] = {}
        for item in (
            each for each in history.items.values() if not each.is_decision and each.votes
        ):
            epoch = item.body["next"]
            self._proposed[item.committee, epoch["number"]].append(
                (self._earliest_run(item), epoch)
            )

    def _earliest_run(self, proposal: Item) -> float:
        delay_ms = proofs.delay_ms(self._history.parent(proposal), proposal.body)
        return min(vote.sent for vote in proposal.votes) + delay_ms / 1000

    def possible(self, item_id: str, start: float, end: float) -> list[tuple[Json, str]]:
        """The epochs that can have been live while it was both approved and asked about.

        Each comes with the clearance that it gives. Empty if its approvers are not known.
        """
        history, item = self._history, self._history.items.get(item_id)
        if item and item_id not in self._approvals:
            self._approvals[item_id] = self._approval(item)
        if not item or not (approval := self._approvals[item_id]):
            return []
        captured, approvers, complete = approval
        start = max(start, complete)
        shown, found = history.shown_before(item.committee, start)[0], []
        for live in self._live_by(item.committee, max(shown, captured["number"]), end):
            clearance = _clearance(captured, item.body, approvers, live)
            is_held = clearance == "clear" and self._revocations.may_hold(live, end)
            if is_held:
                found.append((live, "frozen"))
            if not (is_held and self._revocations.must_hold(live, start, end)):
                found.append((live, clearance))
        return found

    def may_keep_proof(self, ending: Json, end: float) -> bool:
        """Whether a node that lags can have known, by then, of a revocation that holds it."""
        epochs = self.possible(ending["id"], -inf, end)
        holding = [live for live, clearance in epochs if clearance != "clear"]
        if not epochs:
            holding = self._live_by(ending["committee"], ending["tally"]["epoch"], end)
        return any(map(wire.revoked, holding))

    def _live_by(self, name: str, oldest: int, end: float) -> list[Json]:
        """The epochs from that number on which can have been live by then."""
        found: list[Json] = []
        for number in count(oldest):
            proposed = self._proposed[name, number]
            due = [epoch for at, epoch in proposed if at < end or number == oldest]
            if known := self._history.epoch(name, number):
                due = [known] if number == oldest or known in due else []
            if not due and number > oldest:
                break
            found += due
        return found

    def _approval(self, item: Item) -> tuple[Json, set[str], float] | None:
        """Its epoch, its approvers, and when the last of them first sent that vote."""
        history = self._history
        listed = [c for c in item.claims if c.outcome == "approved" and c.votes]
        if not listed:
            return None
        # After a rollback other members may have approved it again.
        last = item.claims[-1].call
        if history.may_be_undone(item.ended.call if item.ended else last, last):
            return None
        approvers = listed[0].voters("approve")
        sent = [
            (v.request["voter"], v.sent) for v in item.votes if v.request["choice"] == "approve"
        ]
        complete = max(min((t for by, t in sent if by == key), default=0.0) for key in approvers)
        captured = history.epoch(item.committee, listed[0].judge_number)
        return (captured, approvers, complete) if captured else None


def _clearance(captured: Json, body: Json, approvers: set[str], live: Json) -> str:
    revoked = set(wire.revoked(live))
    if body["opener"] in revoked or not Jury(captured, body).approves(approvers - revoked):
        return "revoked"
    return "frozen" if live["config"]["frozen"] else "clear"
