"""Following what some keys can vote on, and the certificates of decisions that end.

Both verify what they give against each committee's chain, which they keep in memory.
"""

from __future__ import annotations

import queue
import threading
from collections.abc import Generator, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Literal

from msgspec import Raw, Struct

from .committee import Committee
from .encoding import Hash, Id, Name, check_key, shard_of
from .epochs import Epoch
from .errors import Invalid, Unrecognized
from .items import Decision, Rotation
from .keys import check_signature
from .messages import Endorsement, SignedOpen
from .novel import read, warn_of
from .proofs import Certificate
from .transport import LONG_POLL_S
from .views import ProposalView, Tally

if TYPE_CHECKING:
    from .client import Client

MAX_KEYS = 200
"""They stand in the request's address, which a node limits."""
EPOCHS_KEPT = 10_000
VERIFYING_THREADS = 4
CERTIFICATES_PER_THREAD = 32


class Chains:
    """Committees as they are met. One that was not given is pinned to the genesis first shown."""

    def __init__(self, client: Client, pinned: Iterable[Committee]) -> None:
        self._client = client
        self._committees = {committee.name: committee for committee in pinned}
        self._epochs: dict[tuple[str, int], Epoch] = {}

    def committee(self, name: str) -> Committee:
        if name not in self._committees:
            self._committees[name] = self._client.committee(name)
        return self._committees[name]

    def epoch(self, name: str, number: int) -> Epoch:
        if (name, number) not in self._epochs:
            if len(self._epochs) >= EPOCHS_KEPT:
                self._epochs.clear()
            self._epochs[name, number] = self.committee(name).epoch_at(number)
        return self._epochs[name, number]


class _Invitation(Struct):
    open: SignedOpen
    epoch: int
    epoch_hash: Hash


class _Notice(Struct):
    decision: _Invitation | None = None
    proposal: ProposalView | None = None


def follow_inbox(
    client: Client, keys: Iterable[str], pinned: Iterable[Committee]
) -> Generator[list[Decision | Rotation], None, None]:
    checked = [check_key(key) for key in keys]
    if not 1 <= len(checked) <= MAX_KEYS:
        raise Invalid(f"give from 1 to {MAX_KEYS} keys")
    chains = Chains(client, pinned)
    stream = client.transport.events("/inbox", keys=",".join(checked), references="true")
    with closing(stream) as batches:
        for events in batches:
            items = []
            for event in events:
                try:
                    items.append(_item(read(event, _Notice), chains))
                except Unrecognized as why:
                    warn_of("a notice", why)
            yield [item for item in items if item]


def _item(notice: _Notice, chains: Chains) -> Decision | Rotation | None:
    if view := notice.proposal:
        return replace(chains.committee(view.committee).rotation_of(view.proposal), seen=view)
    if not (invitation := notice.decision):
        return None
    request = invitation.open.body
    epoch = chains.epoch(request.committee, invitation.epoch)
    opener = epoch.config.by_key.get(request.opener)
    if request.genesis != epoch.genesis_hash or not (opener and opener.may_open):
        raise Invalid("the inbox shows a request that no opener of its epoch signed")
    check_signature(request.opener, request.message, invitation.open.signature)
    return Decision(chains.committee(request.committee), request, epoch.hash)


class _Proof(Struct):
    open: SignedOpen
    approvals: tuple[Endorsement, ...]
    rejections: tuple[Endorsement, ...]
    withdrawal: Endorsement | None
    receipt: Endorsement


class _Ending(Struct):
    committee: Name
    id: Id
    tally: Tally
    opened_ms: int
    proof: Raw
    """Read apart, so that one which is too new does not fail its page."""


GapCause = Literal["retention", "loss", "restart"]


class _Outcomes(Struct):
    gap: GapCause | None
    endings: list[_Ending]
    bookmark: str
    newest: int


@dataclass(frozen=True)
class FeedPage:
    """Some outcomes of one shard, in order."""

    shard: int
    certificates: list[Certificate]
    """Verified. Check each one's `outcome`."""
    bookmark: str
    """Save it under `shard` once the certificates are dealt with."""
    gap: GapCause | None
    """After `retention` or `loss`, outcomes are missing. A `restart` took none that was seen."""
    caught_up: bool
    unrecognized: tuple[str, ...] = ()
    """The ids of decisions whose certificates only a newer release can verify.

    If one of them is approved, the `gap` is `loss`.
    """


