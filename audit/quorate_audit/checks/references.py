"""U: one reference has at most one approval, however often its open is signed and sent."""

from collections import defaultdict
from dataclasses import dataclass, field, replace
from itertools import combinations

from .. import wire
from ..record import REFERENCED_PREFIX, Call, Record
from .history import History
from .replies import check_form
from .rules import Findings, Rule

_FREEING = ("rejected", "withdrawn", "expired")


@dataclass
class _Open:
    """One signed open. All lists are in the order of receipt."""

    id: str
    attempts: list[Call] = field(default_factory=list)
    shown: list[tuple[Call, str]] = field(default_factory=list)
    """Each reply that showed a decision with this id, and its outcome."""

    @property
    def payload(self) -> str:
        return str(self.attempts[0].request["body"]["payload"])

    @property
    def first_sent(self) -> float:
        return min(call.sent for call in self.attempts)

    @property
    def born(self) -> Call:
        return self.shown[0][0]

    def first_as(self, *outcomes: str) -> Call | None:
        return next((call for call, outcome in self.shown if outcome in outcomes), None)

    def holding_after(self, earlier: Call) -> Call | None:
        later = ((call, outcome) for call, outcome in self.shown if call.sent > earlier.received)
        return next((call for call, outcome in later if outcome not in _FREEING), None)


def given_id(call: Call) -> str | None:
    """The decision with which an open or a read of a reference was answered."""
    if call.refusal == "reference_taken":
        return str(call.reply["details"]["id"])
    return call.reply.get("id") if call.done else None


def check(record: Record, findings: Findings) -> None:
    calls = [call for call in record.calls if call.committee.startswith(REFERENCED_PREFIX)]
    opens: dict[str, _Open] = {}
    by_reference: defaultdict[tuple[str, str], dict[str, _Open]] = defaultdict(dict)
    for call in calls:
        check_form(findings, call)
        if call.kind == "open":
            signed = opens.setdefault(call.item, _Open(call.item))
            signed.attempts.append(call)
            by_reference[call.committee, call.request["body"]["reference"]][call.item] = signed
    for call in calls:
        if (about := opens.get(given_id(call) or call.item)) and (shown := _outcome_in(call)):
            about.shown.append((call, shown))
    _mark_stops(opens, calls)
    epoch_reads = [call for call in calls if call.kind == "epoch" and call.done]
    judge = _Judge(History(replace(record, calls=[])), findings, epoch_reads)
    for rivals in by_reference.values():
        for first, second in combinations([each for each in rivals.values() if each.shown], 2):
            judge.check_pair(first, second)
        for signed in rivals.values():
            judge.check_answers(signed, rivals)
    for call in calls:
        if call.kind == "reference" and call.settled:
            judge.check_read(call, by_reference[call.committee, call.request["reference"]])
    _check_holds(judge.history, findings, calls)


def _mark_stops(opens: dict[str, _Open], calls: list[Call]) -> None:
    """A decision that only a stopper can have withdrawn keeps its reference."""
    enders: defaultdict[str, set[str]] = defaultdict(set)
    for call in calls:
        if call.kind == "vote" and call.request["choice"] == "withdraw" and not call.refusal:
            enders[call.item].add(call.request["voter"])
    stoppers = {
        key
        for call in calls
        if call.kind == "found"
        for key in wire.stoppers(wire.epoch_of_link(call.request))
    }
    for item, keys in enders.items():
        signed = opens[item]
        if keys & stoppers and signed.attempts[0].request["body"]["opener"] not in keys:
            signed.shown = [(by, "stopped" if it == "withdrawn" else it) for by, it in signed.shown]


def _check_holds(history: History, findings: Findings, calls: list[Call]) -> None:
    """A loss holds references only until a rotation that was proposed after it."""
    proposed: dict[str, float] = {}
    for call in sorted((each for each in calls if each.kind == "propose"), key=lambda c: c.sent):
        proposed.setdefault(call.item, call.sent)
    executed = [
        call
        for call in calls
        if call.done and call.item in proposed and call.reply["outcome"] == "executed"
    ]

    def may_hold(call: Call) -> bool:
        earlier = (e for e in executed if e.committee == call.committee and e.received < call.sent)
        drilled = max((proposed[each.item] for each in earlier), default=0.0)
        losses = history.upsets(call.committee, "loss", "restore")
        is_lost = any(loss.start < call.received and drilled < loss.end for loss in losses)
        return (call.kind == "open" and is_lost) or history.is_being_restored(call)

    for call in calls:
        if call.settled and call.kind in ("open", "propose"):
            findings.expect(Rule.ON_HOLD, call.refusal != "on_hold" or may_hold(call), call)


def _outcome_in(call: Call) -> str | None:
    if call.refusal == "decision_ended":
        return str(call.reply["details"]["tally"]["outcome"])
    if call.done and call.kind in ("open", "vote", "decision", "reference"):
        return str(call.reply.get("tally", call.reply)["outcome"])
    return None


