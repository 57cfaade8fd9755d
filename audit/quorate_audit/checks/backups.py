"""What a restore promises. It is stricter than F, which judges the same calls as a loss."""

from ..readers import is_at_present
from ..record import Backup
from .claims import ItemClaim
from .feed import by_reader
from .history import History, Item
from .rules import Findings, Rule


def check(history: History, findings: Findings) -> None:
    for backup in history.record.backups:
        _check_epochs(history, findings, backup)
        for item in history.items.values():
            _check_item(history, findings, backup, item)
        _check_gaps(history, findings, backup)


def _check_gaps(history: History, findings: Findings, backup: Backup) -> None:
    for call in history.record.calls:
        if call.done and call.kind == "history" and call.sent > backup.restored:
            spans = [gap for gap in call.reply["gaps"] if gap["cause"] == "loss"]
            shown = any(gap["from_ms"] <= backup.end * 1000 <= gap["until_ms"] for gap in spans)
            findings.expect(Rule.BACKUP_GAP, shown, call)
    for pages in by_reader(history, "outcomes"):
        after = [page for page in pages if page.sent > backup.restored]
        if pages[0].received < backup.restored and any(is_at_present(p) for p in after):
            told = any(page.reply.get("gap") == "loss" for page in after)
            findings.expect(Rule.BACKUP_GAP, told, after[0])


def _check_epochs(history: History, findings: Findings, backup: Backup) -> None:
    for claim in history.epoch_claims:
        if claim.live and claim.call.sent > backup.restored:
            shown, proof = history.shown_before(claim.committee, backup.start)
            findings.expect(Rule.BACKUP_KEPT, claim.number >= shown, claim.call, proof)
            if proved := backup.proved.get(claim.committee):
                findings.expect(Rule.BACKUP_PROVED, claim.number >= proved, claim.call)


def _check_item(history: History, findings: Findings, backup: Backup, item: Item) -> None:
    after = [claim for claim in item.claims if claim.current and claim.call.sent > backup.restored]
    before = [claim for claim in item.claims if claim.call.received < backup.restored]
    if item.ended and item.ended.call.received < backup.start:
        for claim in after:
            same = claim.outcome == item.ended.outcome
            findings.expect(Rule.BACKUP_KEPT, same, claim.call, item.ended.call)
    elif known := next((claim for claim in before if _is_too_new(backup, item, claim)), None):
        for claim in after:
            holds = claim.outcome in ("forgotten", "interrupted") or _is_by_chain(
                backup, item, claim
            )
            findings.expect(Rule.BACKUP_INTERRUPTED, holds, claim.call, known.call)


def _is_too_new(backup: Backup, item: Item, claim: ItemClaim) -> bool:
    """Whether `claim` shows that the backup cannot hold the item's end."""
    still_open = claim.current and claim.outcome == "open" and claim.call.sent > backup.end
    return still_open or (claim.exists and item.first_sent > backup.end)


def _is_by_chain(backup: Backup, item: Item, claim: ItemClaim) -> bool:
    """A winner on a proved chain still says so, and a proposal for a replaced epoch is stale."""
    if item.is_decision:
        return False
    is_proved = item.body["next"]["number"] <= backup.proved.get(item.committee, 0)
    return claim.call.refusal == "stale" or (claim.outcome == "executed" and is_proved)
