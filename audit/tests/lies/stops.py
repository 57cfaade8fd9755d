"""Lies about stoppers and policies."""

from copy import deepcopy

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import NAME_PREFIX, REFERENCED_PREFIX, Call

from . import breaks, done, refuse

SAMPLE = "stops"


def withdrawals(history: History, prefix: str) -> list[Call]:
    """Of decisions, by others than their openers."""
    return [
        vote
        for item in history.items.values()
        if item.is_decision and item.committee.startswith(prefix)
        for vote in item.votes
        if vote.request["choice"] == "withdraw" and vote.request["voter"] != item.body["opener"]
    ]


def a_stop(history: History, prefix: str = NAME_PREFIX) -> Call:
    return next(vote for vote in withdrawals(history, prefix) if vote.done)


@breaks(Rule.STOP, SAMPLE)
def stopper_is_refused(history: History) -> None:
    refuse(a_stop(history), 403, "not_the_author")


@breaks(Rule.STOP, SAMPLE)
def member_who_is_no_stopper_stops(history: History) -> None:
    vote = next(it for it in withdrawals(history, NAME_PREFIX) if it.refusal == "not_the_author")
    tally = history.items[vote.item].acknowledged.tally
    vote.status, vote.reply = 200, tally | {"outcome": "withdrawn"}


@breaks(Rule.FINAL, SAMPLE)
def stopped_decision_is_approved(history: History) -> None:
    again = history.items[a_stop(history).item].submissions[-1]
    again.reply["tally"]["outcome"] = "approved"


@breaks(Rule.REFERENCE_HELD, SAMPLE)
def retry_opens_a_stopped_payment_again(history: History) -> None:
    stops = {it.item: it for it in withdrawals(history, REFERENCED_PREFIX) if it.done}
    retry = next(
        call
        for call in done(history, "open")
        if (stop := stops.get(call.reply.get("id")))
        and stop.item != call.item
        and stop.received < call.sent
    )
    calls = history.record.calls
    calls[:] = [call for call in calls if call.item != retry.item or call is retry]
    retry.reply = deepcopy(retry.reply) | {"id": retry.item}
    retry.reply["tally"]["outcome"] = "open"


@breaks(Rule.WHOLE_EPOCH, SAMPLE)
def epoch_shows_the_policy_of_another(history: History) -> None:
    reads = [call for call in done(history, "epoch") if call.reply.get("policy")]
    reads[-1].reply["policy"] = reads[0].reply["policy"]


@breaks(Rule.PROPOSAL_END, SAMPLE)
def change_of_policy_is_barred_for_nothing(history: History) -> None:
    [*_, read] = (call for call in done(history, "propose") if call.reply["outcome"] == "rejected")
    read.reply["outcome"] = "barred"
