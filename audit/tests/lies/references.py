"""Lies about opens with references."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import REFERENCED_PREFIX, Call, Upset

from . import breaks, done, refuse

SAMPLE = "operations"


def duplicates(history: History, *outcomes: str) -> list[Call]:
    """Opens that were given another decision, which had one of these outcomes."""
    opens = (call for call in done(history, "open") if call.reply.get("id"))
    given = (call for call in opens if call.reply["id"] != call.item)
    return [call for call in given if call.reply["tally"]["outcome"] in outcomes]


def repeated(history: History) -> Call:
    """The last copy of a duplicate of an approved decision."""
    calls = duplicates(history, "approved")
    return next(
        c for c in calls[::-1] if any(e.item == c.item and e.received < c.sent for e in calls)
    )


def replaced(history: History) -> tuple[Call, Call]:
    """The last reads of a rejected decision, and of the approved one that took its reference."""
    reads = {c.item: c for c in done(history, "decision") if c.reply.get("reference")}.values()
    return next(
        (first, second)
        for first in reads
        for second in reads
        if (first.reply["tally"]["outcome"], second.reply["tally"]["outcome"])
        == ("rejected", "approved")
        and first.reply["reference"] == second.reply["reference"]
        and first.reply["opened_ms"] + 200 < second.reply["opened_ms"]
    )


@breaks(Rule.ONE_APPROVAL, SAMPLE)
def reference_is_approved_twice(history: History) -> None:
    replaced(history)[0].reply["tally"]["outcome"] = "approved"


@breaks(Rule.REFERENCE_HELD, SAMPLE)
def interrupted_decision_frees_its_reference(history: History) -> None:
    replaced(history)[0].reply["tally"]["outcome"] = "interrupted"


@breaks(Rule.REFERENCE_GIVEN, SAMPLE)
def another_payload_is_given_the_approval(history: History) -> None:
    taken = next(call for call in history.record.calls if call.refusal == "reference_taken")
    taken.status = 200
    taken.reply = duplicates(history, "approved")[0].reply | taken.reply["details"]


@breaks(Rule.REFERENCE_GIVEN, SAMPLE)
def same_payload_is_refused(history: History) -> None:
    call = duplicates(history, "approved")[0]
    refuse(call, 409, "reference_taken", id=call.reply["id"])


@breaks(Rule.REFERENCE_GIVEN, SAMPLE)
def freeze_hides_an_approval(history: History) -> None:
    refuse(duplicates(history, "approved")[0], 409, "frozen", epoch=2)


@breaks(Rule.REFERENCE_RETRY, SAMPLE)
def power_cut_forgets_a_reference(history: History) -> None:
    refuse(repeated(history), 410, "interrupted")


@breaks(Rule.REFERENCE_RETRY, SAMPLE)
def duplicate_is_forgotten_once_its_reference_is_free(history: History) -> None:
    freed = {
        call.item
        for call in done(history, "decision")
        if call.reply["tally"]["outcome"] == "rejected"
    }
    first = next(call for call in duplicates(history, "open") if call.reply["id"] in freed)
    copies = [
        call for call in history.record.calls if (call.kind, call.item) == ("open", first.item)
    ]
    refuse(copies[-1], 409, "too_late", now_ms=0)


@breaks(Rule.DUPLICATE, SAMPLE)
def duplicate_opens_later(history: History) -> None:
    call = repeated(history)
    call.reply["id"] = call.item


@breaks(Rule.REFERENCE_READ, SAMPLE)
def reference_is_denied(history: History) -> None:
    refuse(done(history, "reference")[-1], 404, "no_such_item")


@breaks(Rule.REFERENCE_READ, SAMPLE)
def reference_reads_an_earlier_decision(history: History) -> None:
    first, second = replaced(history)
    reads = [call for call in done(history, "reference") if call.reply["id"] == second.item]
    reads[-1].reply = first.reply


def hold_an_open_after_a_loss(history: History, nth: int) -> None:
    """Claims a loss just before the first open with a reference. To hold that one is no lie."""
    opens = [call for call in done(history, "open") if call.committee.startswith(REFERENCED_PREFIX)]
    shards, at = list(range(history.record.trust.shards)), opens[0].sent
    history.record.upsets.append(Upset("loss", shards, at, at, struck=at))
    refuse(opens[nth], 409, "on_hold")


@breaks(Rule.ON_HOLD, SAMPLE)
def reference_is_held_after_a_drill(history: History) -> None:
    hold_an_open_after_a_loss(history, -1)


@breaks(Rule.ON_HOLD, SAMPLE)
def reference_is_held_though_nothing_was_lost(history: History) -> None:
    refuse(repeated(history), 409, "on_hold")
