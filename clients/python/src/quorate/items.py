"""Decisions and rotations that are ready to be voted on.

A `Committee` builds one only from a whole request whose id it recomputed and whose epoch is in its
verified chain. So a vote binds exactly what the object shows, whatever the server said.
"""

from __future__ import annotations

import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, ClassVar, Generic, TypeVar, cast

from msgspec import UNSET, Struct
from msgspec.structs import replace

from .core import call, message
from .epochs import Epoch
from .errors import Held, StillOpen
from .guard import Guard, exempt
from .keys import Signer, signature_by
from .messages import Choice, Open, Proposal, Subject, Vote, unsent, vote_message
from .proofs import Certificate
from .roster import RosterHistory
from .transport import LONG_POLL_S
from .views import DecisionView, ProposalView, Tally

if TYPE_CHECKING:
    from .committee import Committee

Body = TypeVar("Body", Open, Proposal)
Count = TypeVar("Count")
View = TypeVar("View")


@dataclass(frozen=True)
class _Item(Generic[Body, Count]):
    subject: ClassVar[Subject]

    committee: Committee
    request: Body
    epoch_hash: str = field(repr=False)

    @property
    def id(self) -> str:
        return self.request.id

    def sign_vote(self, choice: Choice, signer: Signer) -> Vote:
        """Signs without sending, for `Client.batch`."""
        return self._signed(choice, signer, None)

    def _signed(self, choice: Choice, signer: Signer, reason: str | None) -> Vote:
        plain = vote_message(self.subject, self.epoch_hash, self.id, choice)
        shown = self.request if isinstance(self.request, Open) else None
        if reason is None:
            signature = signature_by(signer, plain, shown)
        else:
            reasoned = message("reasoned_message", message=plain.hex(), reason=reason)
            signature = signature_by(signer, reasoned, shown)
            signature = call("with_reason", str, signature=signature, reason=reason)
        vote = Vote(
            committee=self.committee.name,
            subject=self.subject,
            id=self.id,
            epoch_hash=self.epoch_hash,
            choice=choice,
            voter=signer.public_key,
            signature=signature,
        )
        return unsent(vote)

    def approve(self, signer: Signer) -> Count:
        """From a key that a rotation adds, this is its consent."""
        return self._vote("approve", signer)

    def reject(self, signer: Signer) -> Count:
        return self._vote("reject", signer)

    def withdraw(self, author: Signer) -> Count:
        return self._vote("withdraw", author)

    def _vote(self, choice: Choice, signer: Signer) -> Count:
        return cast(Count, self.committee.client.submit(self.sign_vote(choice, signer)))

    def _sought(self, wait_ms: int = 0) -> dict[str, object]:
        signed_for = self.request.terms.generation_id
        return {"id": self.id, "generation_id": signed_for, "wait_ms": wait_ms}

    def _read(self, kind: type[View]) -> View:
        return self.committee._run("status", kind, subject=self.subject, item=self._sought())

    def _waits_ms(self, timeout: float | None) -> Iterator[int]:
        deadline = float("inf") if timeout is None else time.monotonic() + timeout
        while True:
            yield round(1000 * max(min(deadline - time.monotonic(), LONG_POLL_S), 0))
            if time.monotonic() >= deadline:
                raise StillOpen(f"{self.subject} {self.id} is still open")


class DecisionItem(Struct, tag_field="subject", tag="decision"):
    id: str
    epoch: int
    epoch_hash: str
    request: Open

    def of(self, committee: Committee, guard: Guard | None = None) -> Decision:
        return Decision(committee, self.request, self.epoch_hash, guard)


class ProposalItem(Struct, tag_field="subject", tag="proposal"):
    seen: ProposalView


class _Ending(Struct):
    proof: Certificate
    roster: RosterHistory | None
    clearance: str | None
    held: dict[str, Any] | None


@dataclass(frozen=True)
class Decision(_Item[Open, Tally]):
    subject = "decision"

    guard: Guard | None = field(default=None, compare=False, repr=False)
    """Present if an inbox stream gave it."""

    def sign_vote(self, choice: Choice, signer: Signer, *, reason: str | None = None) -> Vote:
        """Signs without sending, for `Client.batch`. Only a rejection may have a `reason`."""
        vote = self._signed(choice, signer, reason)
        if choice == "approve":
            (self.guard.cover if self.guard else exempt)(vote)
        return vote

    def reject(self, signer: Signer, *, reason: str | None = None) -> Tally:
        """`reason` is one line of up to 280 bytes. It is signed, and all who read this see it."""
        vote = self.sign_vote("reject", signer, reason=reason)
        return cast(Tally, self.committee.client.submit(vote))

    def stop(self, stopper: Signer) -> Tally:
        """Ends it for good, even after this key's approval. Its reference then stays taken.

        If the stopper opened it, this is a plain withdrawal, which lets it be opened again.
        """
        return self._vote("withdraw", stopper)

    @property
    def payload(self) -> bytes:
        return self.request.payload

    @property
    def reference(self) -> str | None:
        return self.request.reference

    @property
    def rule(self) -> str | None:
        """Its opener chose this, so check that it is the right one for the payload."""
        return self.request.rule

    def status(self) -> DecisionView:
        """The votes so far, on the server's word."""
        return self._read(DecisionView)

    def wait(self, timeout: float | None = None) -> Certificate:
        """Waits for the end, and returns its verified certificate. Check the `outcome`.

        Raises `Held` for an approval that must not be acted on now, and `Invalid` if nobody gave
        the committee's genesis.
        """
        waits_ms, ending = self._waits_ms(timeout), None
        while not ending:
            ending = self.committee._poll("ending", _Ending, item=self._sought(next(waits_ms)))
        certificate = replace(ending.proof, roster=ending.roster or UNSET)
        if ending.clearance in ("frozen", "revoked"):
            raise Held(certificate, ending.clearance, ending.held or {})
        return certificate


@dataclass(frozen=True)
class Rotation(_Item[Proposal, ProposalView]):
    subject = "proposal"

    seen: ProposalView | None = field(default=None, compare=False, repr=False)
    """How it stood when an inbox stream gave it, on the server's word."""

    @property
    def next(self) -> Epoch:
        return self.request.next

    def sign_vote(self, choice: Choice, signer: Signer) -> Vote:
        """Signs without sending, for `Client.batch`."""
        if choice == "approve":
            self.committee.check_added_keys(self.next)
            self.committee._run("check_policy", bool, next=self.next)
        return super().sign_vote(choice, signer)

    def veto(self, signer: Signer) -> ProposalView:
        """Votes to stop a proposal that has to wait, even one that this key approved."""
        return self._vote("veto", signer)

    def parent(self) -> Epoch:
        """The epoch that it would replace, to compare with `next`."""
        return self.committee.epoch_at(self.next.number - 1)

    def status(self) -> ProposalView:
        """The votes so far, on the server's word."""
        return self._read(ProposalView)

    def wait(self, timeout: float | None = None) -> ProposalView:
        """Waits for the end. If it is `executed`, `next` was found in the verified chain."""
        waits_ms = self._waits_ms(timeout)
        while True:
            it = self.committee._run("rotation", ProposalItem, item=self._sought(next(waits_ms)))
            if it.seen.outcome != "open":
                return it.seen
