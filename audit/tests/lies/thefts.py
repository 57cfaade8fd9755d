"""Lies about clearances and standing alarms. Each changes one answer."""

from collections.abc import Iterator

from quorate_audit import wire
from quorate_audit.checks.clearances import Clearances, tallies
from quorate_audit.checks.history import History, precedes
from quorate_audit.checks.rules import Rule
from quorate_audit.record import HELD, Call, Gate
from quorate_audit.wire import Json

from . import breaks, done, refuse

SAMPLE = "thefts"


def surely(history: History, kind: str, clearance: str) -> Iterator[tuple[Call, Json]]:
    """The views of approvals that can have had no other clearance."""
    judge = Clearances(history)
    for call in done(history, kind):
        for item, tally, view in tallies(call):
            possible = {each for _, each in judge.possible(item, call.sent, call.received)}
            if tally.get("clearance") and possible == {clearance}:
                yield call, view


@breaks(Rule.CLEARANCE_GIVEN, SAMPLE)
def approval_has_no_clearance(history: History) -> None:
    del next(surely(history, "vote", "clear"))[1]["clearance"]


@breaks(Rule.HELD_IN_READ, SAMPLE)
def read_misses_a_revocation(history: History) -> None:
    held = surely(history, "decision", "revoked")
    reads = (view for call, view in held if "wait_ms" not in call.request)
    next(reads)["tally"]["clearance"] = "clear"


@breaks(Rule.HELD_IN_READ, SAMPLE)
def last_vote_misses_a_freeze(history: History) -> None:
    next(surely(history, "vote", "frozen"))[1]["clearance"] = "clear"


@breaks(Rule.HELD_IN_READ, SAMPLE)
def read_misses_a_revocation_that_waits(history: History) -> None:
    judge = Clearances(history)
    for call, view in surely(history, "decision", "frozen"):
        possible = judge.possible(call.item, call.sent, call.received)
        if not any(live["config"]["frozen"] for live, _ in possible):
            view["tally"]["clearance"] = "clear"
            return


@breaks(Rule.HELD_BY_COMMAND, SAMPLE)
def revocation_holds_before_it_has_the_old_quorum(history: History) -> None:
    judge = Clearances(history)
    for item in (
        each for each in history.items.values() if each.votes and history.has_to_wait(each)
    ):
        if wire.revoked(item.body["next"]) != wire.revoked(history.parent(item)):
            at = item.votes[0].received
            ended = (
                each
                for each in history.items_of[item.committee]
                if precedes(each.ended, item.votes[0])
            )
            for each in ended:
                if {clearance for _, clearance in judge.possible(each.id, at, at)} == {"clear"}:
                    history.record.gates.append(Gate("cli", each.id, at, at, HELD, ""))
                    return


@breaks(Rule.HELD_IN_FEED, "backups")
def restored_committee_is_clear_before_its_pardon(history: History) -> None:
    judge, restored = Clearances(history), history.record.backups[0].restored
    for call, view in surely(history, "outcomes", "frozen"):
        possible = judge.possible(call.item, call.sent, call.received)
        if restored < call.sent and not any(live["config"]["frozen"] for live, _ in possible):
            view["tally"]["clearance"] = "clear"


@breaks(Rule.HELD_IN_WAIT, SAMPLE)
def wait_keeps_the_epoch_that_it_began_in(history: History) -> None:
    def began_clear(call: Call) -> bool:
        began = history.shown_before(call.committee, call.sent)[0]
        return bool(call.request) and began == call.reply["tally"]["epoch"]

    waits = (view for call, view in surely(history, "decision", "revoked") if began_clear(call))
    next(waits)["tally"]["clearance"] = "clear"


@breaks(Rule.HELD_IN_FEED, SAMPLE)
def feed_misses_a_revocation(history: History) -> None:
    next(surely(history, "outcomes", "revoked"))[1]["tally"]["clearance"] = "clear"


@breaks(Rule.CLEARANCE_TRUE, SAMPLE)
def revocation_passes_for_a_freeze(history: History) -> None:
    next(surely(history, "decision", "revoked"))[1]["tally"]["clearance"] = "frozen"


@breaks(Rule.CLEARANCE_TRUE, SAMPLE)
def sound_approval_is_held(history: History) -> None:
    next(surely(history, "decision", "clear"))[1]["tally"]["clearance"] = "revoked"


@breaks(Rule.HELD_PROOF, SAMPLE)
def feed_proves_a_held_approval(history: History) -> None:
    pages = [page for page in done(history, "outcomes") if page.request.get("proofs")]
    proof = next(e["proof"] for page in pages for e in page.reply["endings"] if e.get("proof"))
    held = (view for page, view in surely(history, "outcomes", "revoked") if page in pages)
    next(held)["proof"] = proof


def let_pages_lag(history: History) -> None:
    """No lie: such a page keeps back the same proofs, and gives no clearances."""
    for page in done(history, "outcomes"):
        page.request["may_lag"] = True
        for ending in page.reply["endings"]:
            ending["tally"].pop("clearance", None)


@breaks(Rule.FEED_PROOF, SAMPLE)
def lagging_page_keeps_a_proof_before_the_revocation(history: History) -> None:
    robbed = {view["committee"] for _, view in surely(history, "outcomes", "revoked")}
    clear = (view for _, view in surely(history, "outcomes", "clear") if view.get("proof"))
    next(view for view in clear if view["committee"] in robbed)["proof"] = None
    let_pages_lag(history)


@breaks(Rule.HELD_PROOF, SAMPLE)
def certificate_hides_a_revocation(history: History) -> None:
    replies = (call.reply for call in reversed(done(history, "certificate")))
    del next(reply for reply in replies if reply.get("clearance") == "revoked")["clearance"]


@breaks(Rule.HELD_BY_PYTHON, SAMPLE)
def python_pays_what_is_revoked(history: History) -> None:
    read, view = next(surely(history, "decision", "revoked"))
    history.record.gates.append(Gate("python", view["id"], read.sent, read.received, 0, ""))


@breaks(Rule.HELD_BY_COMMAND, SAMPLE)
def command_lets_a_script_pay(history: History) -> None:
    judge = Clearances(history)
    for gate in history.record.gates:
        possible = {each for _, each in judge.possible(gate.item, gate.start, gate.end)}
        if gate.client == "cli" and possible == {"revoked"}:
            gate.exit_code = 0
            return


@breaks(Rule.ALARM_STANDS, SAMPLE)
def late_watch_misses_a_wait(history: History) -> None:
    watch = history.record.late_watches[0]
    watch.heard = [cause for cause in watch.heard if cause != "waiting"]


@breaks(Rule.ALARM_STANDS, SAMPLE)
def late_watch_invents_a_veto(history: History) -> None:
    next(each for each in history.record.late_watches if "veto" not in each.due).heard += ["veto"]


@breaks(Rule.DEFERRAL, SAMPLE)
def honest_approval_is_deferred(history: History) -> None:
    revoked = {key for epoch in history.signed.values() for key in wire.revoked(epoch)}
    vote = next(
        vote
        for item in history.items.values()
        for vote in item.votes
        if item.is_decision
        and vote.request["choice"] == "approve"
        and vote.request["voter"] not in revoked
    )
    refuse(vote, 503, "unsettled", reason="this vote is kept until the deadline")
    vote.reply["error"] = "unknown"
