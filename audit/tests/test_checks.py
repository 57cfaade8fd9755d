"""The checks can fail: each lie told in a true record breaks the rule that it should."""

from collections.abc import Callable
from copy import deepcopy
from pathlib import Path

import pytest

from quorate_audit import checks, report, wire
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Findings, Rule
from quorate_audit.record import Call, Loss, Record
from quorate_audit.wire import Json

SAMPLE = Path(__file__).with_name("sample.jsonl.gz")
Lie = Callable[[History], None]
LIES: dict[Lie, Rule] = {}


def breaks(rule: Rule) -> Callable[[Lie], Lie]:
    def register(lie: Lie) -> Lie:
        LIES[lie] = rule
        return lie

    return register


def broken_rules(record: Record) -> set[Rule]:
    findings = Findings()
    checks.check(record, findings)
    return {rule for rule in Rule if report.verdict(findings, rule).startswith("BROKEN")}


def done(history: History, kind: str) -> list[Call]:
    return [call for call in history.record.calls if call.done and call.kind == kind]


def ended(history: History, outcome: str) -> Item:
    return next(i for i in history.items.values() if i.ended and i.ended.outcome == outcome)


def last(item: Item, kind: str) -> Call:
    return [claim.call for claim in item.claims if claim.call.kind == kind][-1]


def refuse(call: Call, status: int, code: str, **details: Json) -> None:
    call.status, call.reply = status, {"error": "refused", "code": code, "details": details}


def decision_votes(history: History) -> list[tuple[Call, Json, Json]]:
    """Each settled approval, with its decision's epoch and the latest one shown before it."""
    return [
        (
            vote,
            history.epoch(item.committee, item.acknowledged.judge_number),
            history.epoch(item.committee, history.shown_before(item.committee, vote.sent)[0]),
        )
        for item in history.items.values()
        if item.is_decision and item.acknowledged
        for vote in item.votes
        if vote.settled and vote.request["choice"] == "approve"
    ]


def accept(vote: Call, judge: Json) -> None:
    tally = {"epoch": judge["number"], "threshold": judge["config"]["threshold"]}
    vote.status, vote.reply = 200, tally | {"outcome": "open", "approvals": 0, "rejections": 0}


def busiest_page(history: History) -> Call:
    return max(done(history, "events"), key=lambda call: len(call.reply["events"]))


@breaks(Rule.FRESH_READ)
def old_epoch_is_read(history: History) -> None:
    reads = done(history, "epoch")
    reads[-1].reply = reads[0].reply


@breaks(Rule.FRESH_READ)
def read_lags_by_one_epoch_and_a_microsecond(history: History) -> None:
    reads = done(history, "epoch")
    old = next(call for call in reads if call.reply["epoch"] == 1)
    revealed = min(claim.call.received for claim in history.epoch_claims if claim.number == 2)
    old.sent = revealed + 1e-6


@breaks(Rule.FRESH_READ)
def committee_is_forgotten(history: History) -> None:
    refuse(done(history, "epoch")[-1], 404, "no_such_committee")


@breaks(Rule.FRESH_LIST)
def old_epoch_is_listed(history: History) -> None:
    call = done(history, "epochs")[-1]
    call.reply["epochs"] = [history.epoch(call.reply["epochs"][0]["committee"], 1)]


@breaks(Rule.FRESH_LIST)
def committee_is_not_listed(history: History) -> None:
    done(history, "epochs")[-1].reply = {"epochs": [], "next": None, "unreachable": []}


@breaks(Rule.FRESH_VERDICT)
def loser_is_still_pending(history: History) -> None:
    last(ended(history, "stale"), "propose").reply["outcome"] = "open"


@breaks(Rule.WHOLE_EPOCH)
def new_threshold_comes_with_old_members(history: History) -> None:
    reads = done(history, "epoch")
    reads[-1].reply["members"] = reads[0].reply["members"]


@breaks(Rule.ONE_CHAIN)
def rival_is_read_as_live(history: History) -> None:
    done(history, "epochs")[-1].reply["epochs"] = [ended(history, "stale").body["next"]]


@breaks(Rule.ONE_CHAIN)
def chain_has_a_gap(history: History) -> None:
    del done(history, "chain")[-1].reply["links"][1]


@breaks(Rule.PROPOSAL_FATE)
def both_rivals_execute(history: History) -> None:
    last(ended(history, "stale"), "propose").reply["outcome"] = "executed"


@breaks(Rule.STALE_REFUSED)
def late_proposal_is_accepted(history: History) -> None:
    call = [call for call in history.record.calls if call.refusal == "stale"][-1]
    call.status = 200
    call.reply = {"id": call.item, "proposal": call.request, "outcome": "open", "votes": []}


@breaks(Rule.WINNER_RETRIED)
def retried_winner_is_stale(history: History) -> None:
    refuse(last(ended(history, "executed"), "propose"), 409, "stale", live=99, named=1)


@breaks(Rule.ONE_JUDGE)
def decision_moves_to_the_next_epoch(history: History) -> None:
    last(ended(history, "approved"), "open").reply["tally"]["epoch"] += 1


@breaks(Rule.TALLY)
def another_threshold_judges(history: History) -> None:
    last(ended(history, "approved"), "open").reply["tally"]["threshold"] += 1


@breaks(Rule.TALLY)
def approved_below_the_threshold(history: History) -> None:
    done(history, "open")[0].reply["tally"] |= {"outcome": "approved", "approvals": 0}


@breaks(Rule.TALLY)
def expires_early(history: History) -> None:
    done(history, "open")[0].reply["tally"]["outcome"] = "expired"


