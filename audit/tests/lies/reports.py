"""Lies about reports, freezes and thaws. Each changes one answer."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import REPORTED_PREFIX, Call

from . import breaks, done, refuse

SAMPLE = "reports"


def read_in_epoch(history: History, number: int) -> Call:
    return next(c for c in done(history, "reports") if c.reply["epoch"]["number"] == number)


def execute_a_thaw_that_was(history: History, refusal: str) -> None:
    calls = history.record.calls
    call = next(each for each in calls if each.kind == "enact" and each.refusal == refusal)
    call.status, call.reply = 200, {"outcome": "executed"}


def chain(history: History) -> Call:
    return next(c for c in done(history, "chain") if c.committee.startswith(REPORTED_PREFIX))


@breaks(Rule.REPORT_KEPT, SAMPLE)
def report_is_lost(history: History) -> None:
    read_in_epoch(history, 1).reply["keys"].pop()


@breaks(Rule.STOP_DUE, SAMPLE)
def one_report_freezes(history: History) -> None:
    read_in_epoch(history, 1).reply["epoch"]["config"]["frozen"] = True


@breaks(Rule.STOP_DUE, SAMPLE)
def enough_reports_do_not_freeze(history: History) -> None:
    read_in_epoch(history, 2).reply["epoch"]["config"]["frozen"] = False


@breaks(Rule.THAW_BARRED, SAMPLE)
def thaw_passes_a_report(history: History) -> None:
    execute_a_thaw_that_was(history, "reported")


@breaks(Rule.THAW_BARRED, SAMPLE)
def settled_report_bars_a_thaw(history: History) -> None:
    refuse(done(history, "enact")[0], 409, "reported", keys=[])


@breaks(Rule.ENACTED_WHOLE, SAMPLE)
def thaw_passes_without_a_quorum(history: History) -> None:
    execute_a_thaw_that_was(history, "invalid")


@breaks(Rule.ENACTED_WHOLE, SAMPLE)
def enacted_thaw_is_not_in_the_chain(history: History) -> None:
    chain(history).reply["links"].pop()


@breaks(Rule.STOP_PROOF, SAMPLE)
def freeze_lacks_a_report(history: History) -> None:
    chain(history).reply["links"][1]["stop"]["reports"].pop()
