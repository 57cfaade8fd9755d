"""What was acknowledged stays, what was refused never appears, and outcomes are final."""

from collections import defaultdict

from .. import wire
from ..record import Call
from .claims import ItemClaim
from .history import History, Item, precedes
from .rules import Findings, Rule

Shown = dict[tuple[str, str], Call]
"""By key and choice, the first reply to show that vote as counted."""


def check(history: History, findings: Findings) -> None:
    for claim in history.never_sent:
        findings.expect(Rule.REFUSAL, False, claim.call)
    for item in history.items.values():
        votes = _counted_votes(item)
        _check_causes(findings, item, votes)
        for claim in item.claims:
            if claim.outcome == "interrupted":
                findings.expect(Rule.INTERRUPTED, history.may_be_lost(item, claim.call), claim.call)
            elif not _stale_after_loss(history, item, claim):
                _check_outcome(findings, item, claim)
            if claim.current:
                _check_votes_kept(history, findings, item, claim, votes)
        _check_stays_interrupted(history, findings, item)
    _check_lists(history, findings)


def _counted_votes(item: Item) -> Shown:
    sightings = [
        (vote, (vote.request["voter"], vote.request["choice"]))
        for vote in item.votes
        if vote.done and vote.request["choice"] != "withdraw"
    ]
    sightings += [(c.call, cast) for c in item.claims for cast in (c.votes or {}).items()]
    sightings.sort(key=lambda sighting: sighting[0].received, reverse=True)
    return {cast: call for call, cast in sightings}


def _check_causes(findings: Findings, item: Item, votes: Shown) -> None:
    if all(call.refusal for call in item.submissions):
        for claim in item.claims:
            findings.expect(Rule.REFUSAL, claim.outcome in ("absent", "interrupted"), claim.call)
    for (key, choice), call in votes.items():
        findings.expect(Rule.REFUSAL, item.may_have_voted(key, choice, call), call)
        opposite = votes.get((key, "reject" if choice == "approve" else "approve"))
        findings.expect(Rule.VOTE_KEPT, opposite is None, call, opposite)


def _check_outcome(findings: Findings, item: Item, claim: ItemClaim) -> None:
    if item.acknowledged and claim.current and precedes(item.acknowledged, claim.call):
        latest = item.ended if item.ended and precedes(item.ended, claim.call) else None
        kept = claim.outcome != "absent" and not (latest and claim.outcome == "open")
        findings.expect(Rule.ITEM_KEPT, kept, claim.call, (latest or item.acknowledged).call)
    if item.ended and claim.outcome not in ("open", "absent"):
        same = claim.outcome == item.ended.outcome
        findings.expect(Rule.FINAL, same, claim.call, item.ended.call)


def _check_votes_kept(
    history: History, findings: Findings, item: Item, claim: ItemClaim, votes: Shown
) -> None:
    call = claim.call
    # A vote's own reply must already count it.
    due = {cast: by for cast, by in votes.items() if by.received < call.sent or by is call}
    if claim.votes is not None:
        for (key, choice), by in due.items():
            findings.expect(Rule.VOTE_KEPT, claim.votes.get(key) == choice, call, by)
    elif claim.tally and (judge := history.epoch(item.committee, claim.judge_number)):
        for choice, total in (("approve", "approvals"), ("reject", "rejections")):
            if keys := {key for key, cast in due if cast == choice}:
                kept = claim.tally[total] >= wire.weight(judge, keys)
                findings.expect(Rule.VOTE_KEPT, kept, call, *due.values())


def _stale_after_loss(history: History, item: Item, claim: ItemClaim) -> bool:
    """P3 outlives a shard's loss, so a forgotten proposal that did not win is refused as stale.

    The check of epochs makes sure that it did not win.
    """
    return claim.call.refusal == "stale" and history.may_be_lost(item, claim.call)


def _check_stays_interrupted(history: History, findings: Findings, item: Item) -> None:
    first = next((claim for claim in item.claims if claim.outcome == "interrupted"), None)
    for claim in item.claims:
        if first and claim.current and precedes(first, claim.call):
            by_chain = claim.outcome == "executed" or _stale_after_loss(history, item, claim)
            stays = claim.outcome == "interrupted" or by_chain
            findings.expect(Rule.INTERRUPTED, stays, claim.call, first.call)


def _check_lists(history: History, findings: Findings) -> None:
    pages: defaultdict[str, list[Call]] = defaultdict(list)
    for call in history.record.calls:
        if call.done and call.kind == "history":
            pages[call.committee].append(call)
    for committee, items in history.items_of.items():
        _check_history(history, findings, items, pages[committee])

    # An item must be in each pending list that falls between two sightings of it as open.
    spans: defaultdict[str, list[tuple[Call, Call, str]]] = defaultdict(list)
    for item in history.items.values():
        seen = [c.call for c in item.claims if c.current and c.outcome == "open"]
        if item.acknowledged and seen:
            last = max(seen, key=lambda call: call.sent)
            spans[item.committee].append((item.acknowledged.call, last, item.id))
    for call in history.record.calls:
        if call.done and call.kind == "pending" and not call.reply.get("next"):
            listed = listed_ids(call)
            for first, last, item_id in spans[call.committee]:
                if first.received < call.sent and call.received < last.sent:
                    findings.expect(Rule.LISTED, item_id in listed, call, first, last)


def _check_history(
    history: History, findings: Findings, items: list[Item], pages: list[Call]
) -> None:
    if not pages or pages[-1].reply.get("next"):
        return
    listed = set().union(*map(listed_ids, pages))
    for item in items:
        if item.acknowledged and precedes(item.acknowledged, pages[0]):
            holds = item.id in listed or history.may_be_lost(item, pages[-1])
            findings.expect(Rule.LISTED, holds, pages[-1], item.acknowledged.call)


def listed_ids(page: Call) -> set[str]:
    return {view["id"] for view in page.reply["decisions"] + page.reply["proposals"]}