@breaks(Rule.REMOVED_COUNTS)
def removed_member_loses_an_old_vote(history: History) -> None:
    vote = next(
        vote
        for vote, _, live in decision_votes(history)
        if vote.done and vote.request["voter"] not in wire.weights(live)
    )
    refuse(vote, 403, "not_a_voter", epoch=1)


@breaks(Rule.MEMBER_COUNTS)
def member_is_refused(history: History) -> None:
    vote = next(v for v, judge, live in decision_votes(history) if v.done and judge == live)
    refuse(vote, 403, "not_a_voter", epoch=1)


@breaks(Rule.NEWCOMER_REFUSED)
def newcomer_votes(history: History) -> None:
    accept(
        *next(
            (vote, judge)
            for vote, judge, live in decision_votes(history)
            if vote.request["voter"] in wire.added(judge, live)
        )
    )


@breaks(Rule.FINAL)
def approval_turns_into_rejection(history: History) -> None:
    last(ended(history, "approved"), "open").reply["tally"]["outcome"] = "rejected"


@breaks(Rule.FRESH_CAPTURE)
def new_decision_captures_an_old_epoch(history: History) -> None:
    for call in ended(history, "approved").submissions:
        call.sent = history.record.calls[-1].received


@breaks(Rule.REMOVED_REFUSED)
def removed_member_votes(history: History) -> None:
    accept(
        *next(
            (vote, judge)
            for vote, judge, _ in decision_votes(history)
            if judge["number"] > 1
            and vote.request["voter"]
            in wire.added(judge, history.epoch(vote.committee, judge["number"] - 1))
        )
    )


@breaks(Rule.OPENER)
def outsider_opens(history: History) -> None:
    ended(history, "approved").body["opener"] = history.record.trust.node_keys[0]


@breaks(Rule.ITEM_KEPT)
def decision_vanishes(history: History) -> None:
    refuse(last(ended(history, "approved"), "certificate"), 404, "no_such_item")


@breaks(Rule.ITEM_KEPT)
def outcome_is_forgotten(history: History) -> None:
    last(ended(history, "approved"), "open").reply["tally"] |= {"outcome": "open", "approvals": 0}


@breaks(Rule.ITEM_KEPT)
def loser_is_forgotten_though_no_disk_was_lost(history: History) -> None:
    refuse(last(ended(history, "stale"), "propose"), 409, "stale", live=99, named=1)


@breaks(Rule.VOTE_KEPT)
def vote_vanishes(history: History) -> None:
    last(ended(history, "approved"), "certificate").reply["approvals"].pop()


@breaks(Rule.LISTED)
def history_has_a_hole(history: History) -> None:
    done(history, "history")[-1].reply["decisions"].pop(0)


@breaks(Rule.LISTED)
def pending_lists_are_empty(history: History) -> None:
    for call in done(history, "pending"):
        call.reply["decisions"] = []


@breaks(Rule.INTERRUPTED)
def interrupted_though_no_disk_was_lost(history: History) -> None:
    refuse(last(ended(history, "approved"), "certificate"), 410, "interrupted")


@breaks(Rule.INTERRUPTED)
def interrupted_decision_comes_back(history: History) -> None:
    history.record.losses.append(Loss(list(range(history.record.trust.shards)), 0, float("inf")))
    refuse(last(ended(history, "approved"), "decision"), 410, "interrupted")


@breaks(Rule.REFUSAL)
def refused_open_takes_effect(history: History) -> None:
    for call in ended(history, "approved").submissions:
        refuse(call, 409, "too_late")


@breaks(Rule.REFUSAL)
def refused_votes_are_counted(history: History) -> None:
    for vote in ended(history, "approved").votes:
        refuse(vote, 409, "wrong_epoch", epoch=1)


@breaks(Rule.REPLY_FORM)
def server_error(history: History) -> None:
    done(history, "epoch")[-1].status = 500


@breaks(Rule.EVENT_ORDER)
def event_comes_twice(history: History) -> None:
    events = busiest_page(history).reply["events"]
    events.append(deepcopy(events[-1]))


@breaks(Rule.EVENT_ORDER)
def events_are_swapped(history: History) -> None:
    busiest_page(history).reply["events"].reverse()


@breaks(Rule.EVENT_MISSED)
def no_watcher_hears_of_an_epoch(history: History) -> None:
    for call in done(history, "events"):
        call.reply["events"] = [
            event
            for event in call.reply["events"]
            if (event["change"], event["epoch"]) != ("epoch_activated", 3)
        ]


@breaks(Rule.CHAIN_PROOF)
def link_lacks_approvals(history: History) -> None:
    done(history, "chain")[-1].reply["links"][1]["rotation"]["approvals"] = []


@breaks(Rule.CERTIFICATE)
def approval_is_forged(history: History) -> None:
    certificate = last(ended(history, "approved"), "certificate").reply
    certificate["approvals"][0]["signature"] = certificate["open"]["signature"]


@breaks(Rule.SERVICE)
def fleet_does_not_recover(history: History) -> None:
    history.record.waits[-1].happened = False


def test_the_true_record_breaks_nothing() -> None:
    assert broken_rules(Record.load(SAMPLE)) == set()


@pytest.mark.parametrize("lie", LIES, ids=lambda lie: lie.__name__)
def test_a_lie_is_caught(lie: Lie) -> None:
    record = Record.load(SAMPLE)
    lie(History(record))
    assert LIES[lie] in broken_rules(record)


def test_every_rule_has_a_lie() -> None:
    assert set(LIES.values()) == set(Rule)


def test_a_rule_that_was_never_checked_has_not_held() -> None:
    assert report.verdict(Findings(), Rule.FINAL) == "NOT CHECKED"
