"""A committee, pinned to its genesis and to the chain verified so far.

The chain only grows, so no answer can move a `Committee` to a fork or back to an older epoch.
"""

from __future__ import annotations

import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import timedelta
from itertools import repeat
from typing import TYPE_CHECKING, cast
from urllib.parse import quote

from msgspec import UNSET
from msgspec.structs import replace

from .encoding import check_id
from .epochs import MAX_REVOKED, MILLISECOND, Epoch
from .errors import CursorExpired, Failure, Invalid, Unknown
from .items import Decision, Rotation
from .keys import Signer, check_enrollable, check_signature, signature_by
from .lists import PAGE, History, chain_page
from .messages import (
    Approved,
    Endorsement,
    Open,
    Proposal,
    Report,
    SignedOpen,
    SignedProposal,
    Terms,
    check_reference,
    unsent,
)
from .position import Position
from .proofs import Certificate, Chain
from .streams import Stream
from .transport import attempts
from .verify import VerifiedChain, verify_certificate, verify_chain, verify_page
from .views import DecisionView, LiveEpoch, Opened, ProposalView, Reports
from .watch import Pending, Watch

if TYPE_CHECKING:
    from .client import Client

DECISION_LIFE = timedelta(days=1)
PROPOSAL_LIFE = timedelta(days=3)


