"""Lists that come in pages. None is given as whole unless it is."""

from __future__ import annotations

import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec import Raw, Struct
from msgspec.structs import replace

from .core import Session, call, decode
from .epochs import Epoch
from .errors import Interrupted, LeftOut, PastRetention, Unknown, warn_of_all
from .views import CommitteePage, Gap, ItemPage, ItemView, ProposalPage, ProposalView

PAGE = 1_000


@dataclass(frozen=True)
class Listing:
    """Live epochs in the order of their committees' names, on the server's word."""

    epochs: list[Epoch]
    unreachable: tuple[int, ...]
    """Shards whose committees a partial listing may lack."""


class _Listed(Struct):
    page: Raw
    left_out: list[LeftOut]


class _Period(Struct):
    after: str | None
    gaps: tuple[Gap, ...]
    lack: Gap | None


T = TypeVar("T")
Page = TypeVar("Page", CommitteePage, ProposalPage)


def _page(core: Session, operation: str, kind: type[T], **arguments: object) -> T:
    listed = core.run(operation, _Listed, **arguments)
    warn_of_all(listed.left_out)
    return decode(listed.page, kind)


def _pages_of_all_shards(
    core: Session, operation: str, kind: type[Page], partial: bool, **query: Any
) -> list[Page]:
    def page_after(after: str | None) -> Page:
        for _ in core.transport.attempts():
            page = _page(core, operation, kind, query=query | {"after": after, "limit": PAGE})
            if partial or not page.unreachable:
                return page
            core.transport.move_on()
        raise Unknown("incomplete", "some shards did not answer", {"shards": page.unreachable})

    pages = [page_after(None)]
    while pages[-1].next:
        pages.append(page_after(pages[-1].next))
    return pages


def all_committees(core: Session, key: str | None, partial: bool) -> Listing:
    pages = _pages_of_all_shards(core, "committees", CommitteePage, partial, key=key)
    unreachable = {shard for page in pages for shard in page.unreachable}
    return Listing([epoch for page in pages for epoch in page.epochs], tuple(sorted(unreachable)))


def all_proposals(core: Session, key: str | None, alarming: bool) -> list[ProposalView]:
    query = {"key": key, "alarming": bool(alarming)}
    pages = _pages_of_all_shards(core, "proposals", ProposalPage, False, **query)
    return [view for page in pages for view in page.proposals]


class History(Iterator[ItemView]):
    """A committee's decisions and proposals, on the server's word."""

    def __init__(self, core: Session, committee: str, since_ms: int | None) -> None:
        self._core, self._committee = core, committee
        self._since_ms = since_ms and max(since_ms, 0)
        self._take(self._read(None)[1].after if self._since_ms else None)

    @property
    def gaps(self) -> tuple[Gap, ...]:
        """When items may have opened that this history lacks. Reading on may add to them."""
        return self._gaps

    def __next__(self) -> ItemView:
        while (item := next(self._items, None)) is None:
            if not self._after:
                raise StopIteration
            self._take(self._after)
        return item

    def _read(self, query: dict[str, object] | None) -> tuple[ItemPage, _Period]:
        page = _page(self._core, "history", ItemPage, name=self._committee, query=query)
        bare, now_ms = replace(page, decisions=(), proposals=()), time.time_ns() // 1_000_000
        return page, call("period", _Period, page=bare, now_ms=now_ms, since_ms=self._since_ms)

    def _take(self, after: str | None) -> None:
        page, period = self._read({"after": after, "limit": PAGE})
        self._gaps: tuple[Gap, ...] = period.gaps
        if gap := period.lack:
            message = f"the history is complete only from {gap.until_ms + 1} ms"
            details = {"complete_from_ms": gap.until_ms + 1}
            if gap.cause == "retention":
                raise PastRetention("past_retention", message, details)
            raise Interrupted("interrupted", message, details)
        self._items: Iterator[ItemView] = iter(page.items)
        self._after: str | None = page.next
