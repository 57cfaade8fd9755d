"""W: each event once and in order, on whichever node a cursor is used.

All pages of one committee and generation are merged into one stream. Each page must then be
exactly the stretch of that stream between its two cursors, and the stream must hold all that
other replies showed to have happened within it.
"""

from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator

from .. import wire
from ..record import Call, Watch
from ..wire import Json, without_nulls
from .durability import listed_ids
from .history import History, precedes
from .rules import Findings, Rule

Change = tuple[str, object]
"""An item's id and outcome, or `("epoch", number)`."""


def check(history: History, findings: Findings) -> None:
    for pages, stretches in _streams(history):
        changes = _check_order(findings, pages)
        for lists in stretches:
            _check_nothing_missed(history, findings, lists, changes)
    _check_hashes(history, findings)
    for watch in history.record.watches:
        _check_shipped_watch(history, findings, watch)


def _check_hashes(history: History, findings: Findings) -> None:
    def place(call: Call, cursor: Json) -> tuple[int, int, int]:
        shard = wire.shard_of(call.committee, history.record.trust.shards)
        return shard, cursor["generation"], cursor["sequence"]

    first: dict[tuple[int, int, int], Call] = {}
    for call in history.record.calls:
        is_asked = call.kind == "events" and call.settled and call.request.get("hash")
        if is_asked and (given := first.get(place(call, call.request))):
            is_foreign = call.request["hash"] != given.reply["cursor"]["hash"]
            if is_foreign:
                findings.expect(Rule.CURSOR_HASH, call.refusal == "cursor_expired", call, given)
        if call.done and call.kind in ("events", "pending") and call.reply["cursor"].get("hash"):
            cursor = call.reply["cursor"]
            given = first.setdefault(place(call, cursor), call)
            findings.expect(Rule.CURSOR_HASH, cursor == given.reply["cursor"], call, given)


def watched_spans(history: History) -> Iterator[tuple[list[Call], Call, Call]]:
    """Pages of events, and two lists between which they hold all that happened."""
    for pages, stretches in _streams(history):
        for lists in stretches:
            yield pages, lists[0], max(lists, key=lambda call: call.sent)


def _streams(history: History) -> Iterator[tuple[list[Call], list[list[Call]]]]:
    """The pages of each committee and generation, and the lists within each watched stretch."""
    streams: defaultdict[tuple[str, int], list[Call]] = defaultdict(list)
    for call in history.record.calls:
        if call.done and call.kind in ("events", "pending"):
            streams[call.committee, call.reply["cursor"]["generation"]].append(call)
    for calls in streams.values():
        pages = [call for call in calls if call.kind == "events"]
        stretches = (
            [call for call in calls if call.kind == "pending" and start <= _end_of(call) <= end]
            for start, end in _watched_stretches(pages)
        )
        yield pages, list(filter(None, stretches))


def _check_shipped_watch(history: History, findings: Findings, watch: Watch) -> None:
    events = [line for line in watch.events if "change" in line]
    others = [line.get("missing") for line in watch.events if "change" not in line]
    findings.expect(Rule.SHIPPED_WATCH, others == _settlements(history, events), watch)
    printed = Counter(_change_of(event) for event in events if not event.get("alarm"))
    alarms = Counter((_change_of(e), str(e["alarm"])) for e in events if e.get("alarm"))
    once = max(printed.values(), default=0) == 1 and max(alarms.values(), default=1) == 1
    findings.expect(Rule.SHIPPED_WATCH, once, watch)
    for item in history.items_of[watch.committee]:
        ended = item.ended
        if ended and watch.start < item.first_sent and ended.call.received < watch.end:
            seen = (item.id, ended.outcome) in printed
            if ended.outcome == "executed":
                seen = seen and ("epoch", item.body["next"]["number"]) in printed
            findings.expect(Rule.SHIPPED_WATCH, seen, watch, ended.call)


