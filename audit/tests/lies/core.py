"""Lies about epochs, items, watches, locks and proofs."""

from copy import deepcopy
from math import inf

from quorate_audit import trial, wire
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Rule
from quorate_audit.record import LOCKED_PREFIX, Call, Errand, Record, Retention, Upset, Watch
from quorate_audit.wire import Json

from . import breaks, done, ended, refuse


def sent_again(history: History) -> float:
    return next(wait.start for wait in history.record.waits if wait.what == trial.SENT_AGAIN)


def upset(history: History, kind: Json, kept_until: float = 0.0) -> None:
    """Claims that this befell every shard just before all was sent again, at the run's end."""
    shards, at = list(range(history.record.trust.shards)), sent_again(history)
    history.record.upsets.append(Upset(kind, shards, at, at, kept_until, struck=at))


def open_proposal(history: History) -> Call:
    return next(call for call in done(history, "propose") if call.reply["outcome"] == "open")


def unanimous(history: History) -> Item:
    return next(
        item
        for item in history.items.values()
        if item.ended
        and item.ended.outcome == "approved"
        and {vote.request["choice"] for vote in item.votes} == {"approve"}
    )


def last(item: Item, kind: str) -> Call:
    return [claim.call for claim in item.claims if claim.call.kind == kind][-1]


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
    call = next(call for call in history.record.calls if call.refusal == "not_an_opener")
    judge = history.epoch(call.committee, call.reply["details"]["epoch"])
    accept(call, judge)
    call.reply = {"epoch_hash": wire.epoch_hash(judge), "tally": call.reply}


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


def _streamed_with_an_older_vote(history: History) -> tuple[list[Json], Json]:
    """A batch, and in it the only view that its stream gave of some proposal."""
    for item in history.items.values():
        for call in (c.call for c in item.claims if c.call.kind == "notices" and c.votes):
            is_alone = sum(c.call.reader == call.reader for c in item.claims) == 1
            if is_alone and any(c.votes and c.call.received < call.sent for c in item.claims):
                batch = call.reply["notices"]
                views = (each["proposal"] for each in batch if "proposal" in each)
                return batch, next(view for view in views if view["id"] == item.id)
    raise LookupError


@breaks(Rule.VOTE_KEPT)
def new_stream_lacks_a_vote(history: History) -> None:
    _streamed_with_an_older_vote(history)[1]["votes"] = []


def begin_a_stream_with_old_news(history: History) -> None:
    batch, view = _streamed_with_an_older_vote(history)
    batch.insert(0, {"proposal": view | {"votes": []}})


@breaks(Rule.LISTED)
def history_has_a_hole(history: History) -> None:
    done(history, "history")[-1].reply["decisions"].pop(0)


@breaks(Rule.LISTED)
def pending_lists_are_empty(history: History) -> None:
    for call in done(history, "pending"):
        call.reply["decisions"] = []


@breaks(Rule.LISTED)
def lost_item_is_in_no_gap(history: History) -> None:
    upset(history, "loss")
    history_has_a_hole(history)
    done(history, "history")[-1].reply["gaps"] = []


@breaks(Rule.RETENTION)
def dropped_with_no_retention(history: History) -> None:
    refuse(last(ended(history, "approved"), "certificate"), 410, "past_retention")


@breaks(Rule.RETENTION)
def dropped_early(history: History) -> None:
    history.record.retentions.append(Retention(3600, 0))
    dropped_with_no_retention(history)


@breaks(Rule.PROPOSAL_END)
def proposal_is_rejected_by_nobody(history: History) -> None:
    open_proposal(history).reply["outcome"] = "rejected"


@breaks(Rule.PROPOSAL_END)
def proposal_is_withdrawn_by_nobody(history: History) -> None:
    open_proposal(history).reply["outcome"] = "withdrawn"


@breaks(Rule.PROPOSAL_END)
def proposal_expires_early(history: History) -> None:
    open_proposal(history).reply["outcome"] = "expired"


@breaks(Rule.PROPOSAL_END)
def proposal_executes_unapproved(history: History) -> None:
    open_proposal(history).reply["outcome"] = "executed"


@breaks(Rule.PROPOSAL_END)
def approved_proposal_stays_open(history: History) -> None:
    last(ended(history, "executed"), "propose").reply["outcome"] = "open"


@breaks(Rule.ONE_OUTCOME)
def lost_approval_expires(history: History) -> None:
    upset(history, "loss")
    last(ended(history, "approved"), "open").reply["tally"]["outcome"] = "expired"


