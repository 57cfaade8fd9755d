"""Judges a record. A check sees only the record, and uses time only to order calls."""

from ..record import Record
from . import decisions, durability, epochs, replies, watches
from .history import History
from .rules import Findings, Rule


def check(record: Record, findings: Findings) -> None:
    history = History(record)
    for module in (epochs, decisions, durability, watches, replies):
        module.check(history, findings)
    for wait in record.waits:
        findings.expect(Rule.SERVICE, wait.happened, wait)
