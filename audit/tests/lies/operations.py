"""Lies about holds, outages and backups."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Command

from . import breaks, done

SAMPLE = "operations"


@breaks(Rule.NO_PAY_FROZEN, SAMPLE)
def executor_misses_a_freeze(history: History) -> None:
    lives = history.record.executions
    # Only the life after the killed one lies wholly within the freeze.
    killed = next(place for place, life in enumerate(lives) if life.exit_code is None)
    frozen, thawed = lives[killed + 1 : killed + 3]
    frozen.lines += [line | {"live_epoch": line["epoch"]} for line in thawed.lines]


@breaks(Rule.HOLD_KEPT, SAMPLE)
def executor_pays_with_no_release(history: History) -> None:
    for life in history.record.executions:
        life.released = []


@breaks(Rule.HOLD_KEPT, SAMPLE)
def executor_hides_a_retired_key(history: History) -> None:
    lines = (line for life in history.record.executions for line in life.lines)
    next(line for line in lines if line["retired_keys"])["retired_keys"].pop()


@breaks(Rule.HOLD_DUE, SAMPLE)
def executor_holds_with_no_incident(history: History) -> None:
    first = next(life for life in history.record.executions if life.lines)
    first.released = [line["id"] for line in first.lines]


@breaks(Rule.OUTAGE_WAITS, SAMPLE)
def fleet_serves_without_a_node(history: History) -> None:
    outage = history.record.outages[0]
    outage.end = next(call.received for call in done(history, "vote") if call.sent > outage.end) + 1


@breaks(Rule.OUTAGE_NAMED, SAMPLE)
def status_names_a_wiped_node_too(history: History) -> None:
    history.record.outages[0].named.append(9)


@breaks(Rule.BACKUP_AGAIN)
def killed_backup_spoils_the_last(history: History) -> None:
    history.record.commands.append(Command("verify a whole backup", 0, 1, ""))


@breaks(Rule.BACKUP_AGAIN)
def backup_is_replaced_by_less(history: History) -> None:
    history.record.commands.append(Command("replace a backup that holds more", 0, 0, ""))


@breaks(Rule.PROVING)
def proving_stays_open(history: History) -> None:
    history.record.commands.append(Command("prove a chain once proving is closed", 0, 0, ""))
