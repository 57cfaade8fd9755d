"""Judges a record. A check sees only the record, and uses time only to order calls."""

from dataclasses import replace

from ..record import LOCKED_PREFIX, Call, Record
from . import decisions, durability, epochs, finality, inboxes, locks, refusals, replies, watches
from .history import History
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    locks.check(record, findings)
    unlocked = [call for call in record.calls if not call.committee.startswith(LOCKED_PREFIX)]
    record = replace(record, calls=unlocked)
    history = History(record)
    finality.check(history, findings)
    if any(upset.forked for upset in record.upsets):
        history = History(_until_forks(record))
    for module in (epochs, decisions, durability, refusals, watches, inboxes, replies):
        module.check(history, findings)
    for wait in record.waits:
        findings.expect(Rule.SERVICE, wait.happened, wait)
    findings.close_record(record.faults)


def _until_forks(record: Record) -> Record:
    """The record, less what a committee said after the point to which the fleet was put back."""
    forks = {name: upset.kept_until for upset in record.upsets for name in upset.forked}
    forks[""] = min(forks.values())  # Lists of committees show them too.
    calls: list[Call] = []
    for call in record.calls:
        fork = forks.get(call.committee, float("inf"))
        if call.sent < fork:
            calls.append(call if call.received < fork else replace(call, status=0, reply=None))
    return replace(record, calls=calls)
