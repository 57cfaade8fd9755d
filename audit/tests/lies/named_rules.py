"""Lies about decisions that name a rule. Each changes one answer."""

from collections.abc import Iterator

from quorate_audit import wire
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call
from quorate_audit.wire import Json

from . import breaks, refuse

SAMPLE = "rules"


def ruled(history: History) -> Iterator[tuple[Item, Json]]:
    for item in history.items.values():
        if item.body.get("rule") and item.acknowledged:
            yield item, history.epoch(item.committee, item.acknowledged.judge_number)


def counted(history: History, outcome: str) -> Call:
    votes = (vote for item, _ in ruled(history) for vote in item.votes)
    return next(vote for vote in votes if vote.done and vote.reply["outcome"] == outcome)


@breaks(Rule.TALLY, SAMPLE)
def approved_with_a_clause_unmet(history: History) -> None:
    counted(history, "open").reply["outcome"] = "approved"


@breaks(Rule.TALLY, SAMPLE)
def open_with_a_clause_out_of_reach(history: History) -> None:
    counted(history, "rejected").reply["outcome"] = "open"


@breaks(Rule.NEWCOMER_REFUSED, SAMPLE)
def weight_outside_the_rule_counts(history: History) -> None:
    vote = next(
        vote
        for item, judge in ruled(history)
        for vote in item.votes
        if vote.refusal == "not_a_voter"
        and vote.request["voter"] in wire.voters(judge)
        and vote.request["epoch_hash"] == wire.epoch_hash(judge)
    )
    vote.status, vote.reply = 200, counted(history, "open").reply


@breaks(Rule.RULE_NAMED, SAMPLE)
def a_sound_rule_is_refused(history: History) -> None:
    item, judge = next(ruled(history))
    call = next(c for c in history.record.calls if (c.kind, c.item) == ("open", item.id))
    refuse(call, 409, "wrong_rule", epoch=judge["number"], rules=[])
