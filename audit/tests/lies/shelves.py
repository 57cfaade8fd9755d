"""Lies about certificates that have moved to the shelf."""

from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call

from . import breaks, done, refuse

SAMPLE = "shelf"


def shelved(history: History) -> Call:
    """The last read of the oldest approval that was read more than once."""
    for item in history.items.values():
        reads = [it for it in done(history, "certificate") if it.item == item.id]
        if len(approvals := [it for it in reads if it.reply["outcome"] == "approved"]) > 1:
            return approvals[-1]
    raise LookupError


@breaks(Rule.SHELVED, SAMPLE)
def shelf_loses_a_vote(history: History) -> None:
    shelved(history).reply["approvals"].pop()


@breaks(Rule.CERTIFICATE, SAMPLE)
def shelf_gives_another_payload(history: History) -> None:
    shelved(history).reply["open"]["body"]["payload"] = "00"


@breaks(Rule.PRICE, SAMPLE)
def pack_is_called_lost(history: History) -> None:
    refuse(shelved(history), 410, "interrupted")
