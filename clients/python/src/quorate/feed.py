"""The certificates of decisions as they end, with no approval that must not be acted on.

A payer's loop acts on a page and then saves its bookmark. So a page has one approval, and the
committee is read just before it is handed over: a freeze stops the very next payment. An approval
that a freeze holds is named in the bookmark until the thaw, so a restart cannot lose it.
"""

from __future__ import annotations

import queue
import threading
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Literal

from msgspec import Raw, Struct

from .bookmarks import generation_at, sealed, with_start
from .committee import Committee
from .encoding import Id, Name, check_id, check_name, shard_of
from .errors import CursorExpired, Held, Interrupted, Invalid, NotFound, PastRetention, Unrecognized
from .follow import Chains
from .messages import Endorsement, SignedOpen
from .novel import read, warn_of
from .proofs import Certificate
from .transport import LONG_POLL_S
from .views import Tally

if TYPE_CHECKING:
    from .client import Client

VERIFYING_THREADS = 4
CERTIFICATES_PER_THREAD = 32
LOOK_FOR_THAWS_EVERY_S = 1.0
SHARDS_ASKED_AT_ONCE = 32

GapCause = Literal["retention", "loss", "restart"]


class _Proof(Struct):
    open: SignedOpen
    approvals: tuple[Endorsement, ...]
    rejections: tuple[Endorsement, ...]
    withdrawal: Endorsement | None
    receipt: Endorsement


class _Ending(Struct):
    number: int
    committee: Name
    id: Id
    tally: Tally
    opened_ms: int
    proof: Raw
    """Read apart, so that one which is too new does not fail its page."""


class _Outcomes(Struct):
    gap: GapCause | None
    endings: list[_Ending]
    bookmark: str
    newest: int
    withheld: list[_Ending] = []
    other_gap: GapCause | None = None

    @property
    def is_caught_up(self) -> bool:
        return self.bookmark.startswith(f"{self.newest}.")

    def bookmark_after(self, ending: _Ending) -> str:
        rest = self.bookmark.rpartition("~")[2].partition(".")[2].rpartition("-")[0]
        inherited = "" if ending.number else f"~{ending.committee}~{ending.id}~"
        return sealed(f"{inherited}{ending.number}.{rest}")


@dataclass(frozen=True)
class FeedPage:
    """Some outcomes of one shard."""

    shard: int
    certificates: list[Certificate]
    """Verified. Check each one's `outcome`: an approval here may be acted on now."""
    bookmark: str
    """Save it under `shard` once the certificates are dealt with."""
    gap: GapCause | None
    """A `restart` took no outcome that was seen. The others come only with `allow_gaps`."""
    caught_up: bool
    unrecognized: tuple[str, ...] = ()
    """The ids of decisions whose certificates only a newer release can verify.

    If one of them is approved, the `gap` is `loss`.
    """
    held: tuple[Held, ...] = ()
    """Approvals that must not be acted on. One that is `frozen` comes again after the thaw."""
    unpinned: tuple[str, ...] = ()
    """The ids of decisions that are passed over, since `pinned` lacks their committees."""
    withheld: tuple[tuple[str, str], ...] = ()
    """The committee and id of each outcome that a loss may have brought from before `from_now`.

    It may instead have been open then. If one of them is approved, the `gap` is `loss`.
    """


@dataclass
class _Verified:
    """What is left to hand over of a page that a node gave."""

    shard: int
    page: _Outcomes
    gap: GapCause | None
    unrecognized: tuple[str, ...] = ()
    left: deque[tuple[_Ending, Certificate]] = field(default_factory=deque)
    unpinned: tuple[str, ...] = ()
    withheld: tuple[tuple[str, str], ...] = ()


def _by_shard(after: Mapping[int, str] | Mapping[str, str], count: int) -> dict[int, str]:
    """JSON turns the numbers into text. A number beside its text was put there later."""
    numbers = {str(shard): shard for shard in range(count)}
    found = {}
    for shard, bookmark in sorted(after.items(), key=lambda each: isinstance(each[0], int)):
        if str(shard) not in numbers:
            raise Invalid(f"there is a bookmark for {shard!r}, which is no shard of this network")
        found[numbers[str(shard)]] = bookmark
    return found


