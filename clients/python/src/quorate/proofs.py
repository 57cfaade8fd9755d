"""Chains and certificates: members' signatures, with a node's receipt that the service ran them."""

from __future__ import annotations

from msgspec import UNSET, UnsetType

from .encoding import fixed, tag, u64
from .epochs import Epoch, Signable
from .errors import Unrecognized
from .messages import DecisionOutcome, Endorsement, Link, SignedOpen
from .roster import RosterHistory

_OUTCOMES = {
    "open": 0,
    "approved": 1,
    "rejected": 2,
    "withdrawn": 3,
    "expired": 4,
    "interrupted": 7,
}


class TimeReceipt(Signable, frozen=True):
    """A node's word for the times and vetoes of the links from `first` to `last`."""

    first: int
    last: int
    receipt: Endorsement


class Chain(Signable, frozen=True, omit_defaults=True):
    links: tuple[Link, ...]
    receipt: Endorsement
    live: int
    """Not signed: it only says whether more pages follow."""
    roster: RosterHistory | UnsetType = UNSET
    """Shows that the receipt is a node's, if that node is not a founder."""
    time_receipts: tuple[TimeReceipt, ...] = ()


class Certificate(Signable, frozen=True):
    """A decision's request, its signed votes and its outcome, which need not be an approval."""

    open: SignedOpen
    epoch: Epoch
    opened_ms: int
    outcome: DecisionOutcome
    approvals: tuple[Endorsement, ...]
    rejections: tuple[Endorsement, ...]
    receipt: Endorsement
    withdrawal: Endorsement | None = None
    roster: RosterHistory | UnsetType = UNSET
    """Shows that the receipt is a node's, if that node is not a founder."""

    @property
    def id(self) -> str:
        return self.open.body.id

    @property
    def payload(self) -> bytes:
        return self.open.body.payload

    @property
    def reference(self) -> str | None:
        return self.open.body.reference

    @property
    def receipt_message(self) -> bytes:
        if self.outcome == "unrecognized":
            raise Unrecognized("only a newer release of the client can verify this outcome")
        subject = fixed(self.epoch.hash) + fixed(self.id, 40)
        result = u64(self.opened_ms) + u64(_OUTCOMES[self.outcome])
        return tag("decision-receipt") + subject + result
