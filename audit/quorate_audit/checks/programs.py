"""The shipped executor, signer and audit export agree with what the check itself saw."""

from collections import defaultdict
from math import inf

from .. import proofs, wire
from ..record import HELD, Execution, Export, Upset
from .history import History, Item
from .rules import Findings, Rule

INCOMPLETE = 6
"""The exit code at a gap."""
_OUTCOMES = {"approve": "approved", "reject": "rejected", "abstain": "open"}


def check(history: History, findings: Findings) -> None:
    by_state = defaultdict(list)
    for life in history.record.executions:
        by_state[life.state].append(life)
    for lives in by_state.values():
        _check_lines(history, findings, lives)
        losses = [each for each in history.record.upsets if each.kind == "loss"]
        if losses := [each for each in losses if each.start < lives[0].start]:
            _check_stopped(history, findings, lives, losses[-1])
        else:
            _check_complete(history, findings, lives)
    for verdict in history.record.verdicts:
        findings.expect(Rule.SIGNER, verdict.outcome == _OUTCOMES[verdict.policy], verdict)
    for export in history.record.exports:
        _check_export(history, findings, export)


def _is_approved(item: Item) -> bool:
    return any(claim.outcome == "approved" for claim in item.claims)


def _has_met_a_revocation(history: History, item: Item) -> bool:
    """Without a revoked key in a later epoch, there was nothing to hold it for."""
    captured = (item.acknowledged and item.acknowledged.judge_number) or 0
    chain = history.chains[item.committee]
    later = (history.epoch(item.committee, number) for number in chain if number > captured)
    return any(epoch and wire.revoked(epoch) for epoch in later)


def _check_lines(history: History, findings: Findings, lives: list[Execution]) -> None:
    """Each life goes forward in the feed's order, and repeats only what a kill excuses."""
    numbers = {
        ending["id"]: ending["number"]
        for page in history.record.calls
        if page.done and page.kind == "outcomes"
        for ending in page.reply["endings"]
    }
    done: set[str] = set()
    may_repeat: set[str] = set()
    released = {id for life in lives for id in life.released}
    for life in lives:
        places: dict[str, int] = {}
        for line in life.lines:
            item, number = history.items.get(line["id"]), numbers.get(line["id"], 0)
            holds = (
                item is not None
                and _is_approved(item)
                and (line["committee"], line["payload"]) == (item.committee, item.body["payload"])
                and (places.get(item.committee, 0) < number or item.id in released)
                and (item.id not in released or _has_met_a_revocation(history, item))
                and (item.id not in done or item.id in may_repeat)
            )
            findings.expect(Rule.EXECUTOR, holds, life)
            if line["id"] not in released:
                places[line["committee"]] = number
        ids = [line["id"] for line in life.lines]
        done.update(ids)
        may_repeat.difference_update(ids)
        if life.exit_code is None:
            last_of_each = {line["committee"]: line["id"] for line in life.lines}
            may_repeat.update(ids if life.long_lived else last_of_each.values())


def _check_complete(history: History, findings: Findings, lives: list[Execution]) -> None:
    for life in lives:
        findings.expect(Rule.EXECUTOR_GAP, life.exit_code in (None, 0, HELD), life)
    done = {line["id"] for life in lives for line in life.lines}
    for item in history.items.values():
        if item.ended and item.ended.call.received < lives[-1].start and _is_approved(item):
            findings.expect(Rule.EXECUTOR, item.id in done, lives[-1], item.ended.call)


def _check_stopped(
    history: History, findings: Findings, lives: list[Execution], loss: Upset
) -> None:
    """Its state is from before `loss`."""
    for life in lives:
        items = filter(None, (history.items.get(line["id"]) for line in life.lines))
        overtaking = [
            item
            for item in items
            if item.first_sent > loss.struck and loss in history.upsets(item.committee, "loss")
        ]
        findings.expect(Rule.EXECUTOR_GAP, life.exit_code == INCOMPLETE and not overtaking, life)


def _check_export(history: History, findings: Findings, export: Export) -> None:
    certificates = (line for line in export.lines if "open" in line)
    outcomes = {wire.decision_id(each["open"]["body"]): each["outcome"] for each in certificates}
    listings = [line["listing"] for line in export.lines if "listing" in line]
    valid = (each for each in listings if proofs.listing_is_valid(each, history.record.trust))
    # The samples are older than the lists. In a run, `quorate verify` has demanded one.
    listed = {row["id"] for each in valid for row in each["decisions"]} if listings else outcomes
    for item in history.items_of[export.committee]:
        born, ended = item.acknowledged, item.ended
        if item.is_decision and born and born.call.received < export.start:
            allowed = {ended.outcome} if ended else set()
            if (ended.call.received if ended else inf) > export.start:
                allowed.add("open")
            is_there = outcomes.get(item.id) in allowed and item.id in listed
            findings.expect(Rule.EXPORT, is_there, born.call)
