"""No sample withholds anything, so these pages follow those of a real run, with seed 810901."""

from unittest.mock import Mock

from quorate_audit.checks import feed
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Findings, Rule
from quorate_audit.record import Call, Upset
from quorate_audit.wire import Json


def ending(number: int, id: str, outcome: str = "approved") -> Json:
    return {"number": number, "committee": "audit-1", "id": id, "tally": {"outcome": outcome}}


def page(sent: float, place: int, request: Json, **reply: Json) -> Call:
    reply = {"endings": [], "bookmark": f"{place}.", "newest": place} | reply
    return Call("outcomes", "audit-1", "", request, 0, sent, sent + 0.1, 200, reply)


def broken(from_now: bool = True, **last: Json) -> set[Rule]:
    """A reader at 93 is told of a rollback, and is at the present again. Then it gets `last`."""
    record = Mock(calls=[], upsets=[Upset("loss", [0], 2, 4, struck=3)], trust=Mock(shards=1))
    history = History(record)
    history.items = {"old": Item("old", first_sent=0), "new": Item("new", first_sent=6)}
    record.calls += [
        page(1, 93, {"from_now": from_now}),
        page(5, 71, {}, gap="loss", endings=[ending(71, "given")]),
        page(7, 75, {}, **last),
    ]
    findings = Findings()
    feed.check(history, findings)
    return set(findings.breaches)


def test_an_old_decision_that_is_approved_again_is_withheld_with_a_second_loss() -> None:
    assert broken(gap="loss", withheld=[ending(75, "old")]) == set()
    assert broken(withheld=[ending(75, "old", "expired")]) == set()


def test_nothing_else_excuses_a_second_loss() -> None:
    assert broken(gap="loss") == {Rule.FEED_GAP}
    assert broken(gap="loss", withheld=[ending(75, "old")], other_gap="loss") == {Rule.FEED_GAP}
    assert broken(gap="loss", withheld=[ending(75, "old", "expired")]) == {Rule.FEED_GAP}
    assert broken(gap="loss", withheld=[ending(75, "new")]) == {Rule.FEED_GAP}
    assert broken(from_now=False, gap="loss", withheld=[ending(75, "old")]) == {Rule.FEED_GAP}


def test_no_approval_is_withheld_in_silence() -> None:
    assert broken(withheld=[ending(75, "old")]) == {Rule.FEED_GAP}


def test_a_withheld_approval_lets_no_outcome_come_twice() -> None:
    again = [ending(71, "given")]
    assert broken(gap="loss", withheld=[ending(75, "old")], endings=again) == {Rule.FEED_ONCE}
