"""Lists that come in pages. None is given as whole unless it is."""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from .encoding import ZERO_HASH
from .epochs import Epoch
from .errors import Interrupted, PastRetention, Unknown
from .transport import Transport, attempts
from .views import CommitteePage, Gap, ItemPage, ItemView, ProposalPage, ProposalView

PAGE = 1_000
_END = ZERO_HASH + "f" * 16


@dataclass(frozen=True)
class Listing:
    """Live epochs in the order of their committees' names, on the server's word."""

    epochs: list[Epoch]
    unreachable: tuple[int, ...]
    """Shards whose committees a partial listing may lack."""


Page = TypeVar("Page", CommitteePage, ProposalPage)


def _pages_of_all_shards(
    transport: Transport, path: str, kind: type[Page], partial: bool, **query: Any
) -> list[Page]:
    def page_after(after: str | None) -> Page:
        for _ in attempts(transport.deadline()):
            page = transport.get(path, kind, 0, **query, after=after, limit=PAGE)
            if partial or not page.unreachable:
                return page
            transport.move_on()
        raise Unknown("incomplete", "some shards did not answer", {"shards": page.unreachable})

    pages = [page_after(None)]
    while pages[-1].next:
        pages.append(page_after(pages[-1].next))
    return pages


def all_committees(transport: Transport, key: str | None, partial: bool) -> Listing:
    pages = _pages_of_all_shards(transport, "/committees", CommitteePage, partial, key=key)
    unreachable = {shard for page in pages for shard in page.unreachable}
    return Listing([epoch for page in pages for epoch in page.epochs], tuple(sorted(unreachable)))


def all_proposals(
    transport: Transport, key: str | None, alarming: bool, partial: bool = False
) -> list[ProposalView]:
    query = {"key": key, "alarming": "true" if alarming else None}
    pages = _pages_of_all_shards(transport, "/proposals", ProposalPage, partial, **query)
    return [view for page in pages for view in page.proposals]


def item_pages(transport: Transport, path: str, since_ms: int = 0) -> Iterator[ItemPage]:
    """Starts with what could be submitted at `since_ms`, and so holds all that opened since."""
    after = f"{ZERO_HASH}{(since_ms << 16) - 1:016x}" if since_ms > 0 else None
    while True:
        page = transport.get(path, ItemPage, limit=PAGE, after=after)
        yield page
        if not (after := page.next):
            return


class History(Iterator[ItemView]):
    """A committee's decisions and proposals, on the server's word."""

    def __init__(self, transport: Transport, committee: str, since_ms: int | None) -> None:
        self._since_ms, path = since_ms, f"/committees/{committee}/history"
        dating = transport.get(path, ItemPage, limit=1, after=_END).dating if since_ms else None
        if since_ms and dating:
            since_ms = dating.earliest_date_ms(since_ms - dating.slow_by_ms())
        self._pages = item_pages(transport, path, since_ms or 0)
        self._gaps: tuple[Gap, ...] = ()
        self._items = self._take(next(self._pages))

    @property
    def gaps(self) -> tuple[Gap, ...]:
        """When items may have opened that this history lacks. Reading on may add to them."""
        return self._gaps

    def __next__(self) -> ItemView:
        while (item := next(self._items, None)) is None:
            self._items = self._take(next(self._pages))
        return item

    def _take(self, page: ItemPage) -> Iterator[ItemView]:
        slow_ms = page.dating.slow_by_ms() if page.dating else 0
        self._gaps = tuple(
            replace(gap, until_ms=gap.until_ms + slow_ms) if gap.is_certain else gap
            for gap in page.gaps
        )
        for gap in reversed(self._gaps):
            if self._since_ms is not None and gap.is_certain and gap.until_ms >= self._since_ms:
                message = f"the history is complete only from {gap.until_ms + 1} ms"
                details = {"complete_from_ms": gap.until_ms + 1}
                if gap.cause == "retention":
                    raise PastRetention("past_retention", message, details)
                raise Interrupted("interrupted", message, details)
        return iter(page.items)
