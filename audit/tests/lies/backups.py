"""Lies by a fleet that was restored from a backup."""

from quorate_audit import wire
from quorate_audit.checks.history import History
from quorate_audit.checks.rules import Rule
from quorate_audit.record import Call, Command

from . import breaks, done, ended, refuse
from .core import accept, last
from .streams import loss_is_called_a_restart


def first_read_goes_back(history: History, committee: str, number: int) -> None:
    restored = history.record.backups[0].restored
    reads = (call for call in done(history, "epoch") if call.committee == committee)
    read = next(call for call in reads if call.sent > restored)
    read.reply |= wire.read_of_epoch(history.epoch(committee, number))


def lost_open(history: History) -> Call:
    """A decision that opened after the backup, as it is sent again."""
    backup = history.record.backups[0]
    return next(
        item.submissions[-1]
        for item in history.items.values()
        if item.is_decision and item.acknowledged and backup.end < item.first_sent < backup.restored
    )


@breaks(Rule.BACKUP_KEPT, "backups")
def restore_loses_an_old_approval(history: History) -> None:
    refuse(last(ended(history, "approved"), "certificate"), 410, "interrupted")


@breaks(Rule.BACKUP_KEPT, "backups")
def restore_loses_an_old_epoch(history: History) -> None:
    first_read_goes_back(history, next(u.forked[0] for u in history.record.upsets if u.forked), 1)


@breaks(Rule.BACKUP_INTERRUPTED, "backups")
def later_decision_opens_again(history: History) -> None:
    call = lost_open(history)
    judge = history.signed[history.items[call.item].acknowledged.judge_hash]
    accept(call, judge)
    call.reply = {"epoch_hash": wire.epoch_hash(judge), "tally": call.reply}


@breaks(Rule.BACKUP_INTERRUPTED, "backups")
def later_decision_is_denied(history: History) -> None:
    refuse(lost_open(history), 404, "no_such_item")


@breaks(Rule.BACKUP_PROVED, "backups")
def given_chain_is_ignored(history: History) -> None:
    committee, number = next(iter(history.record.backups[0].proved.items()))
    first_read_goes_back(history, committee, number - 1)


@breaks(Rule.BACKUP_GAP, "backups")
def history_hides_the_restore(history: History) -> None:
    done(history, "history")[-1].reply["gaps"] = []


@breaks(Rule.BACKUP_GAP, "backups")
def feed_hides_the_restore(history: History) -> None:
    loss_is_called_a_restart(history)


@breaks(Rule.PROVING, "backups")
def rival_chain_is_refused_only_as_too_late(history: History) -> None:
    purpose = "prove a chain that the restored fleet has left"
    history.record.commands.append(Command(purpose, 0, 3, "this fleet takes no more proofs"))