class Feed:
    """Iterate over it for pages. Each shard is fetched by a thread, until `close`."""

    def __init__(
        self,
        client: Client,
        after: Mapping[int, str] | Mapping[str, str],
        pinned: Iterable[Committee] | None,
        shards: Iterable[int] | None,
        committee: str | None,
        prefix: str | None,
        from_now: bool,
        approvals_per_page: int,
        allow_gaps: bool,
    ) -> None:
        committees = list(pinned or ())
        self._pinned = None if pinned is None else {each.name for each in committees}
        if self._pinned == set() or (committee and not self._is_trusted(committee)):
            raise Invalid("`pinned` has no committee of this feed, so it would give nothing")
        self._client, self._chains = client, Chains(client, committees)
        self._allow_gaps, self._from_now = allow_gaps, from_now
        self._approvals_per_page = max(approvals_per_page, 1)
        self._query = {"committee": committee, "prefix": prefix, "proofs": "true"}
        self._query["references"] = "true"
        count = len(client.network.shards)
        every = [shard_of(committee, count)] if committee else range(count)
        chosen = set(every) if shards is None else set(every) & set(shards)
        self._places: dict[int, str] = {}
        """The service's part of each shard's last bookmark."""
        self._owed: dict[int, dict[str, deque[str]]] = {shard: {} for shard in chosen}
        """The rest of it: by committee, the approvals that wait for a thaw."""
        bookmarks = _by_shard(after, count)
        for shard in chosen & bookmarks.keys():
            if not bookmarks[shard].strip():
                raise Invalid(f"the bookmark of shard {shard} is empty")
            place, *owed = bookmarks[shard].split()
            self._places[shard] = with_start(place) if from_now else place
            for name, *ids in (each.split(",") for each in owed):
                self._owed[shard][check_name(name)] = deque(map(check_id, ids))
        self._may_have_thawed: deque[tuple[int, str]] = deque()
        self._look_at = 0.0
        self._fetched: queue.SimpleQueue[tuple[int, _Outcomes | Exception]] = queue.SimpleQueue()
        self._in_hand: tuple[int, _Outcomes] | _Verified | None = None
        self._closed = False
        unmarked = sorted(chosen - bookmarks.keys()) if from_now else []
        with ThreadPoolExecutor(SHARDS_ASKED_AT_ONCE) as pool:
            nows = dict(zip(unmarked, pool.map(self._now, unmarked), strict=True))
        for shard, page in nows.items():
            # The others' bookmarks show that the reader began earlier, at an unknown place.
            page.gap = "loss" if bookmarks else page.gap
            self._places[shard] = page.bookmark
            self._fetched.put((shard, page))
        self._turns = {shard: threading.Semaphore(shard not in nows) for shard in chosen}
        for shard in chosen:
            fetch = threading.Thread(target=self._fetch, args=(shard, self._places.get(shard)))
            fetch.daemon = True
            fetch.start()

    def _now(self, shard: int) -> _Outcomes:
        get = self._client.transport.get
        return get(f"/outcomes/{shard}", _Outcomes, 0, from_now="true", **self._query)

    def _is_trusted(self, committee: str) -> bool:
        return self._pinned is None or committee in self._pinned

    def _pass(self, shard: int, gap: GapCause | None) -> None:
        if gap in ("loss", "retention") and not self._allow_gaps:
            message = f"outcomes of shard {shard} may be missing ({gap}); allow_gaps=True goes on"
            raise CursorExpired("cursor_expired", message, {"shard": shard, "gap": gap})

    def _refresh(self, committee: Committee, shard: int, place: str) -> bool:
        """Returns whether there was a loss since `place`, which may have taken a freeze."""
        if committee._read_live().generation == generation_at(place):
            return False
        query = self._query | {"proofs": "false", "after": place}
        page = self._client.transport.get(f"/outcomes/{shard}", _Outcomes, 0, **query)
        if page.gap == "loss":
            self._pass(shard, page.gap)
        return page.gap == "loss"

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
        while self._turns and not self._closed:
            if page := self._next_thawed():
                return page
            if not self._in_hand:
                try:
                    shard, fetched = self._fetched.get(timeout=LOOK_FOR_THAWS_EVERY_S)
                except queue.Empty:
                    continue
                self._turns[shard].release()
                if isinstance(fetched, Exception):
                    raise fetched
                self._in_hand = shard, fetched
            if isinstance(self._in_hand, tuple):
                self._in_hand = self._verified(*self._in_hand)
            return self._next_of(self._in_hand)
        raise StopIteration

    def _next_of(self, rest: _Verified) -> FeedPage:
        """As much as comes before one approval too many."""
        self._pass(rest.shard, rest.gap)
        owed, taken = self._owed[rest.shard], []
        to_read: list[str] = []
        for ending, certificate in rest.left:
            if certificate.outcome == "approved" and ending.committee not in owed:
                if len(to_read) == self._approvals_per_page:
                    break
                to_read.append(ending.committee)
            taken.append((ending, certificate))
        for name in set(to_read):
            if self._refresh(self._chains.committee(name), rest.shard, rest.page.bookmark):
                rest.gap = "loss"

        certificates, held = [], []
        for ending, certificate in taken:
            rest.left.popleft()
            clearance = certificate.clearance(self._chains.committee(ending.committee).epoch)
            if clearance == "revoked":
                held.append(Held(certificate, clearance))
            elif clearance == "frozen" or (clearance and ending.committee in owed):
                owed.setdefault(ending.committee, deque()).append(ending.id)
                held.append(Held(certificate, "frozen"))
            else:
                certificates.append(certificate)
        place = rest.page.bookmark_after(taken[-1][0]) if rest.left else rest.page.bookmark
        self._places[rest.shard] = place
        self._in_hand = _Verified(rest.shard, rest.page, None, (), rest.left) if rest.left else None
        return FeedPage(
            rest.shard,
            certificates,
            self._bookmark(rest.shard),
            rest.gap,
            rest.page.is_caught_up and not rest.left,
            rest.unrecognized,
            tuple(held),
            rest.unpinned,
            rest.withheld,
        )

    def _next_thawed(self) -> FeedPage | None:
        """The oldest approval of a committee that is frozen no longer."""
        if not self._may_have_thawed and time.monotonic() >= self._look_at:
            owed = ((at, name) for at in self._owed for name in self._owed[at])
            self._may_have_thawed += (each for each in owed if self._is_trusted(each[1]))
        while self._may_have_thawed:
            shard, name = self._may_have_thawed.popleft()
            try:
                page = self._first_owed(shard, self._chains.committee(name))
            finally:
                self._look_at = time.monotonic() + LOOK_FOR_THAWS_EVERY_S
            if page:
                if name in self._owed[shard]:
                    self._may_have_thawed.appendleft((shard, name))
                return page
        return None

    def _first_owed(self, shard: int, committee: Committee) -> FeedPage | None:
        if committee.epoch.config.frozen and committee.refresh().config.frozen:
            return None
        ids = self._owed[shard][committee.name]
        found = self._fetch_certificate(committee.name, ids[0])
        gap = None if isinstance(found, Certificate) else found
        self._pass(shard, gap)
        certificates, held = [], []
        if isinstance(found, Certificate):
            if self._refresh(committee, shard, self._places[shard]):
                return None  # The feed's next page tells of it.
            clearance = found.clearance(committee.epoch)
            if clearance == "frozen":
                return None
            if clearance == "revoked":
                held.append(Held(found, clearance))
            else:
                certificates.append(found)
        ids.popleft()
        if not ids:
            del self._owed[shard][committee.name]
        return FeedPage(shard, certificates, self._bookmark(shard), gap, False, held=tuple(held))

    def _bookmark(self, shard: int) -> str:
        owed = (",".join([name, *ids]) for name, ids in self._owed[shard].items())
        return " ".join([self._places[shard], *owed])

    def _verified(self, shard: int, page: _Outcomes) -> _Verified:
        rest = _Verified(shard, page, page.other_gap if page.withheld else page.gap)
        for ending in page.withheld:
            if not self._is_trusted(ending.committee):
                rest.unpinned += (ending.id,)
                continue
            rest.withheld += ((ending.committee, ending.id),)
            if ending.tally.outcome == "approved":
                rest.gap = "loss"
        for ending in page.endings:
            if not self._is_trusted(ending.committee):
                rest.unpinned += (ending.id,)
                continue
            try:
                found = self._certificate(ending)
            except Unrecognized as why:
                warn_of(f"the certificate of {ending.id}", why)
                rest.unrecognized += (ending.id,)
                if ending.tally.outcome == "approved":
                    rest.gap = "loss"
                continue
            if isinstance(found, Certificate):
                rest.left.append((ending, found))
            elif rest.gap != "loss":
                rest.gap = found
        self._verify([certificate for _, certificate in rest.left])
        return rest

    def _verify(self, certificates: list[Certificate]) -> None:
        """Nearly all the time goes to libsodium, which lets other threads run."""

        def verify(share: int) -> None:
            for each in certificates[share::threads]:
                self._chains.committee(each.epoch.committee).verify(each)

        threads = min(VERIFYING_THREADS, 1 + len(certificates) // CERTIFICATES_PER_THREAD)
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(verify, range(threads)))

    def _certificate(self, ending: _Ending) -> Certificate | GapCause:
        if bytes(ending.proof) == b"null":
            # The service may keep a held approval's proof out of the feed.
            is_held = ending.tally.clearance in ("frozen", "revoked")
            return self._fetch_certificate(ending.committee, ending.id) if is_held else "retention"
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

    def _fetch_certificate(self, name: str, id: str) -> Certificate | GapCause:
        """Of an approval that the feed has shown."""
        try:
            certificate = self._chains.committee(name).certificate(id)
        except PastRetention:
            return "retention"
        except (Interrupted, NotFound):
            return "loss"
        return certificate if certificate.outcome == "approved" else "loss"

    def _fetch(self, shard: int, after: str | None) -> None:
        wait = 0.0
        while self._turns[shard].acquire() and not self._closed:
            try:
                get = self._client.transport.get
                page = get(f"/outcomes/{shard}", _Outcomes, wait, after=after, **self._query)
            except Exception as failure:
                self._fetched.put((shard, failure))
            else:
                after, wait = page.bookmark, LONG_POLL_S if page.is_caught_up else 0
                self._fetched.put((shard, page))
