"""O: each reader of the feed gets every outcome once and in one order, or is told of a gap."""

from collections import defaultdict
from heapq import merge
from math import inf
from operator import itemgetter

from ..readers import is_at_present, place_of
from ..record import Call
from ..wire import Json
from .claims import ItemClaim
from .history import History, Item, precedes
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    _check_one_order(history, findings)
    for pages in by_reader(history, "outcomes"):
        _check_once(findings, pages)
        _check_none_missed(history, findings, pages)
        _check_gaps(history, findings, pages)
        _check_withholding(history, findings, pages)
        _check_told_of_rollbacks(history, findings, pages)


def by_reader(history: History, kind: str) -> list[list[Call]]:
    readers = defaultdict(list)
    for call in history.record.calls:
        if call.done and call.kind == kind:
            readers[call.reader].append(call)
    return list(readers.values())


def _gap_before(page: Call) -> str | None:
    """Why outcomes may be missing before it. A withheld approval's `loss` excuses nothing."""
    gap: str | None = page.reply.get("other_gap" if page.reply.get("withheld") else "gap")
    return gap


def _named(page: Call) -> list[Json]:
    """Its endings, with the withheld ones in their places."""
    lists = page.reply["endings"], page.reply.get("withheld", [])
    return list(merge(*lists, key=itemgetter("number")))


def _check_one_order(history: History, findings: Findings) -> None:
    """Each number has one id, and each id one number."""
    latest: dict[tuple[str, object], tuple[object, Call]] = {}
    for page in history.record.calls:
        for ending in _named(page) if page.done and page.kind == "outcomes" else []:
            pair = ending["number"], ending["id"]
            for one, other in (pair, pair[::-1]):
                if known := latest.get((page.committee, one)):
                    holds = known[0] == other or history.losses_between(known[1], page)
                    findings.expect(Rule.FEED_ORDER, holds, page, known[1])
                latest[page.committee, one] = other, page


def _check_once(findings: Findings, pages: list[Call]) -> None:
    given: set[str] = set()
    place = 0
    for page in pages:
        if _gap_before(page) == "loss":
            given, place = set(), 0
        for ending in _named(page):
            holds = (
                ending["id"] not in given
                and ending["number"] > place
                and ending["committee"] == page.committee
                and ending["tally"]["outcome"] != "open"
            )
            findings.expect(Rule.FEED_ONCE, holds, page)
            given.add(ending["id"])
            place = ending["number"]
        end = place_of(page.reply["bookmark"])
        newest = inf if page.request.get("may_lag") else page.reply["newest"]
        findings.expect(Rule.FEED_ONCE, place <= end <= newest, page)
        place = end


def _check_none_missed(history: History, findings: Findings, pages: list[Call]) -> None:
    """An outcome is due at the first present after it was shown, and again at the last."""
    first = pages[0]
    since = first.received if first.request.get("from_now") else -inf
    ended = [
        (item.ended, item)
        for item in history.items_of[first.committee]
        if item.is_decision and item.ended and item.first_sent > since
    ]
    ended.sort(key=lambda pair: pair[0].call.received)
    presents = [page for page in pages if is_at_present(page)]
    given: set[str] = set()
    gaps: list[Call] = []
    judged = 0
    for page in pages:
        given |= {ending["id"] for ending in page.reply["endings"]}
        given |= _rightly_withheld(history, first, page)
        gaps += [page] if _gap_before(page) else []
        if is_at_present(page):
            judged = 0 if page is presents[-1] else judged
            while judged < len(ended) and precedes(ended[judged][0], page):
                claim, item = ended[judged]
                holds = item.id in given or _may_be_skipped(history, item, first, gaps, page)
                findings.expect(Rule.FEED_MISSED, holds, page, claim.call, first, *gaps)
                judged += 1


def _rightly_withheld(history: History, first: Call, page: Call) -> set[str]:
    """A shard that has lost the place where a reader began only names the older decisions."""
    losses = history.losses_between(first, page) if first.request.get("from_now") else []
    return {
        ending["id"]
        for ending in page.reply.get("withheld", [])
        if (item := history.items.get(ending["id"]))
        and any(item.first_sent < loss.end for loss in losses)
        and (ending["tally"]["outcome"] != "approved" or page.reply.get("gap") == "loss")
    }


def _may_be_skipped(
    history: History, item: Item, first: Call, gaps: list[Call], page: Call
) -> bool:
    told = {_gap_before(gap) for gap in gaps if gap.received > item.first_sent}
    if history.may_be_dropped(item, page if "retention" in told else first):
        return True
    if not _may_be_gone(history, item, page):
        return False
    still_held = any(
        claim.is_ending and precedes(claim, page) and not history.losses_between(claim.call, page)
        for claim in item.claims
    )
    began_after = _may_be_gone(history, item, first)
    return "loss" in told or (not still_held and ("restart" in told or began_after))


def _may_be_gone(history: History, item: Item, page: Call) -> bool:
    undone = item.ended is not None and history.may_be_undone(item.ended.call, page)
    return undone or history.may_be_lost(item, page)


def _check_gaps(history: History, findings: Findings, pages: list[Call]) -> None:
    committee = pages[0].committee
    causes = {
        "restart": history.upsets(committee, "restart", "clocks", "loss", "restore"),
        "loss": history.upsets(committee, "loss", "restore"),
    }
    restarts = history.upsets(committee, "restart")
    present: Call | None = None
    told = -inf
    for page in pages:
        since = present.sent if present else -inf
        if gap := _gap_before(page):
            if gap == "retention":
                orders = history.record.retentions
                true = any(max(since, r.start) + r.seconds <= page.received for r in orders)
            else:
                true = any(since < each.end and each.start < page.received for each in causes[gap])
            findings.expect(Rule.FEED_GAP, true, page, present)
            told = page.received
        if is_at_present(page):
            for restart in restarts:
                if pages[0].received < restart.start and since <= restart.end < page.sent:
                    findings.expect(Rule.FEED_GAP, told > restart.start, page, present)
            present = page


def _check_withholding(history: History, findings: Findings, pages: list[Call]) -> None:
    """An approval that is rightly withheld turns its page's gap into `loss`. Nothing else does."""
    for page in pages:
        if withheld := page.reply.get("withheld"):
            approvals = {each["id"] for each in withheld if each["tally"]["outcome"] == "approved"}
            gap, before = page.reply.get("gap"), _gap_before(page)
            holds = gap == ("loss" if approvals else before) and (
                gap == before or approvals <= _rightly_withheld(history, pages[0], page)
            )
            findings.expect(Rule.FEED_GAP, holds, page, pages[0])


def _check_told_of_rollbacks(history: History, findings: Findings, pages: list[Call]) -> None:
    undone: ItemClaim | None = None
    """The first answer that lacks an outcome which this reader has had since its last `loss`."""
    for page in pages:
        told = _gap_before(page) == "loss"
        if undone and (told or precedes(undone, page)):
            findings.expect(Rule.FEED_UNDONE, told, page, undone.call)
            undone = None
        items = (history.items.get(ending["id"]) for ending in page.reply["endings"])
        lacking = [
            claim
            for item in filter(None, items)
            for claim in item.claims
            if claim.call.sent > page.received
            and claim.current
            and claim.outcome in ("open", "forgotten")
        ]
        undone = min(filter(None, [undone, *lacking]), key=_received, default=None)


def _received(claim: ItemClaim) -> float:
    return claim.call.received
