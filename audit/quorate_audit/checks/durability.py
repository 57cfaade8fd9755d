"""D: what was acknowledged stays, until the retention has passed."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from ..jury import Jury
from ..record import Call
from ..wire import without_nulls
from .claims import ItemClaim
from .history import History, Item, precedes
from .rules import Findings, Rule

Sightings = dict[tuple[str, str], list[Call]]
"""By key and choice, the replies that showed that vote as counted, in order."""
GAP_SLACK_MS = 1000
"""A shard's time trails the clocks a little."""


def check(history: History, findings: Findings) -> None:
    for item in history.items.values():
        votes = counted_votes(item)
        for (key, choice), calls in votes.items():
            for other in votes.get((key, "reject"), []) if choice == "approve" else []:
                undone = history.may_be_undone(calls[0], other) or history.may_be_undone(
                    votes[key, "reject"][0], calls[0]
                )
                findings.expect(Rule.VOTE_KEPT, undone, other, calls[0])
        _check_certificates(history, findings, item)
        for claim in item.claims:
            if claim.outcome == "dropped":
                _check_dropped(history, findings, item, claim.call)
            elif claim.outcome != "forgotten":
                _check_outcome(history, findings, item, claim)
            if claim.current and not _is_overtaken(item, claim):
                _check_votes_kept(history, findings, item, claim, votes)
    _check_lists(history, findings)


def _check_certificates(history: History, findings: Findings, item: Item) -> None:
    def content(call: Call) -> list[object]:
        fields = ("open", "opened_ms", "outcome", "approvals", "rejections", "withdrawal")
        return [without_nulls(call.reply.get(field)) for field in fields]

    proofs = [
        claim for claim in item.claims if claim.call.kind == "certificate" and claim.is_ending
    ]
    for earlier, later in pairwise(claim.call for claim in proofs):
        if not (history.may_be_undone(earlier, later) or history.may_be_undone(later, earlier)):
            findings.expect(Rule.SHELVED, content(earlier) == content(later), later, earlier)


def _is_overtaken(item: Item, claim: ItemClaim) -> bool:
    """A stream also gets the news that was on its way as it began. Its last view must be whole."""
    if claim.call.kind != "notices":
        return False
    views = [each for each in item.claims if each.call.reader == claim.call.reader]
    return claim is not views[-1]


def counted_votes(item: Item) -> Sightings:
    sightings = [
        (vote, (vote.request["voter"], vote.request["choice"]))
        for vote in item.votes
        if vote.done and vote.request["choice"] != "withdraw"
    ]
    sightings += [(c.call, cast) for c in item.claims for cast in c.votes or ()]
    votes: Sightings = {}
    for call, cast in sorted(sightings, key=lambda sighting: sighting[0].received):
        votes.setdefault(cast, []).append(call)
    return votes


def _check_dropped(history: History, findings: Findings, item: Item, call: Call) -> None:
    # Once its time has run ahead, a shard cannot tell the age of an id that it never had.
    ageless = not item.acknowledged and history.clocks_were_wrong(item.committee, 0, call.received)
    findings.expect(Rule.RETENTION, ageless or history.may_be_dropped(item, call), call)


def _check_outcome(history: History, findings: Findings, item: Item, claim: ItemClaim) -> None:
    call, acknowledged = claim.call, item.acknowledged
    ended = history.standing((each for each in item.claims if each.is_ending), call)
    if claim.outcome == "absent":
        if acknowledged and precedes(acknowledged, call):
            # Past a loss this is for F to judge.
            lost = history.may_be_lost(item, call) or history.is_stale_by_chain(item, call)
            findings.expect(Rule.ITEM_KEPT, lost, call, acknowledged.call)
    elif claim.current and ended and precedes(ended, call):
        findings.expect(Rule.ITEM_KEPT, claim.is_ending, call, ended.call)
    if ended and claim.is_ending and not history.may_be_undone(call, ended.call):
        findings.expect(Rule.FINAL, claim.outcome == ended.outcome, call, ended.call)


def _check_votes_kept(
    history: History, findings: Findings, item: Item, claim: ItemClaim, votes: Sightings
) -> None:
    call, due = claim.call, {}
    for cast, calls in votes.items():
        by = next((each for each in calls if not history.may_be_undone(each, call)), None)
        # A vote's own reply must already count it. A stream's batch may hold an earlier view too.
        if by and (by.received < call.sent or (by is call and call.kind != "notices")):
            due[cast] = by
    if claim.votes is not None:
        for cast, by in due.items():
            findings.expect(Rule.VOTE_KEPT, cast in claim.votes, call, by)
    elif claim.tally and (judge := history.epoch(item.committee, claim.judge_number)):
        for choice, total in (("approve", "approvals"), ("reject", "rejections")):
            if keys := {key for key, cast in due if cast == choice}:
                kept = claim.tally[total] >= Jury(judge, item.body).count(choice, keys)
                findings.expect(Rule.VOTE_KEPT, kept, call, *due.values())


def _check_lists(history: History, findings: Findings) -> None:
    pages: defaultdict[str, list[Call]] = defaultdict(list)
    for call in history.record.calls:
        if call.done and call.kind == "history":
            pages[call.committee].append(call)
    for committee, items in history.items_of.items():
        _check_history(history, findings, items, pages[committee])

    for call in history.record.calls:
        if call.done and call.kind == "pending":
            for item in open_throughout(history, call):
                findings.expect(Rule.LISTED, item.id in listed_ids(call), call, item.claims[0].call)


def open_throughout(history: History, page: Call) -> Iterator[Item]:
    """The items that a list of one page must hold: they were seen open before it and after it."""
    if not page.reply.get("next"):
        for first, last, item in history.open_spans[page.committee]:
            between = first.received < page.sent and page.received < last.sent
            if between and not history.losses_between(first, last):
                yield item


def _check_history(
    history: History, findings: Findings, items: list[Item], pages: list[Call]
) -> None:
    if not pages or pages[-1].reply.get("next"):
        return
    listed = set().union(*map(listed_ids, pages))
    for item in items:
        if item.acknowledged and precedes(item.acknowledged, pages[0]):
            holds = item.id in listed or _is_in_a_gap(history, item, item.acknowledged.call, pages)
            findings.expect(Rule.LISTED, holds, pages[-1], item.acknowledged.call)


def _is_in_a_gap(history: History, item: Item, acknowledged: Call, pages: list[Call]) -> bool:
    """Whether the history owns up to lacking the item, for a cause that is true of it."""
    causes = {"loss", "restart"} if history.may_be_lost(item, pages[-1]) else set()
    if history.may_be_dropped(item, pages[-1]):
        causes.add("retention")
    untimed = history.clocks_were_wrong(item.committee, item.first_sent, acknowledged.received)
    earliest, latest = item.first_sent * 1000 - GAP_SLACK_MS, acknowledged.received * 1000
    return any(
        gap["cause"] in causes
        and (untimed or (gap["from_ms"] <= latest and earliest <= gap["until_ms"]))
        for page in pages
        for gap in page.reply["gaps"]
    )


def listed_ids(page: Call) -> set[str]:
    return {view["id"] for view in page.reply["decisions"] + page.reply["proposals"]}
