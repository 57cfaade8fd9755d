"""Lies about recorded holds, and about foundings."""

from math import inf

from quorate_audit import wire
from quorate_audit.checks.history import History
from quorate_audit.checks.recorded_holds import shows_a_hold
from quorate_audit.checks.rules import Rule
from quorate_audit.record import FOUNDED_PREFIX, Call, Hold

from . import breaks, done, refuse

SAMPLE = "holds"


def last_read(history: History, kind: str, hold: Hold) -> Call:
    """It came after the shard was rolled back and wiped."""
    reads = (call for call in done(history, kind) if call.committee == hold.committee)
    return [call for call in reads if shows_a_hold(call) is not None][-1]


def standing(history: History) -> Hold:
    return next(it for it in history.record.holds if it.asked < inf and it.pardon_asked == inf)


def foundings(history: History) -> list[Call]:
    calls = (call for call in history.record.calls if call.committee.startswith(FOUNDED_PREFIX))
    return [call for call in calls if call.kind == "found"]


@breaks(Rule.HOLD_RECORDED, SAMPLE)
def hold_is_lost_with_its_shard(history: History) -> None:
    del last_read(history, "epoch", standing(history)).reply["revocation"]


@breaks(Rule.HOLD_RECORDED, SAMPLE)
def payer_is_not_told_of_a_recorded_hold(history: History) -> None:
    last_read(history, "attestation", standing(history)).reply["committees"][0]["hold"] = 0


@breaks(Rule.HOLD_RECORDED, SAMPLE)
def approval_is_clear_despite_a_recorded_hold(history: History) -> None:
    last_read(history, "decision", standing(history)).reply["tally"]["clearance"] = "clear"


@breaks(Rule.HOLD_CAUSED, SAMPLE)
def lost_shard_guesses_a_hold(history: History) -> None:
    never = next(hold for hold in history.record.holds if hold.asked == inf)
    last_read(history, "epoch", never).reply["revocation"] = "unfinished"


@breaks(Rule.HOLD_CAUSED, SAMPLE)
def pardon_is_lost_with_its_shard(history: History) -> None:
    pardoned = next(hold for hold in history.record.holds if hold.pardon_asked < inf)
    last_read(history, "epoch", pardoned).reply["revocation"] = "unfinished"


def take(founding: Call) -> None:
    founding.status, founding.reply = 200, wire.read_of_epoch(wire.epoch_of_link(founding.request))


@breaks(Rule.STAMP, SAMPLE)
def founding_of_an_earlier_generation_is_taken(history: History) -> None:
    raced = {call.committee for call in foundings(history) if not call.refusal}
    late = (call for call in foundings(history) if call.committee not in raced)
    take([call for call in late if call.refusal == "interrupted"][-1])


@breaks(Rule.STAMP, SAMPLE)
def founding_with_no_stamp_is_taken(history: History) -> None:
    take(next(call for call in foundings(history) if call.refusal == "invalid"))


@breaks(Rule.FOUNDING_KEPT, SAMPLE)
def acknowledged_founding_lapses(history: History) -> None:
    first, *rest = (call for call in foundings(history) if call.done)
    refuse([call for call in rest if call.committee == first.committee][-1], 410, "interrupted")
