"""Judges a record. A check sees only the record, and uses time only to order calls."""

from dataclasses import replace

from ..record import (
    FOUNDED_PREFIX,
    HELD_PREFIX,
    LOCKED_PREFIX,
    NAME_PREFIX,
    REFERENCED_PREFIX,
    REPORTED_PREFIX,
    WRITES,
    Call,
    Record,
)
from . import (
    access,
    alarms,
    attestations,
    backups,
    clearances,
    crowding,
    decisions,
    durability,
    epochs,
    feed,
    finality,
    fleet,
    foundings,
    holds,
    inboxes,
    locks,
    operations,
    overloads,
    programs,
    recorded_holds,
    references,
    refusals,
    replies,
    reports,
    seals,
    streams,
    watches,
)
from .history import History
from .rules import Findings, Rule

_JUDGED_APART = (LOCKED_PREFIX, REFERENCED_PREFIX, REPORTED_PREFIX, HELD_PREFIX, FOUNDED_PREFIX)


def check(record: Record, findings: Findings) -> None:
    locks.check(record, findings)
    references.check(record, findings)
    reports.check(record, findings)
    operations.check(record, findings)
    fleet.check(record, findings)
    foundings.check(record, findings)
    recorded_holds.check(record, findings)
    access.check(record, findings)
    crowding.check(record, findings)
    record = replace(record, calls=list(filter(_is_of_the_load, record.calls)))
    history = History(record)
    for module in (finality, feed, programs, holds, backups):
        module.check(history, findings)
    if any(upset.forked for upset in record.upsets):
        history = History(_until_forks(record))
    for module in (epochs, decisions, durability, refusals, watches, inboxes, streams, replies):
        module.check(history, findings)
    alarms.check(history, findings)
    clearances.check(history, findings)
    attestations.check(history, findings)
    overloads.check(history, findings)
    seals.check(history, findings)
    for wait in record.waits:
        findings.expect(Rule.SERVICE, wait.happened, wait)
    findings.close_record(record.faults)


def _is_of_the_load(call: Call) -> bool:
    """A write that its credential does not allow counts as never sent, so any effect shows."""
    if call.credential:
        let_in = call.refusal not in ("forbidden", "limit_reached")
        return let_in and call.kind in WRITES and call.committee.startswith(NAME_PREFIX)
    return not call.committee.startswith(_JUDGED_APART)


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
