"""A key's inbox agrees with its committee's lists and events."""

from collections import defaultdict

from .. import proofs, wire
from ..jury import Jury
from ..record import Call
from ..wire import Json
from .durability import listed_ids, open_throughout
from .history import History, Item
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    streams: defaultdict[tuple[str, int], dict[int, Json]] = defaultdict(dict)
    for call in history.record.calls:
        if call.done and call.kind == "events":
            stream = streams[call.committee, call.reply["cursor"]["generation"]]
            stream |= {event["cursor"]["sequence"]: event for event in _events_of(call)}
    for call in history.record.calls:
        if call.done and call.kind == "inbox":
            _check_list(history, findings, call)
        elif call.done and call.kind == "inbox_events":
            stream = streams[call.committee, call.request["generation"]]
            findings.expect(Rule.INBOX_EVENTS, _events_agree(history, call, stream), call)


def has_a_vote(history: History, item: Item, key: str) -> bool:
    if item.is_decision:
        judge = item.acknowledged and history.epoch(item.committee, item.acknowledged.judge_number)
        return bool(judge and key in Jury(judge, item.body).voters)
    return key in proofs.proposal_voters(history.parent(item), item.body)


def _is_to_veto(history: History, item: Item, key: str, view: Json) -> bool:
    """A rotation is in a voter's inbox once it waits, and a recovery from the start."""
    if not history.has_to_wait(item) or key not in wire.voters(history.parent(item)):
        return False
    is_recovery = item.body["proposer"] in wire.guardians(history.parent(item))
    return is_recovery or bool(view["lock"].get("approved_ms"))


def _awaits_approval(history: History, item: Item, key: str, page: Call) -> bool:
    parent, body, approvers = history.parent(item), item.body, item.voted("approve", page)
    approved = proofs.approves_rotation(parent, body["next"], approvers, body["proposer"])
    return has_a_vote(history, item, key) and not approved


def _check_list(history: History, findings: Findings, page: Call) -> None:
    key, listed = page.request["key"], listed_ids(page)
    for view in page.reply["decisions"] + page.reply["proposals"]:
        item = history.items.get(view["id"])
        outcome = view.get("outcome") or view["tally"]["outcome"]
        cast = {each["choice"] for each in view["votes"] if each["key"] == key}
        can_vote = item and (
            (not cast - {"veto"} and has_a_vote(history, item, key))
            or ("veto" not in cast and _is_to_veto(history, item, key, view))
        )
        findings.expect(Rule.INBOX, outcome == "open" and can_vote, page)
    for item in open_throughout(history, page):
        may_have_voted = key in item.voted("approve", page) | item.voted("reject", page)
        if history.has_to_wait(item):
            is_due = key not in item.voted("veto", page) and any(
                call.received < page.sent and _is_to_veto(history, item, key, call.reply)
                for call in item.submissions + item.votes
                if call.done
            )
            # Once it waits, approvals and rejections no longer count.
            is_due |= not may_have_voted and _awaits_approval(history, item, key, page)
        else:
            is_due = has_a_vote(history, item, key) and not may_have_voted
        if is_due:
            findings.expect(Rule.INBOX, item.id in listed, page, item.claims[0].call)


def _events_agree(history: History, page: Call, stream: dict[int, Json]) -> bool:
    span = range(page.request["sequence"] + 1, page.reply["cursor"]["sequence"] + 1)
    places = [event["cursor"]["sequence"] for event in page.reply["events"]]
    due = {at for at in span if _concerns(history, stream.get(at), page.request["key"])}
    return (
        places == sorted(set(places).intersection(span))
        and due <= set(places)
        and all(stream.get(at, e) == e for at, e in zip(places, _events_of(page), strict=True))
    )


def _events_of(page: Call) -> list[Json]:
    return [wire.without_nulls(event) for event in page.reply["events"]]


def _concerns(history: History, event: Json, key: str) -> bool:
    if event is None or event["change"] == "epoch_activated":
        return False
    item = history.items.get(event["change"]["item"]["id"])
    return item is not None and item.is_decision and has_a_vote(history, item, key)