@breaks(Rule.ONE_OUTCOME)
def restored_approval_is_rejected_though_nobody_signed_both_ways(history: History) -> None:
    upset(history, "restore")
    last(unanimous(history), "open").reply["tally"]["outcome"] = "rejected"


@breaks(Rule.ONE_OUTCOME)
def withdrawal_is_lost_with_one_shard(history: History) -> None:
    upset(history, "loss")
    item = next(
        item for item in history.items.values() if item.ended and item.ended.outcome == "withdrawn"
    )
    reply = last(item, item.submissions[0].kind).reply
    reply.get("tally" if item.is_decision else "", reply)["outcome"] = "rejected"


@breaks(Rule.ONE_CAPTURE)
def lost_decision_opens_under_a_later_epoch(history: History) -> None:
    upset(history, "loss")
    live = done(history, "epoch")[-1].reply["hash"]
    last(ended(history, "approved"), "open").reply["epoch_hash"] = live


@breaks(Rule.NO_DENIAL)
def lost_decision_is_denied(history: History) -> None:
    upset(history, "loss")
    decision_vanishes(history)


@breaks(Rule.ITEM_KEPT)
def rollback_takes_an_outcome_from_before_its_snapshot(history: History) -> None:
    upset(history, "loss", kept_until=sent_again(history))
    outcome_is_forgotten(history)


@breaks(Rule.PRICE)
def interrupted_though_no_disk_was_lost(history: History) -> None:
    refuse(last(ended(history, "approved"), "certificate"), 410, "interrupted")


@breaks(Rule.PRICE)
def restart_interrupts_what_nobody_withdrew(history: History) -> None:
    last(unanimous(history), "open").reply["tally"]["outcome"] = "interrupted"


@breaks(Rule.PRICE)
def open_of_the_present_generation_is_interrupted(history: History) -> None:
    call = next(call for call in history.record.calls if call.refusal == "not_an_opener")
    refuse(call, 410, "interrupted")


@breaks(Rule.PRICE)
def late_read_that_names_the_present_generation_is_interrupted(history: History) -> None:
    for call in history.record.calls:
        is_denied = call.kind == "decision" and call.refusal == "no_such_item"
        item = history.items.get(call.item) if is_denied else None
        if item and not item.acknowledged and history.is_due(item, "submit_by_ms", call):
            call.request = {"generation_id": "ab" * 16}
            refuse(call, 410, "interrupted")


@breaks(Rule.PRICE)
def timely_open_is_interrupted_under_clocks_that_are_barely_wrong(history: History) -> None:
    shards = list(range(history.record.trust.shards))
    history.record.upsets.append(Upset("clocks", shards, 0, inf, ahead_s=0.001))
    open_of_the_present_generation_is_interrupted(history)


@breaks(Rule.STAYS_INTERRUPTED)
def interrupted_open_runs(history: History) -> None:
    for item in history.items.values():
        first, end = item.submissions[0], item.ended
        if end and end.outcome == "approved" and first.received < end.call.sent:
            return refuse(first, 410, "interrupted")


@breaks(Rule.GENERATION)
def generation_outlives_a_restart(history: History) -> None:
    reads = done(history, "epoch")
    reads[-1].reply["generation"] = reads[0].reply["generation"]


@breaks(Rule.GENERATION)
def generation_changes_for_nothing(history: History) -> None:
    done(history, "epoch")[-1].reply["generation"] += 1


@breaks(Rule.GENERATION)
def generations_id_changes_for_nothing(history: History) -> None:
    done(history, "epoch")[-1].reply["generation_id"] = "ab" * 16


@breaks(Rule.REFUSAL_FINAL)
def late_copy_overtakes_a_final_refusal(history: History) -> None:
    refuse(ended(history, "approved").submissions[0], 409, "too_late")


@breaks(Rule.REFUSAL_FINAL)
def vote_is_refused_for_good_and_counted(history: History) -> None:
    vote = next(vote for vote in unanimous(history).votes if vote.done)
    refuse(vote, 409, "already_voted", choice="reject")


@breaks(Rule.SHIPPED_CLIENTS)
def client_says_refused_and_it_runs(history: History) -> None:
    history.record.errands.append(Errand("cli", "delay", 0, "refused", 1, ""))


@breaks(Rule.SHIPPED_CLIENTS)
def client_signs_twice(history: History) -> None:
    history.record.errands.append(Errand("python", "delay", 0, "done", 2, ""))


@breaks(Rule.TIMELY)
def prompt_open_is_too_late(history: History) -> None:
    refuse(done(history, "open")[0], 409, "too_late")


@breaks(Rule.TIMELY)
def open_is_too_far_ahead_of_right_clocks(history: History) -> None:
    refuse(done(history, "open")[0], 400, "too_far_ahead")


