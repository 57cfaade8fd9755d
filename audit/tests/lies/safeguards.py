"""Lies about a committee of the load that has time locks and guardians."""

from quorate_audit import wire
from quorate_audit.checks.history import History, Item
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call

from . import breaks, done

SAMPLE = "safeguards"


def waited(history: History, outcome: str, recovery: bool | None = None) -> Item:
    return next(
        item
        for item in filter(history.has_to_wait, history.items.values())
        if item.first_sent > history.record.upsets[0].end
        and item.ended
        and item.ended.outcome == outcome
        and recovery in (None, item.body["proposer"] in wire.guardians(history.parent(item)))
    )


def last_view(item: Item) -> Call:
    return [call for call in item.submissions if call.done][-1]


@breaks(Rule.FRESH_READ, SAMPLE)
def read_misses_a_recovery(history: History) -> None:
    item = waited(history, "executed", recovery=True)
    reads = [call for call in done(history, "epoch") if call.committee == item.committee]
    reads[-1].reply |= wire.read_of_epoch(history.parent(item))


@breaks(Rule.WHOLE_EPOCH, SAMPLE)
def epoch_has_another_lock(history: History) -> None:
    read = next(call for call in done(history, "epoch") if call.reply.get("safeguards"))
    read.reply["safeguards"]["rotation_delay_ms"] += 1


@breaks(Rule.PROPOSAL_END, SAMPLE)
def recovery_executes_without_guardians(history: History) -> None:
    item = waited(history, "executed", recovery=True)
    guardians = wire.guardians(history.parent(item))
    for vote in item.votes:
        if vote.request["voter"] in guardians:
            history.record.calls.remove(vote)


@breaks(Rule.PROPOSAL_END, SAMPLE)
def vetoes_are_ignored(history: History) -> None:
    last_view(waited(history, "vetoed")).reply["outcome"] = "open"


@breaks(Rule.VOTE_KEPT, SAMPLE)
def veto_is_forgotten(history: History) -> None:
    view = last_view(waited(history, "vetoed")).reply
    view["votes"] = [cast for cast in view["votes"] if cast["choice"] != "veto"]


@breaks(Rule.LOCK_END, SAMPLE)
def waiting_proposal_expires(history: History) -> None:
    last_view(waited(history, "executed")).reply["outcome"] = "expired"


@breaks(Rule.PRICE, SAMPLE)
def wait_is_interrupted_by_one_crash(history: History) -> None:
    last_view(waited(history, "vetoed")).reply["outcome"] = "interrupted"


@breaks(Rule.INBOX, SAMPLE)
def inboxes_hide_what_waits(history: History) -> None:
    for page in done(history, "inbox"):
        views = page.reply["proposals"]
        page.reply["proposals"] = [v for v in views if not (v.get("lock") or {}).get("approved_ms")]
