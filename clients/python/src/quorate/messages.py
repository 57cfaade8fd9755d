"""Signed requests and proofs, with the bytes that each signature covers.

Ids and hashes are properties, never fields, so nothing here can be signed on a server's word.
"""

from __future__ import annotations

import secrets
import time
from collections.abc import Iterable
from datetime import timedelta
from functools import cached_property
from typing import Literal, TypeVar
from weakref import WeakValueDictionary

from msgspec import Struct, field

from .core import call, message
from .encoding import GenerationId, Hash, Hex, Id, Name, Nonce, PublicKey, Signature, check_key
from .epochs import MILLISECOND, Epoch, Signable
from .errors import Invalid
from .keys import Signer, signature_by

Subject = Literal["decision", "proposal"]
Choice = Literal["approve", "reject", "withdraw", "veto"]
DecisionOutcome = Literal[
    "open", "approved", "rejected", "withdrawn", "expired", "interrupted", "unrecognized"
]
ProposalOutcome = Literal[
    "open",
    "executed",
    "rejected",
    "withdrawn",
    "expired",
    "stale",
    "interrupted",
    "vetoed",
    "barred",
    "unrecognized",
]
"""An item that is `unrecognized` has ended in a way that only a newer release knows."""


class _Digest(Struct):
    id: str
    message: str


class Terms(Signable, frozen=True, omit_defaults=True):
    """What makes a request usable once and for a limited time."""

    generation: int
    nonce: Nonce
    submit_by_ms: int
    deadline_ms: int
    generation_id: GenerationId | None = None
    """Without it, the request can run again if its shard draws a lost generation's number."""

    @classmethod
    def fresh(
        cls,
        generation: int,
        life: timedelta,
        submit_within: timedelta,
        generation_id: str | None = None,
    ) -> Terms:
        now = time.time_ns() // 1_000_000
        submit_by = now + min(submit_within, life) // MILLISECOND
        deadline = now + life // MILLISECOND
        return cls(generation, secrets.token_hex(16), submit_by, deadline, generation_id)


def check_reference(reference: str) -> str:
    return call("check_reference", str, reference=reference)


class Open(Signable, frozen=True, dict=True, omit_defaults=True):
    committee: Name
    genesis: Hash
    opener: PublicKey
    terms: Terms
    payload_hex: Hex = field(name="payload")
    reference: str | None = None
    rule: Name | None = None

    def __post_init__(self) -> None:
        if self.reference is not None:
            check_reference(self.reference)

    @property
    def payload(self) -> bytes:
        return bytes.fromhex(self.payload_hex)

    @cached_property
    def _digest(self) -> _Digest:
        return call("open", _Digest, open=self)

    @property
    def id(self) -> str:
        return self._digest.id

    @property
    def message(self) -> bytes:
        return bytes.fromhex(self._digest.message)


class SignedOpen(Signable, frozen=True, weakref=True):
    body: Open
    signature: Signature


class Proposal(Signable, frozen=True, dict=True):
    next: Epoch
    proposer: PublicKey
    terms: Terms

    @cached_property
    def id(self) -> str:
        return call("proposal", _Digest, proposal=self).id

    @property
    def message(self) -> bytes:
        return bytes.fromhex(call("proposal", _Digest, proposal=self).message)


class SignedProposal(Signable, frozen=True, weakref=True):
    body: Proposal
    signature: Signature


class Vote(Signable, frozen=True, weakref=True):
    committee: Name
    subject: Subject
    id: Id
    epoch_hash: Hash
    choice: Choice
    voter: PublicKey
    signature: Signature


def transfer(amount: str, to: str) -> bytes:
    """The payload that pays an amount, such as `"20 ETH"`, to an address."""
    return message("transfer", amount=amount, to=to)


def vote_message(subject: Subject, epoch_hash: str, id: str, choice: Choice) -> bytes:
    return message("vote_message", subject=subject, epoch_hash=epoch_hash, id=id, choice=choice)


