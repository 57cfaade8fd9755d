"""A committee, pinned to its genesis and to the chain verified so far.

The chain only grows, so no answer can move a `Committee` to a fork or back to an older epoch.
"""

from __future__ import annotations

import secrets
import time
from collections.abc import Iterable, Sequence
from datetime import timedelta
from itertools import repeat
from typing import TYPE_CHECKING, Any, Generic, TypeVar, cast

from msgspec import UNSET, Raw, Struct
from msgspec.structs import replace

from .core import call
from .encoding import check_id
from .epochs import MILLISECOND, Epoch
from .errors import Failure, Invalid, Unknown
from .items import Decision, DecisionItem, ProposalItem, Rotation
from .keys import Signer, signature_by
from .lists import History
from .messages import (
    Approved,
    Endorsement,
    Open,
    Proposal,
    Report,
    SignedOpen,
    SignedProposal,
    Subject,
    Terms,
    unsent,
)
from .proofs import Certificate, Chain
from .roster import RosterHistory
from .views import Opened, Reports
from .watch import Pending, Watch, pending

if TYPE_CHECKING:
    from .client import Client

T = TypeVar("T")


class _Portable(Struct, Generic[T]):
    proof: T
    roster: RosterHistory | None


def _with_nonce(terms: Terms) -> Terms:
    return replace(terms, nonce=secrets.token_hex(16))


