"""Lists of decisions and proposals, and the events that follow them.

A topic, which is a committee or a key's inbox, is made of streams: one for a committee, and one
for each shard of an inbox. A position holds a cursor for each.
"""

from __future__ import annotations

import queue
import threading
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Literal

from msgspec import Struct

from .encoding import Name, PublicKey
from .errors import Invalid, Unknown
from .transport import Transport
from .views import Cursor, DecisionView, Event, EventPage, ItemPage, ProposalView

PAGE = 1_000
LONG_POLL_S = 10.0


class Position(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a watch stands. Save it with `to_json`; it works on any node and in any process."""

    cursors: tuple[Cursor, ...]
    committee: Name | None = None
    key: PublicKey | None = None
    version: Literal[1] = 1

    def __post_init__(self) -> None:
        if (self.committee is None) == (self.key is None) or not self.cursors:
            raise Invalid("a position has cursors, and either a committee or a key")


@dataclass(frozen=True)
class Pending:
    """What is still open, on the server's word. A watch from `position` misses nothing later."""

    decisions: list[DecisionView]
    proposals: list[ProposalView]
    position: Position
    unreachable: tuple[int, ...] = ()
    """Shards that a partial inbox leaves out."""


def item_pages(transport: Transport, path: str) -> Iterator[ItemPage]:
    page = transport.get(path, ItemPage, limit=PAGE)
    yield page
    while page.next:
        page = transport.get(path, ItemPage, limit=PAGE, after=page.next)
        yield page


def all_items(transport: Transport, path: str) -> ItemPage:
    """Joins the pages. The first one's cursor is the one that misses nothing."""
    pages = list(item_pages(transport, path))
    return ItemPage(
        tuple(decision for page in pages for decision in page.decisions),
        tuple(proposal for page in pages for proposal in page.proposals),
        pages[0].cursor,
    )


class Watch:
    """An endless iterator of events, in order within each committee. Use it from one thread.

    Each stream has at most one long poll under way, on a thread that ends with it, and the next
    starts only when all events in hand were taken. So memory is bounded by a page for each stream,
    and a dropped watch needs no closing.
    """

    def __init__(self, transport: Transport, position: Position) -> None:
        self._transport = transport
        self._topic = position
        self._cursors = list(position.cursors)
        self._idle = set(range(len(self._cursors)))
        self._answers: queue.SimpleQueue[tuple[int, EventPage | Exception]] = queue.SimpleQueue()
        self._in_hand: deque[tuple[int, Cursor, Event]] = deque()

    @property
    def position(self) -> Position:
        """Just after the last event that was returned. Save it once that event is dealt with."""
        return Position(tuple(self._cursors), self._topic.committee, self._topic.key)

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Event:
        """Waits through any outage."""
        while True:
            try:
                if event := self.poll(LONG_POLL_S):
                    return event
            except Unknown:
                continue

    def poll(self, timeout: float) -> Event | None:
        """The next event, or `None` after `timeout` seconds. After `Unknown`, just call again."""
        deadline = time.monotonic() + timeout
        while not self._in_hand:
            while self._idle:
                threading.Thread(target=self._ask, args=[self._idle.pop()], daemon=True).start()
            try:
                stream, page = self._answers.get(timeout=max(deadline - time.monotonic(), 0))
            except queue.Empty:
                return None
            self._idle.add(stream)
            if isinstance(page, Exception):
                raise page
            if page.events:
                self._in_hand.extend((stream, event.cursor, event) for event in page.events[:-1])
                self._in_hand.append((stream, page.cursor, page.events[-1]))
            else:
                self._cursors[stream] = page.cursor
        stream, cursor, event = self._in_hand.popleft()
        self._cursors[stream] = cursor
        return event

    def _ask(self, stream: int) -> None:
        topic, cursor = self._topic, self._cursors[stream]
        path = f"/inbox/{topic.key}/{stream}" if topic.key else f"/committees/{topic.committee}"
        page: EventPage | Exception
        try:
            page = self._transport.get(
                f"{path}/events",
                EventPage,
                LONG_POLL_S,
                generation=cursor.generation,
                sequence=cursor.sequence,
            )
        except Exception as error:  # Raised again by `poll`, on the caller's thread.
            page = error
        self._answers.put((stream, page))