@dataclass
class _Judge:
    history: History
    findings: Findings
    epoch_reads: list[Call]

    def may_be_lost(self, earlier: Call, later: Call) -> bool:
        """A shard that finds a loss may give up older items too. A fleet or a backup does not."""
        found = any(loss.kind == "loss" for loss in self.history.losses_between(earlier, later))
        gives_up = found and not self.history.record.backups
        return gives_up or self.history.may_be_undone(earlier, later)

    def check_pair(self, first: _Open, second: _Open) -> None:
        one, other = first.first_as("approved"), second.first_as("approved")
        if one or other:
            twice = one and other and not self._any_is_lost([one, other], [one, other])
            self.findings.expect(Rule.ONE_APPROVAL, not twice, one or first.born, other)
        one, other = first.holding_after(second.born), second.holding_after(first.born)
        at_once = one and other and not self._any_is_lost([first.born, second.born], [one, other])
        if not at_once and (one or other):
            # The earlier one holds the reference again, or the later one came too soon.
            holder, later = (first, second) if one else (second, first)
            seen = one or other
            assert seen
            at_once = holder.born.received < later.first_sent and not self._any_is_lost(
                [first.born, second.born], [seen]
            )
        self.findings.expect(Rule.REFERENCE_HELD, not at_once, first.born, second.born, one, other)

    def _any_is_lost(self, earlier: list[Call], later: list[Call]) -> bool:
        return any(self.may_be_lost(a, b) for a in earlier for b in later if a is not b)

    def check_answers(self, signed: _Open, rivals: dict[str, _Open]) -> None:
        answered = [call for call in signed.attempts if call.done or given_id(call)]
        for call in answered:
            holds = self._is_rightly_given(signed, call, rivals.get(given_id(call) or ""))
            self.findings.expect(Rule.REFERENCE_GIVEN, holds, call)
        for call in signed.attempts:
            if call.refusal == "frozen":
                self._check_frozen(signed, call, rivals)
        first = answered[0] if answered else None
        for call in signed.attempts:
            again = first and (call in answered or (call.settled and call.sent > first.received))
            if first and again and not self.may_be_lost(first, call):
                self._check_retry(first, call, rivals.get(given_id(first) or ""))
        if turned_away := next((call for call in answered if given_id(call) != signed.id), None):
            opened = signed.born if signed.shown else None
            holds = not opened or self.may_be_lost(opened, turned_away)
            self.findings.expect(Rule.DUPLICATE, holds, turned_away, opened)

    def _check_frozen(self, signed: _Open, refusal: Call, rivals: dict[str, _Open]) -> None:
        """A freeze stops new decisions, and not the giving of one that holds the reference."""
        holders = [
            each.born
            for each in rivals.values()
            if each.payload == signed.payload
            and (seen := each.holding_after(refusal))
            and each.born.received < refusal.sent
            and not self.may_be_lost(each.born, seen)
        ]
        self.findings.expect(Rule.REFERENCE_GIVEN, not holders, refusal, *holders)

    def _check_retry(self, first: Call, again: Call, met: _Open | None) -> None:
        if met and met.shown and self.may_be_lost(met.born, again):
            return
        self.findings.expect(Rule.REFERENCE_RETRY, given_id(again) == given_id(first), again, first)

    def _may_be_live(self, signed: _Open, call: Call) -> bool:
        """Whether the epoch of the decision that it was given can have been live when it began."""
        return not any(
            read.committee == call.committee
            and read.received < signed.first_sent
            and read.reply["epoch"] > call.reply["tally"]["epoch"]
            for read in self.epoch_reads
        )

    def _is_rightly_given(self, signed: _Open, call: Call, given: _Open | None) -> bool:
        if given is None or given is signed:
            return given is signed and call.done
        freed = given.first_as(*_FREEING)
        # A withdrawal keeps the reference against the same payload, until a rotation.
        is_retry = call.done and given.first_as("withdrawn") and self._may_be_live(signed, call)
        was_free = freed and freed.received < signed.first_sent and not is_retry
        return (given.payload == signed.payload) == call.done and not (
            freed and was_free and not self.may_be_lost(freed, call)
        )

    def check_read(self, read: Call, rivals: dict[str, _Open]) -> None:
        given = rivals.get(given_id(read) or "")
        newer = [
            each.born
            for each in rivals.values()
            if each.shown
            and each.born.received < read.sent
            and not self.may_be_lost(each.born, read)
            and (given is None or given.born.received < each.first_sent)
            and (given is None or not self.may_be_lost(given.born, each.born))
        ]
        holds = not newer and (given is not None or not read.done)
        self.findings.expect(Rule.REFERENCE_READ, holds, read, *newer)
