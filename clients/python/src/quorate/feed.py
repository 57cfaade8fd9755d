"""The certificates of decisions as they end, with no approval that must not be acted on.

The core verifies each page, and says which approval may be paid when. This gives it threads.
"""

from __future__ import annotations

import queue
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import lru_cache
from typing import TYPE_CHECKING, Any, Literal

from msgspec import UNSET, Raw, Struct, UnsetType

from .committee import Committee
from .core import decode
from .epochs import Epoch
from .errors import Held, Invalid, warn_of
from .messages import DecisionOutcome, Endorsement, SignedOpen
from .proofs import Certificate
from .roster import RosterHistory

if TYPE_CHECKING:
    from .client import Client

LOOK_FOR_THAWS_EVERY_S = 1.0
SHARDS_ASKED_AT_ONCE = 32

GapCause = Literal["retention", "loss", "restart"]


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

    None of them is approved: the feed raises before such an approval, and does not pass it.
    """
    held: tuple[Held, ...] = ()
    """Approvals that must not be acted on. One that is `frozen` comes again after the thaw."""
    unpinned: tuple[str, ...] = ()
    """The ids of decisions that are passed over, since `pinned` lacks their committees."""
    withheld: tuple[tuple[str, str], ...] = ()
    """The committee and id of each outcome that a loss may have brought from before `from_now`.

    It may instead have been open then. If one of them is approved, the `gap` is `loss`.
    """
    contradicted: tuple[tuple[str, str], ...] = ()
    """A committee whose chain does not verify against its pin, and why. Its approvals wait."""


class _Started(Struct):
    feed: int
    shards: list[int]
    unmarked: list[int]


class _Proof(Struct):
    open: SignedOpen
    approvals: tuple[Endorsement, ...]
    rejections: tuple[Endorsement, ...]
    withdrawal: Endorsement | None
    receipt: Endorsement
    voted_ms: tuple[int, ...] | UnsetType = UNSET
    clearance: Literal["revoked"] | UnsetType = UNSET


class _Lean(Struct):
    proof: _Proof
    opened_ms: int
    outcome: DecisionOutcome
    epoch: int
    roster: int | None
    held: str | None
    reason: dict[str, Any] | None


class _Page(Struct):
    shard: int
    bookmark: str
    gap: GapCause | None
    caught_up: bool
    unrecognized: tuple[str, ...]
    unpinned: tuple[str, ...]
    withheld: tuple[tuple[str, str], ...]
    contradicted: tuple[tuple[str, str], ...]
    epochs: list[Raw]
    rosters: list[Raw]
    certificates: list[_Lean]

    def whole(self) -> FeedPage:
        epochs = [_shared(bytes(it), Epoch) for it in self.epochs]
        rosters = [_shared(bytes(it), RosterHistory) for it in self.rosters]
        clear, held = [], []
        for it in self.certificates:
            proof, roster = it.proof, UNSET if it.roster is None else rosters[it.roster]
            head = proof.open, epochs[it.epoch], it.opened_ms, it.outcome
            signed = proof.approvals, proof.rejections, proof.receipt, proof.withdrawal
            certificate = Certificate(
                *head, *signed, voted_ms=proof.voted_ms, roster=roster, held_as=proof.clearance
            )
            if it.held:
                held.append(Held(certificate, it.held, it.reason or {}))
            else:
                clear.append(certificate)
        lacking = self.unrecognized, tuple(held), self.unpinned, self.withheld, self.contradicted
        return FeedPage(self.shard, clear, self.bookmark, self.gap, self.caught_up, *lacking)


@lru_cache(1024)
def _shared(json: bytes, kind: type) -> Any:
    return decode(json, kind)


def _by_shard(after: Mapping[int, str] | Mapping[str, str], count: int) -> dict[int, str]:
    """JSON turns the numbers into text. A number beside its text was put there later."""
    numbers = {str(shard): shard for shard in range(count)}
    found = {}
    for shard, bookmark in sorted(after.items(), key=lambda each: isinstance(each[0], int)):
        if str(shard) not in numbers:
            raise Invalid(f"there is a bookmark for {shard!r}, which is no shard of this network")
        found[numbers[str(shard)]] = bookmark
    return found


def committees_in(pinned: object) -> list[Committee]:
    """An unset or empty list of pins must not turn the check off."""
    given = list(pinned) if isinstance(pinned, Iterable) else []
    if not given or not all(isinstance(it, Committee) for it in given):
        raise Invalid("`pinned` must be a list of at least one `Committee`")
    return given


class Feed:
    """Iterate over it for pages. Each shard is fetched and verified by a thread, until `close`."""

    def __init__(
        self,
        client: Client,
        after: Mapping[int, str] | Mapping[str, str],
        pinned: Iterable[Committee] | Literal["any"],
        options: dict[str, Any],
    ) -> None:
        self._core = client.core
        own = None if pinned == "any" else committees_in(pinned)
        handles = None if own is None else [it._handle for it in own]
        options = options | {"after": _by_shard(after, options["shard_count"])}
        started = self._core.run("feed", _Started, options=options, pinned=handles)
        self._handle = self._core.tie(started.feed, self)
        self._fetched: queue.SimpleQueue[tuple[int, list[str] | Exception]] = queue.SimpleQueue()
        self._to_take: int | None = None
        self._closed = False
        with ThreadPoolExecutor(SHARDS_ASKED_AT_ONCE) as pool:
            list(pool.map(self._fetch, started.unmarked))
        self._turns = {it: threading.Semaphore(it not in started.unmarked) for it in started.shards}
        for shard in started.shards:
            threading.Thread(target=self._follow, args=(shard,), daemon=True).start()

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
            take, self._to_take, now_ms = self._to_take, None, time.monotonic_ns() // 1_000_000
            given = self._core.poll("next_page", _Page, feed=self._handle, now_ms=now_ms, take=take)
            if given:
                # Such a page has no certificate, so a warning delays no payment.
                for name, why in given.contradicted:
                    warn_of(f"each approval of {name}, for now", why)
                return given.whole()
            self._await_a_fetch()
        raise StopIteration

    def _await_a_fetch(self) -> None:
        try:
            shard, fetched = self._fetched.get(timeout=LOOK_FOR_THAWS_EVERY_S)
        except queue.Empty:
            return
        self._turns[shard].release()
        if isinstance(fetched, Exception):
            raise fetched
        self._to_take = shard
        # A warning can block or raise, so none may come between a page's clearance and its payer.
        for id in fetched:
            warn_of(f"the certificate of {id}", "it needs a newer release of the client")

    def _fetch(self, shard: int) -> None:
        unrecognized = self._core.run("fetch_page", list[str], feed=self._handle, shard=shard)
        self._fetched.put((shard, unrecognized))

    def _follow(self, shard: int) -> None:
        while self._turns[shard].acquire() and not self._closed:
            try:
                self._fetch(shard)
            except Exception as failure:
                self._fetched.put((shard, failure))
