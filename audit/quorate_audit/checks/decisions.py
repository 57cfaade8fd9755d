"""P4 and P5: which epoch a decision captures, and that it alone judges."""

from .. import proofs, wire
from ..jury import Jury, fits
from ..record import Call
from ..wire import Json
from .claims import ItemClaim
from .history import History, Item
from .rules import Findings, Rule

_SIDES = ("approve", "reject")
_NOT_ABOUT_THE_VOTER = ("decision_ended", "interrupted", "no_such_item", "past_retention")


def check(history: History, findings: Findings) -> None:
    for call in history.record.calls:
        if call.refusal == "wrong_rule" and (
            live := history.epoch(call.committee, call.reply["details"]["epoch"])
        ):
            findings.expect(Rule.RULE_NAMED, not fits(live, call.request["body"].get("rule")), call)
    for item in history.items.values():
        judged = [claim for claim in item.claims if claim.judge_number is not None]
        if not item.is_decision or not judged:
            continue
        first = judged[0]
        judge = history.epoch(item.committee, first.judge_number)
        for claim in judged:
            same = judge and claim.judge_number == first.judge_number
            findings.expect(Rule.ONE_JUDGE, same, claim.call, first.call)
        if judge is None:
            continue
        shown, proof = history.shown_before(item.committee, item.first_sent)
        findings.expect(Rule.FRESH_CAPTURE, judge["number"] >= shown, first.call, proof)
        allowed = proofs.may_open(judge, item.body["opener"]) and not judge["config"]["frozen"]
        findings.expect(Rule.OPENER, allowed, first.call)
        findings.expect(Rule.RULE_NAMED, fits(judge, item.body.get("rule")), first.call)
        for claim in judged:
            findings.expect(Rule.TALLY, _adds_up(history, item, judge, claim), claim.call)
        for vote in item.votes:
            if vote.settled and vote.request["choice"] != "withdraw":
                _check_vote(history, findings, item, judge, vote)
            elif vote.settled and vote.refusal not in _NOT_ABOUT_THE_VOTER:
                may_stop = vote.request["voter"] in history.withdrawers(item)
                ends = vote.done and vote.reply["outcome"] in ("withdrawn", "interrupted")
                findings.expect(Rule.STOP, ends if may_stop else not vote.done, vote)


def _adds_up(history: History, item: Item, judge: Json, claim: ItemClaim) -> bool:
    call, tally = claim.call, claim.tally
    if claim.outcome == "expired" and not history.is_due(item, "deadline_ms", call):
        return False
    if claim.outcome == "withdrawn" and not history.may_be_withdrawn(item, call):
        return False
    jury = Jury(judge, item.body)
    if claim.votes is not None:
        if not {key for key, _ in claim.votes} <= set(jury.voters):
            return False
        approvals, rejections = (jury.count(choice, claim.voters(choice)) for choice in _SIDES)
        supported = jury.outcomes(*map(claim.voters, _SIDES))
    elif tally is not None:
        approvals, rejections = tally["approvals"], tally["rejections"]
        supported = jury.outcomes_of_tally(tally, item.voted("reject", call))
    else:
        return True
    most_approvals, most_rejections = (jury.count(side, item.voted(side, call)) for side in _SIDES)
    counted = {"approvals": approvals, "rejections": rejections, "threshold": jury.threshold}
    return (
        (tally is None or counted.items() <= tally.items())
        and approvals <= most_approvals
        and rejections <= most_rejections
        and claim.outcome in supported
    )


def _check_vote(history: History, findings: Findings, item: Item, judge: Json, vote: Call) -> None:
    voter, choice = vote.request["voter"], vote.request["choice"]
    has_vote = voter in Jury(judge, item.body).voters
    if not has_vote or vote.request["epoch_hash"] != wire.epoch_hash(judge):
        earlier = (history.epoch(item.committee, n) for n in range(judge["number"] - 1, 0, -1))
        was_removed = voter not in wire.weights(judge) and any(
            epoch and voter in wire.weights(epoch) for epoch in earlier
        )
        rule = Rule.REMOVED_REFUSED if was_removed else Rule.NEWCOMER_REFUSED
        findings.expect(rule, not vote.done, vote)
    elif vote.refusal not in _NOT_ABOUT_THE_VOTER:
        live = history.epoch(item.committee, history.shown_before(item.committee, vote.sent)[0])
        is_removed = live and voter not in wire.weights(live)
        opposite = "reject" if choice == "approve" else "approve"
        changed_mind = vote.refusal == "already_voted" and item.may_have_voted(
            voter, opposite, vote
        )
        rule = Rule.REMOVED_COUNTS if is_removed else Rule.MEMBER_COUNTS
        findings.expect(rule, vote.done or changed_mind, vote)