class Committee:
    """Get one from `Client.committee` or `Client.found`, and keep it. Threads may share it."""

    def __init__(self, client: Client, trusted: Epoch, _handle: int | None = None) -> None:
        self.client = client
        self.name = trusted.committee
        self.genesis = trusted.genesis_hash
        self._head = trusted
        self._handle = client.core.tie(
            _handle or client.core.run("trusting", int, epoch=trusted), self
        )

    @classmethod
    def _held(cls, client: Client, handle: int) -> Committee:
        return cls(client, client.core.run("head", Epoch, committee=handle), handle)

    def __repr__(self) -> str:
        return f"<Committee {self.name} at epoch {self.epoch.number}>"

    @property
    def epoch(self) -> Epoch:
        """The last verified epoch. Save it, and pass it as `trusted` on the next run."""
        known = self._head
        self._head = head = self._poll("head", Epoch, unless=known.hash) or known
        return head

    def refresh(self) -> Epoch:
        """Verifies any newer epochs, and returns the live one."""
        self._run("live", Raw)
        return self.epoch

    def epoch_at(self, number: int) -> Epoch:
        return self._run("epoch", Epoch, number=number)

    def check_activated(self, number: int, epoch_hash: str) -> None:
        """Raises `Invalid` unless the chain holds this epoch."""
        self._run("check_activated", bool, number=number, hash=epoch_hash)

    def chain(self, *, times: bool = False) -> Chain:
        """The whole chain, verified afresh, to hand to an offline verifier.

        With `times`, each link has its `activated_ms`.
        """
        it = self._run("chain", _Portable[Chain], times=times)
        return replace(it.proof, roster=it.roster or UNSET)

    def open(
        self,
        payload: bytes,
        opener: Signer,
        *,
        life: timedelta | None = None,
        reference: str | None = None,
        no_reference: bool = False,
        rule: str | None = None,
    ) -> Decision:
        """Opens a decision. This is not a vote.

        `reference` is your own id for it. If a decision that is open, approved or interrupted has
        that, you are given that decision, or `ReferenceTaken` if it has another payload or rule.
        So you are if that decision was stopped, or if its opener withdrew the same payload and the
        committee has not rotated since it opened.
        It is required, unless you pass `no_reference=True`. A program that is then killed and run
        again makes two decisions, and both can be approved.
        `rule` names the rule that judges it, if the committee has rules.
        """
        _check_opening(reference, no_reference)
        request = self._sign_open(payload, reference, opener, self._terms("decision", life), rule)
        return self._opened(request, cast(Opened, self.client.submit(request)))

    def open_many(
        self,
        payloads: Iterable[bytes],
        opener: Signer,
        *,
        life: timedelta | None = None,
        references: Iterable[str] | None = None,
        no_reference: bool = False,
        rule: str | None = None,
    ) -> list[Decision | Failure]:
        """Opens decisions in batches, and gives each one's result in its place.

        As with `open`, each needs a reference unless you pass `no_reference=True`.
        """
        pairs: list[tuple[bytes, str | None]] = list(
            zip(payloads, repeat(None))
            if references is None
            else zip(payloads, references, strict=True)
        )
        for _, reference in pairs:
            _check_opening(reference, no_reference)
        terms = self._terms("decision", life)
        # All are signed first, so that a bad payload cannot strand decisions already sent.
        requests = [self._sign_open(*pair, opener, terms, rule) for pair in pairs]
        results: list[Decision | Failure] = []
        for request, answer in zip(requests, self.client.batch(requests), strict=True):
            try:
                results.append(
                    self._opened(request, answer)
                    if isinstance(answer, Opened)
                    else cast(Failure, answer)
                )
            except Unknown as unknown:
                results.append(unknown)
        return results

    def decision(self, id: str) -> Decision:
        """Fetches and verifies a decision, to review and vote on."""
        return self._run("decision", DecisionItem, id=check_id(id)).of(self)

    def find(self, reference: str) -> Decision:
        """Fetches and verifies the latest decision that has this reference."""
        return self._run("find", DecisionItem, reference=reference).of(self)

    def certificate(self, id: str) -> Certificate:
        """The verified proof of where a decision stands, to hand to an offline verifier.

        It does not say whether an approval may be acted on. `Decision.wait` does.
        """
        it = self._run("certificate", _Portable[Certificate], id=check_id(id), portable=True)
        return replace(it.proof, roster=it.roster or UNSET)

    def verify(self, certificate: Certificate) -> None:
        """Raises `Invalid` unless it is a sound certificate of this committee.

        That includes an approval whose receipt is by a node that is known to have left.
        """
        self._run("verify", str, certificate=certificate._bare())

    def propose(self, next: Epoch, proposer: Signer, *, life: timedelta | None = None) -> Rotation:
        """Proposes `committee.epoch.successor(config)`. This is not a vote.

        It takes an epoch rather than a `Config`, so that a change which was worked out before a
        rival rotation is refused as `Stale` and cannot undo that rotation.
        """
        signed = self.sign_proposal(next, proposer, life=life)
        rotation = self._rotation(signed.body)
        self.client.submit(signed)
        return rotation

    def sign_proposal(
        self, next: Epoch, proposer: Signer, *, life: timedelta | None = None
    ) -> SignedProposal:
        """Signs without sending, so that approvals can be gathered for an `Approved`."""
        call("check_new", bool, epoch=next)
        self.check_added_keys(next)
        self._run("check_policy", bool, next=next)
        terms = _with_nonce(self._terms("proposal", life))
        body = self._rotation(Proposal(next, proposer.public_key, terms)).request
        return unsent(SignedProposal(body, signature_by(proposer, body.message)))

    def enact(self, next: Epoch, signers: Sequence[Signer]) -> Rotation:
        """Sends a proposal by the first of `signers` with the approvals of them all, in one step.

        Nobody can withdraw, reject or crowd it out. It executes, or begins its wait.
        """
        if not signers:
            raise Invalid("an enactment needs signers")
        signed = self.sign_proposal(next, signers[0])
        rotation = self._rotation(signed.body)
        votes = [rotation.sign_vote("approve", signer) for signer in signers]
        approvals = tuple(Endorsement(vote.voter, vote.signature) for vote in votes)
        self.client.submit(unsent(Approved(signed, approvals)))
        return rotation

    def report(self, stolen: str, reporter: Signer) -> Reports:
        """Reports that a key is stolen. If there are now enough, the reply's epoch is frozen."""
        request = Report.signed(self.refresh(), stolen, reporter)
        reports = cast(Reports, self.client.submit(request))
        try:
            self.check_activated(reports.epoch.number, reports.epoch.hash)
        except (Failure, Invalid) as failure:
            raise Unknown.about(request, failure) from None
        return reports

    def reports(self) -> Reports:
        """What a thaw must settle. Its epoch is verified, and the rest is the server's word."""
        return self._run("reports", Reports)

    def check_added_keys(self, next: Epoch) -> None:
        """Raises `Invalid` if it seats a key that a full list of revoked keys stands for.

        The service refuses that too, but a node of release 0.5.0 does not.
        """
        self._run("check_added_keys", bool, next=next)

    def rotation(self, id: str) -> Rotation:
        """Fetches and verifies a proposal, to review and vote on."""
        body = self._run("rotation", ProposalItem, item={"id": check_id(id)}).seen.proposal.body
        return Rotation(self, body, body.next.parent)

    def rotation_of(self, signed: SignedProposal) -> Rotation:
        """Verifies a proposal that came some other way."""
        self._run("check_proposal", bool, proposal=signed)
        return Rotation(self, signed.body, signed.body.next.parent)

    def pending(self) -> Pending:
        return pending(self.client, committee=self.name)

    def history(self, *, since_ms: int | None = None) -> History:
        """Every decision and proposal that is still kept. Its `gaps` say what may be missing.

        With `since_ms` it holds at least all that opened from then on, or raises `PastRetention`
        or `Interrupted`.
        """
        return History(self.client.core, self.name, since_ms)

    def watch(self) -> Watch:
        """Events from now on."""
        return self.client.watch(self.pending().position)

    def _sign_open(
        self,
        payload: bytes,
        reference: str | None,
        opener: Signer,
        terms: Terms,
        rule: str | None,
    ) -> SignedOpen:
        terms = _with_nonce(terms)
        body = Open(
            self.name, self.genesis, opener.public_key, terms, payload.hex(), reference, rule
        )
        return unsent(SignedOpen(body, signature_by(opener, body.message, body)))

    def _terms(self, subject: Subject, life: timedelta | None) -> Terms:
        timing = {
            "subject": subject,
            "max_life_ms": self.client.network.limits.max_life_ms,
            "now_ms": time.time_ns() // 1_000_000,
            "life_ms": None if life is None else life // MILLISECOND,
            "submit_within_ms": self.client.submit_within // MILLISECOND,
        }
        terms = self._run("terms", Terms, timing=timing)
        self._head = self.epoch
        return terms

    def _opened(self, request: SignedOpen, reply: Opened) -> Decision:
        # Nearly all open as they were sent, under the last verified epoch.
        if reply.id in (None, request.body.id) and reply.epoch_hash == self._head.hash:
            return Decision(self, request.body, reply.epoch_hash)
        try:
            return self._run("opened", DecisionItem, open=request.body, reply=reply).of(self)
        except (Failure, Invalid) as failure:
            # The decision did open, so a failure to read its epoch must not pass for a refusal.
            raise Unknown.about(request, failure) from None

    def _rotation(self, proposal: Proposal) -> Rotation:
        self._run("check_next", bool, next=proposal.next)
        return Rotation(self, proposal, proposal.next.parent)

    def _run(self, operation: str, kind: type[T], **arguments: Any) -> T:
        return self.client.core.run(operation, kind, committee=self._handle, **arguments)

    def _poll(self, operation: str, kind: type[T], **arguments: Any) -> T | None:
        return self.client.core.poll(operation, kind, committee=self._handle, **arguments)


def _check_opening(reference: str | None, no_reference: bool) -> None:
    opt_out = "`no_reference=True`"
    call("check_opening", bool, reference=reference, no_reference=no_reference, opt_out=opt_out)
