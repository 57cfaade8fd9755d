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
    history.items = {id: Item(id, first_sent=at) for id, at in dict(given=0, old=0, new=6).items()}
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


def test_a_withheld_approval_must_be_new_to_its_reader() -> None:
    for old in (ending(75, "given"), ending(71, "old"), ending(76, "old")):
        assert Rule.FEED_ONCE in broken(gap="loss", withheld=[old])
    assert Rule.FEED_ONCE in broken(gap="loss", withheld=[ending(74, "old"), ending(75, "old")])
    among = [ending(72, "new"), ending(75, "newer")]
    assert broken(gap="loss", withheld=[ending(73, "old")], endings=among) == set()
