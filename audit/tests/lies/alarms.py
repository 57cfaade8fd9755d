"""Lies about alarms."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule

from . import breaks, done

SAMPLE = "operations"


def silence(history: History, cause: str) -> None:
    for page in done(history, "events"):
        page.reply["alarms"] = [e for e in page.reply["alarms"] if e["alarm"]["cause"] != cause]


@breaks(Rule.ALARM_HEARD, SAMPLE)
def waits_start_in_silence(history: History) -> None:
    silence(history, "waiting")


@breaks(Rule.ALARM_HEARD, SAMPLE)
def recoveries_are_proposed_in_silence(history: History) -> None:
    silence(history, "recovery")


@breaks(Rule.ALARM_HEARD, SAMPLE)
def vetoes_are_cast_in_silence(history: History) -> None:
    silence(history, "veto")


@breaks(Rule.ALARM_HEARD, SAMPLE)
def lists_hide_alarms(history: History) -> None:
    for page in done(history, "alarms"):
        page.reply["proposals"] = []


@breaks(Rule.ALARM_TRUE, SAMPLE)
def wait_starts_twice(history: History) -> None:
    for page in done(history, "events"):
        for event in page.reply["alarms"]:
            event["alarm"]["cause"] = "waiting"


@breaks(Rule.ALARM_STREAMED, SAMPLE)
def streams_tell_no_wait(history: History) -> None:
    for batch in done(history, "notices"):
        notices = batch.reply["notices"]
        locks = [each.get("proposal", {}).get("lock") or {} for each in notices]
        batch.reply["notices"] = [
            n for n, lock in zip(notices, locks, strict=True) if not lock.get("approved_ms")
        ]
