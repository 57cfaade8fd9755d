"""Each recovery, start of a wait and veto raises one alarm, which watches and lists show."""

from collections import Counter, defaultdict
from math import inf

from .. import wire
from ..record import Call
from ..wire import Json
from .history import History, Item
from .rules import Findings, Rule
from .streams import unbroken
from .watches import watched_spans


def check(history: History, findings: Findings) -> None:
    for pages, first, last in watched_spans(history):
        alarms = {
            event["cursor"]["sequence"]: (event["change"]["item"]["id"], event["alarm"]["cause"])
            for page in pages
            for event in page.reply.get("alarms", [])
        }
        heard: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for item_id, cause in alarms.values():
            heard[item_id][cause] += 1
        for item in history.items_of[first.committee]:
            if item.id in heard:
                true = heard[item.id] <= _possible(history, item)
                findings.expect(Rule.ALARM_TRUE, true, item.submissions[0], first)
            if item.first_sent > first.received and (due := _known(history, item, last.sent)):
                findings.expect(
                    Rule.ALARM_HEARD, due <= heard[item.id], item.submissions[0], first, last
                )
    for call in history.record.calls:
        if call.done and call.kind == "alarms":
            _check_list(history, findings, call)
    for batches in unbroken(history):
        _check_stream(history, findings, batches)
    for watch in history.record.late_watches:
        findings.expect(Rule.ALARM_STANDS, set(watch.heard) == set(watch.due), watch)


def _check_stream(history: History, findings: Findings, batches: list[Call]) -> None:
    """Of proposals that came after it caught up, it tells every alarm before any later decision."""
    notices = [(batch, notice) for batch in batches for notice in batch.reply["notices"]]
    caught_up = next((batch.received for batch, each in notices if "caught_up" in each), inf)
    decisions = (history.items.get(each.get("decision", {}).get("id")) for _, each in notices)
    passed = max((item.first_sent for item in decisions if item), default=0.0)
    views = [each["proposal"] for _, each in notices if "proposal" in each]
    keys = set(batches[0].request["keys"])
    for item in history.items_of[batches[0].committee]:
        if caught_up < item.first_sent < passed and (due := _known(history, item, passed)):
            concerned = keys.intersection(wire.holders(history.parent(item)))
            if concerned and not history.losses_between(item.submissions[0], batches[-1]):
                told = [view for view in views if view["id"] == item.id]
                heard = Counter(
                    recovery=len(told),
                    waiting=sum(map(_waits, told)),
                    veto=len(
                        {v["key"] for view in told for v in view["votes"] if v["choice"] == "veto"}
                    ),
                )
                findings.expect(
                    Rule.ALARM_STREAMED, due <= heard, item.submissions[0], batches[0], batches[-1]
                )


def _waits(view: Json) -> bool:
    return bool((view.get("lock") or {}).get("approved_ms"))


def _check_list(history: History, findings: Findings, call: Call) -> None:
    listed = {view["id"] for view in call.reply["proposals"]}
    for item_id in listed:
        item = history.items.get(item_id)
        findings.expect(Rule.ALARM_TRUE, item and _possible(history, item), call)
    for opened, seen, item in history.open_spans[call.committee]:
        was_open = opened.received < call.sent and call.received < seen.sent
        if (
            was_open
            and not history.losses_between(opened, seen)
            and _known(history, item, call.sent)
        ):
            findings.expect(Rule.ALARM_HEARD, item.id in listed, call, opened, seen)


def _is_recovery(history: History, item: Item) -> bool:
    return item.body["proposer"] in wire.guardians(history.parent(item))


def _known(history: History, item: Item, moment: float) -> Counter[str]:
    """The alarms whose causes some reply had shown by then."""
    if not history.has_to_wait(item):
        return Counter()
    claims = [claim for claim in item.claims if claim.exists and claim.call.received < moment]
    views = [c.call.reply for c in claims if c.call.done and c.call.item == item.id]
    waited = any(map(_waits, views))
    return +Counter(
        recovery=int(bool(claims) and _is_recovery(history, item)),
        waiting=int(waited or any(claim.outcome == "executed" for claim in claims)),
        veto=max((len(claim.voters("veto")) for claim in claims), default=0),
    )


def _possible(history: History, item: Item) -> Counter[str]:
    if not history.has_to_wait(item):
        return Counter()
    sent = {
        (vote.request["voter"], vote.request["choice"]) for vote in item.votes if not vote.refusal
    }
    choices = Counter(choice for _, choice in sent)
    recovery = int(_is_recovery(history, item))
    return +Counter(recovery=recovery, waiting=min(1, choices["approve"]), veto=choices["veto"])