class Feed:
    """Iterate over it for pages. Each shard is fetched by a thread, until `close`."""

    def __init__(
        self,
        client: Client,
        after: Mapping[int, str],
        pinned: Iterable[Committee],
        shards: Iterable[int] | None,
        committee: str | None,
        prefix: str | None,
        from_now: bool,
    ) -> None:
        self._client, self._chains = client, Chains(client, pinned)
        self._query = {"committee": committee, "prefix": prefix, "proofs": "true"}
        self._query["references"] = "true"
        self._query["from_now"] = "true" if from_now else None
        count = len(client.network.shards)
        every = [shard_of(committee, count)] if committee else range(count)
        self._fetched: queue.SimpleQueue[tuple[int, _Outcomes | Exception]] = queue.SimpleQueue()
        self._in_hand: tuple[int, _Outcomes] | None = None
        self._closed = False
        chosen = set(every) if shards is None else set(every) & set(shards)
        self._turns = {shard: threading.Semaphore() for shard in chosen}
        for shard in chosen:
            fetch = threading.Thread(target=self._fetch, args=(shard, after.get(shard)))
            fetch.daemon = True
            fetch.start()

    def __enter__(self) -> Feed:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._closed = True
        for turn in self._turns.values():
            turn.release()

    def __iter__(self) -> Iterator[FeedPage]:
        return self

    def __next__(self) -> FeedPage:
        """After a failure it can be called again, and has lost nothing."""
        if self._closed or not self._turns:
            raise StopIteration
        if not self._in_hand:
            shard, fetched = self._fetched.get()
            self._turns[shard].release()
            if isinstance(fetched, Exception):
                raise fetched
            self._in_hand = shard, fetched
        shard, page = self._in_hand
        certificates, unrecognized = [], []
        gap: GapCause | None = None
        for ending in page.endings:
            try:
                if bytes(ending.proof) == b"null":
                    gap = gap or "retention"
                else:
                    certificates.append(self._certificate(ending))
            except Unrecognized as why:
                warn_of(f"the certificate of {ending.id}", why)
                unrecognized.append(ending.id)
                gap = "loss" if ending.tally.outcome == "approved" else gap
        self._verify(certificates)
        self._in_hand = None
        gap = gap if gap and page.gap != "loss" else page.gap
        is_caught_up = _is_caught_up(page)
        return FeedPage(shard, certificates, page.bookmark, gap, is_caught_up, tuple(unrecognized))

    def _verify(self, certificates: list[Certificate]) -> None:
        """Nearly all the time goes to libsodium, which lets other threads run."""

        def verify(share: int) -> None:
            for each in certificates[share::threads]:
                self._chains.committee(each.epoch.committee).verify(each)

        threads = min(VERIFYING_THREADS, 1 + len(certificates) // CERTIFICATES_PER_THREAD)
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(verify, range(threads)))

    def _certificate(self, ending: _Ending) -> Certificate:
        if ending.tally.outcome == "unrecognized":
            raise Unrecognized("only a newer release of the client knows its outcome")
        proof = read(bytes(ending.proof), _Proof)
        return Certificate(
            proof.open,
            self._chains.epoch(ending.committee, ending.tally.epoch),
            ending.opened_ms,
            ending.tally.outcome,
            proof.approvals,
            proof.rejections,
            proof.receipt,
            proof.withdrawal,
            self._client.roster.history_for(proof.receipt),
        )

    def _fetch(self, shard: int, after: str | None) -> None:
        wait = 0.0
        while self._turns[shard].acquire() and not self._closed:
            try:
                get = self._client.transport.get
                page = get(f"/outcomes/{shard}", _Outcomes, wait, after=after, **self._query)
            except Exception as failure:
                self._fetched.put((shard, failure))
            else:
                after, wait = page.bookmark, LONG_POLL_S if _is_caught_up(page) else 0
                self._fetched.put((shard, page))


def _is_caught_up(page: _Outcomes) -> bool:
    return page.bookmark.startswith(f"{page.newest}.")