class Committee:
    """Get one from `Client.committee` or `Client.found`, and keep it. Threads may share it."""

    def __init__(self, client: Client, trusted: Epoch) -> None:
        self.client = client
        self.name = trusted.committee
        self.genesis = trusted.genesis_hash
        self._path = f"/committees/{self.name}"
        self._chain = VerifiedChain.trusting(trusted)
        self._growing = threading.Lock()

    def __repr__(self) -> str:
        return f"<Committee {self.name} at epoch {self.epoch.number}>"

    @property
    def epoch(self) -> Epoch:
        """The last verified epoch. Save it, and pass it as `trusted` on the next run."""
        return self._chain.head

    def refresh(self) -> Epoch:
        """Verifies any newer epochs, and returns the live one."""
        self._read_live()
        return self.epoch

    def epoch_at(self, number: int) -> Epoch:
        if number == (head := self.epoch).number:
            return head
        epoch = chain_page(self.client.transport, self.name, number, 1).links[0].epoch
        self.check_activated(number, epoch.hash)
        return epoch

    def check_activated(self, number: int, epoch_hash: str) -> None:
        """Raises `Invalid` unless the chain holds this epoch."""
        if not self._reach(number).holds(number, epoch_hash):
            raise Invalid(f"that is not epoch {number} of the verified chain of {self.name}")

    def chain(self, *, times: bool = False) -> Chain:
        """The whole chain, verified afresh, to hand to an offline verifier.

        With `times`, each link has its `activated_ms`.
        """
        pages = list(self._pages(1, self.refresh().number, times))
        links = tuple(link for page in pages for link in page.links)
        dated = tuple(each for page in pages for each in page.time_receipts)
        births = tuple(dict.fromkeys(each for page in pages for each in page.births))
        roster = self.client.roster
        # Each page may have come from another node.
        histories = [roster.history_for(page.receipt) for page in pages]
        history = max(histories, key=lambda each: len(each.orders) if each else -1)
        chain = Chain(links, pages[-1].receipt, len(links), time_receipts=dated, births=births)
        verified = verify_chain(chain, roster.trust_for(chain.receipt), genesis=self.genesis)
        self.check_activated(verified.head.number, verified.head.hash)
        return replace(chain, roster=history)

    def open(
        self,
        payload: bytes,
        opener: Signer,
        *,
        life: timedelta | None = None,
        reference: str | None = None,
    ) -> Decision:
        """Opens a decision. This is not a vote.

        `reference` is your own id for it. If a decision that is open, approved or interrupted has
        that, you are given that decision, or `ReferenceTaken` if it has another payload.
        """
        request = self._sign_open(payload, reference, opener, self._read_live(), life)
        return self._opened(request, cast(Opened, self.client.submit(request)))

    def open_many(
        self,
        payloads: Iterable[bytes],
        opener: Signer,
        *,
        life: timedelta | None = None,
        references: Iterable[str] | None = None,
    ) -> list[Decision | Failure]:
        """Opens decisions in batches, and gives each one's result in its place."""
        live = self._read_live()
        pairs: Iterable[tuple[bytes, str | None]] = (
            zip(payloads, repeat(None))
            if references is None
            else zip(payloads, references, strict=True)
        )
        # All are signed first, so that a bad payload cannot strand decisions already sent.
        requests = [self._sign_open(*pair, opener, live, life) for pair in pairs]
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
        certificate = self._certificate(id)
        return Decision(self, certificate.open.body, certificate.epoch.hash)

    def find(self, reference: str) -> Decision:
        """Fetches and verifies the latest decision that has this reference."""
        # With its dots escaped too, no library takes it for a step up the path.
        escaped = quote(check_reference(reference), safe="").replace(".", "%2E")
        view = self.client.transport.get(f"{self._path}/references/{escaped}", DecisionView)
        decision = self.decision(view.id)
        if decision.reference != reference:
            raise Invalid("the answer holds a decision with another reference")
        return decision

    def certificate(self, id: str) -> Certificate:
        """The verified proof of where a decision stands, to hand to an offline verifier.

        It does not say whether an approval may be acted on. `Decision.wait` does.
        """
        certificate = self._certificate(id)
        roster = self.client.roster.history_for(certificate.receipt)
        return replace(certificate, roster=roster, held_as=UNSET)

    def verify(self, certificate: Certificate) -> None:
        """Raises `Invalid` unless it is a sound certificate of this committee."""
        chain = self._reach(certificate.epoch.number)
        verify_certificate(certificate, chain, self.client.roster.trust_for(certificate.receipt))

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
        next.config.check_new()
        self.check_added_keys(next)
        terms = self._terms(self._read_live(), life, PROPOSAL_LIFE)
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
        except Failure as failure:
            raise Unknown.about(request, failure) from None
        return reports

    def reports(self) -> Reports:
        """What a thaw must settle. Its epoch is verified, and the rest is the server's word."""
        reports = self.client.transport.get(f"{self._path}/reports", Reports)
        self.check_activated(reports.epoch.number, reports.epoch.hash)
        return reports

    def check_added_keys(self, next: Epoch) -> None:
        """Raises `Invalid` if it seats a key that a full list of revoked keys stands for.

        The service refuses that too, but a node of release 0.5.0 does not.
        """
        if len(next.config.revoked) < MAX_REVOKED:
            return
        *earlier, parent = (link.epoch.config for link in self.chain().links[: next.number - 1])
        added = set(next.config.keys) - set(parent.keys)
        if len(parent.revoked) == MAX_REVOKED and any(added & set(it.keys) for it in earlier):
            raise Invalid("a key that left under a full list can never have a seat again")

    def rotation(self, id: str) -> Rotation:
        """Fetches and verifies a proposal, to review and vote on."""
        path = f"{self._path}/proposals/{check_id(id)}"
        signed = self.client.transport.get(path, ProposalView).proposal
        if signed.body.id != id:
            raise Invalid("the answer holds another proposal")
        return self.rotation_of(signed)

    def rotation_of(self, signed: SignedProposal) -> Rotation:
        """Verifies a proposal that came some other way."""
        check_signature(signed.body.proposer, signed.body.message, signed.signature)
        return self._rotation(signed.body)

    def pending(self) -> Pending:
        stream = Stream(self.client, self.name)
        for _ in attempts(self.client.transport.deadline()):
            cursor = stream.events().cursor
            # The cursor expires if the shard restarts meanwhile.
            with suppress(CursorExpired):
                memory, views = stream.survey(cursor)
                return Pending(
                    [view for view in views if isinstance(view, DecisionView)],
                    [view for view in views if isinstance(view, ProposalView)],
                    Position((cursor,), committee=self.name, memories=(memory,)),
                )
        raise Unknown("incomplete", "events passed faster than the list could be read")

    def history(self, *, since_ms: int | None = None) -> History:
        """Every decision and proposal that is still kept. Its `gaps` say what may be missing.

        With `since_ms` it holds at least all that opened from then on, or raises `PastRetention`
        or `Interrupted`.
        """
        return History(self.client.transport, self.name, since_ms)

    def watch(self) -> Watch:
        """Events from now on."""
        return self.client.watch(self.pending().position)

    def _certificate(self, id: str) -> Certificate:
        path = f"{self._path}/decisions/{check_id(id)}/certificate"
        certificate = self.client.transport.get(path, Certificate)
        if certificate.id != id:
            raise Invalid("the certificate is that of another decision")
        self.verify(certificate)
        return certificate

    def _sign_open(
        self,
        payload: bytes,
        reference: str | None,
        opener: Signer,
        live: LiveEpoch,
        life: timedelta | None,
    ) -> SignedOpen:
        terms = self._terms(live, life, DECISION_LIFE)
        body = Open(self.name, self.genesis, opener.public_key, terms, payload.hex(), reference)
        return unsent(SignedOpen(body, signature_by(opener, body.message)))

    def _terms(self, live: LiveEpoch, life: timedelta | None, usual: timedelta) -> Terms:
        if life is None:
            longest = min(self.epoch.config.max_life_ms, self.client.network.limits.max_life_ms)
            # A tenth is left over, in case this clock is ahead of the service's.
            life = min(usual // MILLISECOND, longest * 9 // 10) * MILLISECOND
        return Terms.fresh(live.generation, life, self.client.submit_within, live.generation_id)

    def _opened(self, request: SignedOpen, reply: Opened) -> Decision:
        try:
            if reply.id not in (None, request.body.id):
                return self._first_opened(request.body, reply.id)
            self.check_activated(reply.tally.epoch, reply.epoch_hash)
        except Failure as failure:
            # The decision did open, so a failure to read its epoch must not pass for a refusal.
            raise Unknown.about(request, failure) from None
        return Decision(self, request.body, reply.epoch_hash)

    def _first_opened(self, again: Open, id: str) -> Decision:
        first = self.decision(id)
        if first.reference is None or (first.reference, first.payload) != (
            again.reference,
            again.payload,
        ):
            raise Invalid("the answer holds a decision with another reference or payload")
        return first

    def _rotation(self, proposal: Proposal) -> Rotation:
        epoch = proposal.next
        ours = (self.epoch.network, self.name, self.genesis)
        if (epoch.network, epoch.committee, epoch.genesis) != ours:
            raise Invalid(f"the proposed epoch does not continue the chain of {self.name}")
        self.check_activated(epoch.number - 1, epoch.parent)
        for key in epoch.config.keys:
            check_enrollable(key)
        return Rotation(self, proposal, epoch.parent)

    def _read_live(self) -> LiveEpoch:
        known = self.epoch.number
        live = self.client.transport.get(self._path, LiveEpoch)
        if live.genesis != self.genesis:
            raise Invalid(f"{self.name} has another genesis, {live.genesis}")
        if live.epoch < known:
            raise Invalid(f"{self.name} is said to be at epoch {live.epoch}, but reached {known}")
        self.check_activated(live.epoch, live.hash)
        return live

    def _reach(self, number: int) -> VerifiedChain:
        """Grows the verified chain, at either end, until it spans `number`."""
        if (chain := self._chain).first <= number <= chain.head.number:
            return chain
        with self._growing:
            chain = self._chain
            if number > chain.head.number:
                for page in self._pages(chain.head.number + 1, number):
                    trust = self.client.roster.trust_for(page.receipt)
                    newer = verify_page(page, trust, trusted=chain.head)
                    self._chain = chain = VerifiedChain(newer.head, chain.hashes + newer.hashes[1:])
            elif 1 <= number < chain.first:
                self._chain = self._with_ancestors(chain, number)
            return self._chain

    def _with_ancestors(self, chain: VerifiedChain, start: int) -> VerifiedChain:
        """An activated epoch's hash vouches for all before it, so no signature needs checking."""
        hashes: list[str] = []
        for page in self._pages(start, chain.first):
            for link in page.links:
                if hashes and link.epoch.parent != hashes[-1]:
                    raise Invalid(f"the chain of {self.name} breaks at epoch {link.epoch.number}")
                hashes.append(link.epoch.hash)
        if hashes[-1] != chain.hashes[0]:
            raise Invalid(f"the chain of {self.name} does not lead to the trusted epoch")
        return VerifiedChain(chain.head, (*hashes[:-1], *chain.hashes))

    def _pages(self, first: int, last: int, times: bool = False) -> Iterator[Chain]:
        """Fetches each page while the caller verifies the one before."""

        def fetch(start: int) -> Chain:
            limit = min(last - start + 1, PAGE)
            return chain_page(self.client.transport, self.name, start, limit, times)

        page = fetch(first)
        with ThreadPoolExecutor(1) as ahead:
            while (first := first + len(page.links)) <= last:
                coming = ahead.submit(fetch, first)
                yield page
                page = coming.result()
        yield page