@breaks(Rule.SIGNATURE)
def forged_p256_vote_is_accepted(history: History) -> None:
    vote = next(v for v in done(history, "vote") if v.request["voter"].startswith("p256:"))
    vote.request["signature"] = vote.request["signature"][::-1]


@breaks(Rule.SIGNATURE)
def good_signature_is_called_bad(history: History) -> None:
    refuse(done(history, "vote")[-1], 400, "bad_signature")


@breaks(Rule.TOKEN)
def read_needs_no_token(history: History) -> None:
    done(history, "epoch")[-1].token = ""


@breaks(Rule.TOKEN)
def valid_token_is_refused(history: History) -> None:
    refuse(done(history, "epoch")[-1], 401, "unauthenticated")


def watch_all(history: History) -> list[Json]:
    """Adds a shipped watch that printed all that the check's own watchers saw."""
    pages = done(history, "events")
    seen = {str(event["cursor"]): event for page in pages for event in page.reply["events"]}
    events = list(seen.values())
    start, end = pages[0].received, history.record.faults[0].end
    history.record.watches.append(Watch(pages[0].committee, start, end, events))
    return events


@breaks(Rule.SHIPPED_WATCH)
def shipped_watch_repeats_an_event(history: History) -> None:
    events = watch_all(history)
    events.append(events[0])


@breaks(Rule.SHIPPED_WATCH)
def shipped_watch_skips_approvals(history: History) -> None:
    events = watch_all(history)
    events[:] = [event for event in events if "approved" not in str(event["change"])]


@breaks(Rule.SHIPPED_WATCH)
def shipped_watch_calls_something_missing(history: History) -> None:
    events = watch_all(history)
    events.append({"missing": {"reports": {"committee": events[0]["committee"], "epoch": 2}}})


@breaks(Rule.NEEDS_ID)
def open_without_a_generation_id_is_accepted(history: History) -> None:
    call = next(call for call in history.record.calls if call in history.without_id)
    call.status, call.reply = 200, done(history, call.kind)[0].reply


@breaks(Rule.ITEM_KEPT)
def vote_is_told_that_its_acknowledged_item_is_not_on_record(history: History) -> None:
    call = next(call for call in history.record.calls if call.refusal == "not_a_voter")
    refuse(call, 503, "unsettled", reason="this id is not on record")
    call.reply["error"] = "unknown"


@breaks(Rule.ON_HOLD)
def open_is_held_after_a_mere_restart(history: History) -> None:
    refuse(done(history, "open")[-1], 409, "on_hold")


@breaks(Rule.INBOX)
def inboxes_are_empty(history: History) -> None:
    for call in done(history, "inbox"):
        call.reply["decisions"] = []


@breaks(Rule.INBOX)
def inbox_is_a_strangers(history: History) -> None:
    for call in done(history, "inbox"):
        call.request["key"] = history.record.trust.node_keys[0]


@breaks(Rule.INBOX_EVENTS)
def inbox_has_no_events(history: History) -> None:
    for call in done(history, "inbox_events"):
        call.reply["events"] = []


@breaks(Rule.REPLY_FORM)
def grpc_status_disagrees_with_its_code(history: History) -> None:
    next(call for call in history.record.calls if call.grpc_status).grpc_status = "INTERNAL"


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


@breaks(Rule.EVENT_ORDER)
def event_is_listed_as_an_alarm_too(history: History) -> None:
    page = busiest_page(history).reply
    page["alarms"] = [page["events"][-1] | {"alarm": {"cause": "waiting"}}]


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


def locked(record: Record, kind: str, outcome: str | None = None) -> list[Call]:
    calls = (call for call in record.calls if call.committee.startswith(LOCKED_PREFIX))
    return [c for c in calls if c.done and c.kind == kind and c.reply.get("outcome") == outcome]


@breaks(Rule.LOCK_DELAY)
def lock_opens_early(history: History) -> None:
    locked(history.record, "proposal", "open")[0].reply["outcome"] = "executed"


@breaks(Rule.LOCK_END)
def vetoed_proposal_executes(history: History) -> None:
    locked(history.record, "proposal", "vetoed")[-1].reply["outcome"] = "executed"


@breaks(Rule.LOCK_END)
def too_few_veto(history: History) -> None:
    locked(history.record, "proposal", "executed")[-1].reply["outcome"] = "vetoed"


@breaks(Rule.LOCK_PROOF)
def wait_is_backdated(history: History) -> None:
    chain = next(call.reply for call in locked(history.record, "chain") if call.reply["live"] > 1)
    chain["links"][1]["rotation"]["wait"]["approved_ms"] -= 1
