"""Chains and certificates: members' signatures, with a node's receipt that the service ran them."""

from __future__ import annotations

from typing import Any, Literal, cast

from msgspec import UNSET, UnsetType, field
from msgspec.structs import replace

from .core import call, message
from .encoding import GenerationId, Nonce
from .epochs import Clearance, Epoch, Signable
from .errors import Unrecognized
from .messages import DecisionOutcome, Endorsement, Link, SignedOpen
from .roster import RosterHistory


class TimeReceipt(Signable, frozen=True):
    """A node's word for the times and vetoes of the links from `first` to `last`."""

    first: int
    last: int
    receipt: Endorsement


class Birth(Signable, frozen=True):
    """What a generation's id is the hash of."""

    parent: GenerationId
    cause: str
    salt: Nonce


class Chain(Signable, frozen=True, omit_defaults=True):
    links: tuple[Link, ...]
    receipt: Endorsement
    live: int
    """Not signed: it only says whether more pages follow."""
    roster: RosterHistory | UnsetType = UNSET
    """Shows that the receipt is a node's, if that node is not a founder."""
    time_receipts: tuple[TimeReceipt, ...] = ()
    births: tuple[Birth, ...] = ()
    """They show a restored fleet which of these links followed its backup."""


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
    voted_ms: tuple[int, ...] | UnsetType = UNSET
    """When each vote was logged. Only with these does the receipt cover who voted."""
    roster: RosterHistory | UnsetType = UNSET
    """Shows that the receipt is a node's, if that node is not a founder."""
    held_as: Literal["frozen", "revoked"] | UnsetType = field(default=UNSET, name="clearance")
    """Whether it was revoked when it was read. The HTTP API adds `frozen`. It is not signed."""

    def clearance(self, live: Epoch) -> Clearance | None:
        """`None` unless it is an approval. It is as fresh as `live`. Verify a saved one first.

        It raises `Invalid` if `live` is another committee's or too old, and if a key that could
        vote is revoked but the receipt does not say who voted. Then fetch the certificate again.

        One epoch does not show who left in a freeze, or a later hold, so pay only after `wait`.
        """
        return self._clearance(live, None)

    def _clearance(self, live: Epoch, leavers: str | None) -> Clearance | None:
        given: dict[str, Any] = {"certificate": self._bare(), "held_as": self.held_as or None}
        found = call("clearance", object, live=live, leavers=leavers, **given)
        return cast(Clearance | None, found)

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
    def rule(self) -> str | None:
        return self.open.body.rule

    @property
    def stopper(self) -> str | None:
        """The member who stopped it, if it was withdrawn by anyone but its opener."""
        return cast(str | None, call("remarks", dict, certificate=self._bare())["stopper"])

    @property
    def reasons(self) -> dict[str, str]:
        """Why members rejected it, by their names. Escape the words before you show them."""
        return cast(dict[str, str], call("remarks", dict, certificate=self._bare())["reasons"])

    @property
    def receipt_message(self) -> bytes:
        return message("receipt_message", certificate=self._bare())

    def _bare(self) -> Certificate:
        """Without what is not signed."""
        if self.outcome == "unrecognized":
            raise Unrecognized("only a newer release of the client can verify this outcome")
        return replace(self, roster=UNSET, held_as=UNSET)