def _settlements(history: History, events: list[Json]) -> list[Json]:
    """All that a watch may call missing: the reports that a recovered epoch can have settled."""
    due = []
    for event in events:
        committee, number = event["committee"], event["epoch"]
        if event["change"] == "epoch_activated" and event.get("recovered"):
            parent, epoch = history.epoch(committee, number - 1), history.epoch(committee, number)
            pardons = (epoch["config"].get("pardon") or {}).get("epoch") == number
            if pardons or set(wire.revoked(epoch)) - set(wire.revoked(parent)):
                due.append({"reports": {"committee": committee, "epoch": number}})
    return due


def _check_order(findings: Findings, pages: list[Call]) -> set[Change]:
    stream: dict[int, tuple[Json, Call]] = {}
    for page in pages:
        for event in _events_then_alarms(page):
            stream.setdefault(event["cursor"]["sequence"], (event, page))
    places = sorted(stream)
    for page in pages:
        start, end = page.request["sequence"], _end_of(page)
        due = [stream[at] for at in places[bisect_right(places, start) : bisect_right(places, end)]]
        holds = (
            start <= end
            and page.request["generation"] == page.reply["cursor"]["generation"]
            and not any(event.get("alarm") for event in page.reply["events"])
            and _events_then_alarms(page) == sorted((e for e, _ in due), key=lambda e: "alarm" in e)
        )
        findings.expect(Rule.EVENT_ORDER, holds, page, *{by for _, by in due if by is not page})

    changes: set[Change] = set()
    ended: set[str] = set()
    newest_epoch = 0
    for event, page in map(stream.__getitem__, places):
        subject, state = change = _change_of(event)
        if "alarm" in event:
            findings.expect(Rule.EVENT_ORDER, state == "open" and subject not in ended, page)
            continue
        if subject == "epoch":
            in_order = event["epoch"] > newest_epoch
            newest_epoch = event["epoch"]
        else:
            in_order = subject not in ended and (state != "open" or event["epoch"] >= newest_epoch)
            if state != "open":
                ended.add(subject)
        findings.expect(Rule.EVENT_ORDER, in_order and change not in changes, page)
        changes.add(change)
    return changes


def _watched_stretches(pages: list[Call]) -> list[tuple[int, int]]:
    stretches: list[tuple[int, int]] = []
    for start, end in sorted((page.request["sequence"], _end_of(page)) for page in pages):
        if stretches and start <= stretches[-1][1]:
            stretches[-1] = (stretches[-1][0], max(end, stretches[-1][1]))
        else:
            stretches.append((start, end))
    return stretches


def _check_nothing_missed(
    history: History, findings: Findings, lists: list[Call], changes: set[Change]
) -> None:
    """Whatever happened between the first and the last list lies between their cursors."""
    first, last = lists[0], max(lists, key=lambda call: call.sent)
    pending_at_first = listed_ids(first)
    for item in history.items_of[first.committee]:
        is_new = item.first_sent > first.received
        if is_new and item.acknowledged and precedes(item.acknowledged, last):
            seen = (item.id, "open") in changes
            findings.expect(Rule.EVENT_MISSED, seen, item.acknowledged.call, first, last)
        if not is_new and item.id not in pending_at_first:
            continue
        ended = history.standing((claim for claim in item.claims if claim.is_ending), first)
        if ended and precedes(ended, last):
            seen = (item.id, ended.outcome) in changes
            if ended.outcome == "executed":
                seen = seen and ("epoch", item.body["next"]["number"]) in changes
            findings.expect(Rule.EVENT_MISSED, seen, ended.call, first, last)


def _events_then_alarms(page: Call) -> list[Json]:
    """A field that is null in JSON is absent over gRPC."""
    return [without_nulls(event) for event in page.reply["events"] + page.reply.get("alarms", [])]


def _end_of(call: Call) -> int:
    return int(call.reply["cursor"]["sequence"])


def _change_of(event: Json) -> Change:
    if event["change"] == "epoch_activated":
        return "epoch", event["epoch"]
    return event["change"]["item"]["id"], event["change"]["item"]["outcome"]
