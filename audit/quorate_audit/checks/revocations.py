"""When a revocation that no epoch shows yet may hold a committee's approvals, and when it must."""

from collections import defaultdict
from dataclasses import dataclass
from math import inf

from .. import proofs, wire
from ..configs import LOST
from ..record import Call
from ..wire import Json
from .history import History, Item


@dataclass
class _Revocation:
    item: Item
    keys: set[str]
    backed: float = inf
    """If it has to wait, when the old quorum had sent its approvals."""
    shown: Call | None = None
    """The first reply that showed it open with them."""


class Revocations:
    def __init__(self, history: History) -> None:
        self._history = history
        self._of: defaultdict[str, list[_Revocation]] = defaultdict(list)
        self._unsettled: dict[int, list[_Revocation]] = {}
        """By the identity of an epoch of the record, which is far quicker to find than its hash."""
        for item in (each for each in history.items.values() if not each.is_decision):
            parent = history.parent(item)
            if keys := set(wire.revoked(item.body["next"])) - set(wire.revoked(parent)):
                self._of[item.committee].append(found := _Revocation(item, keys))
                if history.has_to_wait(item):
                    _follow_votes(found, parent)

    def may_hold(self, live: Json, end: float) -> bool:
        return self._awaits_a_pardon(live, end) or any(
            each.backed < end or (each.item.first_sent < end and self._has_only_removed(live, each))
            for each in self._left_by(live)
        )

    def must_hold(self, live: Json, start: float, end: float) -> bool:
        if self._awaits_a_pardon(live, start, surely=True):
            return True
        # The fleet keeps a hold through the loss of its shard.
        kinds = ["restore", "loss"] if self._history.record.backups else ["restore"]
        losses = self._history.upsets(live["committee"], *kinds)
        causes = (
            each.item.acknowledged.call
            if each.item.acknowledged and self._has_only_removed(live, each)
            else each.shown
            for each in self._left_by(live)
        )
        return any(
            cause.received < start
            and not any(cause.sent < loss.end and loss.start < end for loss in losses)
            for cause in filter(None, causes)
        )

    def accused(self, live: Json, end: float) -> set[str]:
        """The keys that proposals can have accused by then, and that this epoch has not settled."""
        return {
            key
            for each in self._left_by(live)
            if any(call.sent < end and not call.refusal for call in each.item.submissions)
            for key in each.keys.difference(wire.revoked(live))
        }

    def _has_only_removed(self, live: Json, revocation: _Revocation) -> bool:
        """A proposal reports the keys that it would revoke, and a rival may then unseat one."""
        seated = revocation.keys.intersection(wire.holders(self._history.parent(revocation.item)))
        return bool(seated.difference(wire.holders(live), wire.revoked(live)))

    def _awaits_a_pardon(self, live: Json, at: float, surely: bool = False) -> bool:
        """Whether the fleet was restored by then, and this epoch has yet to pardon that loss."""
        return LOST not in (live["config"].get("pardon") or {}).get("keys", ()) and any(
            (backup.restored if surely else loss.start) < at
            for loss in self._history.upsets(live["committee"], "loss")
            for backup in self._history.record.backups
            if loss.start < backup.restored < loss.end
        )

    def _left_by(self, live: Json) -> list[_Revocation]:
        """Those proposed up to this epoch, whose keys it has neither revoked nor pardoned."""
        if (key := id(live)) not in self._unsettled:
            pardoned = (live["config"].get("pardon") or {}).get("epoch", 0)
            revoked = set(wire.revoked(live))
            self._unsettled[key] = [
                each
                for each in self._of[live["committee"]]
                if pardoned < each.item.body["next"]["number"] <= live["number"] + 1
                and not each.keys <= revoked
            ]
        return self._unsettled[key]


def _follow_votes(revocation: _Revocation, parent: Json) -> None:
    item = revocation.item
    approvals = (v for v in item.votes if v.request["choice"] == "approve" and not v.refusal)
    approvers = set()
    for vote in sorted(approvals, key=lambda call: call.sent):
        approvers.add(vote.request["voter"])
        if proofs.has_old_quorum(parent, approvers, item.body["proposer"]):
            revocation.backed = min(revocation.backed, vote.sent)
    backed = (
        claim.call
        for claim in item.claims
        if claim.outcome == "open"
        and proofs.has_old_quorum(parent, claim.voters("approve"), item.body["proposer"])
    )
    revocation.shown = next(backed, None)
