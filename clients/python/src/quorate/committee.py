"""A committee, pinned to its genesis and to the chain verified so far.

The chain only grows, so no answer can move a `Committee` to a fork or back to an older epoch.
"""

from __future__ import annotations

import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from typing import TYPE_CHECKING, cast

from .encoding import check_id
from .epochs import MILLISECOND, Epoch
from .errors import Failure, Invalid, Unknown
from .items import Decision, Rotation
from .keys import Signer, check_enrollable, check_signature, signature_by
from .messages import Certificate, Chain, Open, Proposal, SignedOpen, SignedProposal, Terms
from .transport import Transport
from .verify import VerifiedChain, verify_certificate, verify_chain
from .views import DecisionView, EventPage, LiveEpoch, Opened, ProposalView
from .watch import PAGE, Pending, Position, Watch, all_items, item_pages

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

    def chain(self) -> Chain:
        """The whole chain, verified afresh, to hand to an offline verifier."""
        pages = list(self._pages(1, self.refresh().number))
        links = tuple(link for page in pages for link in page.links)
        chain = Chain(links, pages[-1].receipt, pages[-1].live)
        verified = verify_chain(chain, self.client.trust, genesis=self.genesis)
        self.check_activated(verified.head.number, verified.head.hash)
        return chain

    def open(self, payload: bytes, opener: Signer, *, life: timedelta | None = None) -> Decision:
        """Opens a decision. This is not a vote."""
        request = self._sign_open(payload, opener, self._read_live().generation, life)
        return self._opened(request, cast(Opened, self.client.submit(request)))

    def open_many(
        self, payloads: Iterable[bytes], opener: Signer, *, life: timedelta | None = None
    ) -> list[Decision | Failure]:
        """Opens decisions in batches, and gives each one's result in its place."""
        generation = self._read_live().generation
        # All are signed first, so that a bad payload cannot strand decisions already sent.
        requests = [self._sign_open(payload, opener, generation, life) for payload in payloads]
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
        certificate = self.certificate(id)
        return Decision(self, certificate.open.body, certificate.epoch.hash)

    def certificate(self, id: str) -> Certificate:
        """The verified proof of where a decision stands."""
        path = f"{self._path}/decisions/{check_id(id)}/certificate"
        certificate = self.client.transport.get(path, Certificate)
        if certificate.id != id:
            raise Invalid("the certificate is that of another decision")
        verify_certificate(certificate, self._reach(certificate.epoch.number), self.client.trust)
        return certificate

    def propose(self, next: Epoch, proposer: Signer, *, life: timedelta | None = None) -> Rotation:
        """Proposes `committee.epoch.successor(config)`. This is not a vote.

        It takes an epoch rather than a `Config`, so that a change which was worked out before a
        rival rotation is refused as `Stale` and cannot undo that rotation.
        """
        terms = self._terms(self._read_live().generation, life, PROPOSAL_LIFE)
        body = Proposal(next, proposer.public_key, terms)
        rotation = self._rotation(body)
        self.client.submit(SignedProposal(body, signature_by(proposer, body.message)))
        return rotation

    def rotation(self, id: str) -> Rotation:
        """Fetches and verifies a proposal, to review and vote on."""
        path = f"{self._path}/proposals/{check_id(id)}"
        signed = self.client.transport.get(path, ProposalView).proposal
        if signed.body.id != id:
            raise Invalid("the answer holds another proposal")
        check_signature(signed.body.proposer, signed.body.message, signed.signature)
        return self._rotation(signed.body)

    def pending(self) -> Pending:
        items = all_items(self.client.transport, f"{self._path}/pending")
        position = Position((items.cursor,), committee=self.name)
        return Pending(list(items.decisions), list(items.proposals), position)

    def history(self) -> Iterator[DecisionView | ProposalView]:
        """Every decision and proposal that is still kept, on the server's word."""
        for page in item_pages(self.client.transport, f"{self._path}/history"):
            yield from page.decisions
            yield from page.proposals

    def watch(self) -> Watch:
        """Events from now on."""
        cursor = self.client.transport.get(f"{self._path}/events", EventPage).cursor
        return self.client.watch(Position((cursor,), committee=self.name))

    def _sign_open(
        self, payload: bytes, opener: Signer, generation: int, life: timedelta | None
    ) -> SignedOpen:
        terms = self._terms(generation, life, DECISION_LIFE)
        body = Open(self.name, self.genesis, opener.public_key, terms, payload.hex())
        return SignedOpen(body, signature_by(opener, body.message))

    def _terms(self, generation: int, life: timedelta | None, usual: timedelta) -> Terms:
        if life is None:
            longest = min(self.epoch.config.max_life_ms, self.client.network.limits.max_life_ms)
            # A tenth is left over, in case this clock is ahead of the service's.
            life = min(usual // MILLISECOND, longest * 9 // 10) * MILLISECOND
        return Terms.fresh(generation, life, self.client.submit_within)

    def _opened(self, request: SignedOpen, reply: Opened) -> Decision:
        try:
            self.check_activated(reply.tally.epoch, reply.epoch_hash)
        except Failure as failure:
            # The decision did open, so a failure to read its epoch must not pass for a refusal.
            raise Unknown.about(request, failure) from None
        return Decision(self, request.body, reply.epoch_hash)

    def _rotation(self, proposal: Proposal) -> Rotation:
        epoch = proposal.next
        ours = (self.epoch.network, self.name, self.genesis)
        if (epoch.network, epoch.committee, epoch.genesis) != ours:
            raise Invalid(f"the proposed epoch does not continue the chain of {self.name}")
        self.check_activated(epoch.number - 1, epoch.parent)
        for key in epoch.config.by_key:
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
                    newer = verify_chain(page, self.client.trust, trusted=chain.head)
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

    def _pages(self, first: int, last: int) -> Iterator[Chain]:
        """Fetches each page while the caller verifies the one before."""

        def fetch(start: int) -> Chain:
            return chain_page(self.client.transport, self.name, start, min(last - start + 1, PAGE))

        page = fetch(first)
        with ThreadPoolExecutor(1) as ahead:
            while (first := first + len(page.links)) <= last:
                coming = ahead.submit(fetch, first)
                yield page
                page = coming.result()
        yield page


def chain_page(transport: Transport, name: str, first: int, limit: int) -> Chain:
    """Unverified, but numbered as asked."""
    page = transport.get(f"/committees/{name}/chain", Chain, 0, **{"from": first, "limit": limit})
    numbers = [link.epoch.number for link in page.links]
    if not numbers or numbers != list(range(first, first + min(len(numbers), limit))):
        raise Invalid(f"the answer is not the chain of {name} from epoch {first}")
    return page