class Endorsement(Signable, frozen=True):
    """One key's signature over a message that the context gives."""

    key: PublicKey
    signature: Signature

    @classmethod
    def by(cls, signer: Signer, message: bytes) -> Endorsement:
        return cls(signer.public_key, signature_by(signer, message))


class Report(Signable, frozen=True, weakref=True, omit_defaults=True):
    """A member's or a guardian's word that a key is stolen. Nobody can withdraw or reject it."""

    committee: Name
    genesis: Hash
    since: int
    stolen: PublicKey
    reporter: PublicKey
    signature: Signature
    pardon: Hash | None = None

    @classmethod
    def signed(cls, epoch: Epoch, stolen: str, reporter: Signer) -> Report:
        """`epoch` is any since the committee's last pardon."""
        it = call("report", dict, epoch=epoch, stolen=check_key(stolen))
        by = Endorsement.by(reporter, bytes.fromhex(it["message"]))
        place = (epoch.committee, epoch.genesis_hash, it["since"])
        return unsent(cls(*place, stolen, by.key, by.signature, it["pardon"]))


class Approved(Signable, frozen=True, weakref=True):
    """A proposal with all its approvals, which is applied in one step or refused."""

    proposal: SignedProposal
    approvals: tuple[Endorsement, ...]


class Genesis(Signable, frozen=True, weakref=True, omit_defaults=True):
    epoch: Epoch
    founders: tuple[Endorsement, ...]
    activated_ms: int | None = None

    @classmethod
    def signed(cls, epoch: Epoch, founders: Iterable[Signer]) -> Genesis:
        call("check_new", bool, epoch=epoch)
        message = epoch.founding_message
        return unsent(cls(epoch, tuple(Endorsement.by(key, message) for key in founders)))


class Wait(Signable, frozen=True):
    """How a rotation or a recovery sat out its delay."""

    approved_ms: int
    vetoes: tuple[Endorsement, ...]


class PassedProposal(Signable, frozen=True, omit_defaults=True):
    proposal: SignedProposal
    approvals: tuple[Endorsement, ...]
    wait: Wait | None = None
    activated_ms: int | None = None


class Stop(Signable, frozen=True, omit_defaults=True):
    """A freeze, and the reports that made it."""

    epoch: Epoch
    reports: tuple[Endorsement, ...]
    activated_ms: int | None = None


class Link(Signable, frozen=True, omit_defaults=True):
    """An epoch with the signatures that made it. Exactly one field is set."""

    genesis: Genesis | None = None
    rotation: PassedProposal | None = None
    stop: Stop | None = None

    def __post_init__(self) -> None:
        if (self.genesis, self.rotation, self.stop).count(None) != 2:
            raise Invalid("a link is either a genesis, a rotation or a stop")

    @property
    def epoch(self) -> Epoch:
        if self.rotation:
            return self.rotation.proposal.body.next
        made = self.genesis or self.stop
        assert made
        return made.epoch

    @property
    def activated_ms(self) -> int | None:
        """Only in a chain that was read with its times, and not if version 0.1.0 activated it."""
        made = self.rotation or self.genesis or self.stop
        return made.activated_ms if made else None


def epoch_receipt_message(epoch: Epoch) -> bytes:
    return message("epoch_receipt_message", epoch=epoch)


Request = Genesis | SignedOpen | SignedProposal | Vote | Report | Approved
_R = TypeVar("_R", bound=Request)

_unsent: WeakValueDictionary[int, Request] = WeakValueDictionary()


def unsent(request: _R) -> _R:
    """Notes that no copy of a request is on its way: it was just signed, or each was answered."""
    _unsent[id(request)] = request
    return request


def begin_sending(request: Request) -> bool:
    """Whether this is sure to be the only copy. Of a request read from a file, nobody knows."""
    return _unsent.pop(id(request), None) is not None
