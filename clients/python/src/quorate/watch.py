"""Events, each once, through any outage or restart."""

from __future__ import annotations

import queue
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING

from msgspec.structs import replace

from .encoding import shard_of
from .errors import (
    CursorExpired,
    Interrupted,
    Invalid,
    NotFound,
    PastRetention,
    Refused,
    Unknown,
    Unrecognized,
)
from .lookout import Lookout
from .position import Item, Memory, Position, tag_at
from .recovery import Recovered, Recovery
from .streams import FULL_PAGE, Directory, InboxStream, Stream
from .transport import LONG_POLL_S, patience_with_limits_s
from .views import Cursor, DecisionView, Event, EventPage, ProposalView

if TYPE_CHECKING:
    from .client import Client

PATIENCE_WITH_LIMITS_S = 60.0
"""A survey that takes more reads than the credential's rate allows could otherwise never end."""
TENDING_S = 0.5
"""How often a watch that waits sees to its lookout."""


@dataclass(frozen=True)
class Pending:
    """What is still open, on the server's word. A watch from `position` misses nothing later."""

    decisions: list[DecisionView]
    proposals: list[ProposalView]
    position: Position
    unreachable: tuple[int, ...] = ()
    """Shards that a partial inbox leaves out."""


_Answer = Memory | EventPage | Recovered


@dataclass
class _Follower:
    """Where the watch stands in one stream. Only `ask` runs off the watch's own thread."""

    stream: Stream
    cursor: Cursor
    memory: Memory
    restarts: int = 0
    has_resumed: bool = False
    """Whether it has told the alarms that stood when the watch started."""
    is_behind: bool = True
    """Whether it has more to read than the next page."""

    def __post_init__(self) -> None:
        self.stream.scope = self.memory.scope

    def ask(self) -> _Answer:
        patience_with_limits_s.set(PATIENCE_WITH_LIMITS_S)
        with suppress(CursorExpired):
            if not self.memory.surveyed:
                return self.stream.survey(self.cursor)[0]
            page = (
                self.stream.events(self.cursor, LONG_POLL_S) if self.has_resumed else self._resume()
            )
            # Otherwise the shard has lost the cursor's generation, and drawn its number again.
            if tag_at(page.bookmark) == tag_at(self.memory.bookmark or page.bookmark):
                return page
        self.is_behind = True
        return Recovery(self.stream, self.cursor, self.memory).run()

    def _resume(self) -> EventPage:
        """The next page, with the earlier alarms of the proposals that were open at the cursor."""
        standing: list[Event] = []
        for id, item in self.memory.items.items():
            if (item.subject, item.stage) == ("proposal", "open"):
                # The page tells of one that cannot be read, or else the recovery does.
                with suppress(Interrupted, PastRetention, NotFound, Unrecognized):
                    path = f"/committees/{item.committee}/proposals/{id}"
                    view = self.stream.client.transport.get(path, ProposalView)
                    standing += (item.alarm(id, alarm, self.cursor) for alarm in view.alarms)
        page = self.stream.events(self.cursor)
        later = {_gist(event) for event in page.alarms}
        earlier = (event for event in standing if _gist(event) not in later)
        return replace(page, alarms=(*earlier, *page.alarms))

    def take(self, answer: EventPage | Recovered) -> Iterator[Event]:
        """Yields what is new. At each yield the place is just after that event."""
        self.memory.scope = self.stream.scope
        if isinstance(answer, EventPage):
            for event in answer.merged:
                self.cursor = event.cursor
                if self.memory.admit(event, answer.time_ms):
                    yield event
            self.cursor = answer.cursor
            if len(answer.events) < FULL_PAGE:
                self.memory.advance(answer.time_ms, answer.bookmark)
        else:
            yield from self._take_recovered(answer)
        self.has_resumed = True
        self.is_behind = isinstance(answer, EventPage) and len(answer.events) >= FULL_PAGE

    def _take_recovered(self, found: Recovered) -> Iterator[Event]:
        # The expired cursor stands until the end, so that a watch resumed midway recovers again.
        memory = self.memory
        for name in found.rewound:
            memory.forget_epochs(name)
        for id in found.reopened:
            memory.items.pop(id, None)
        yield from (event for event in found.events if memory.admit(event, found.time_ms))
        for id in found.lost:
            del memory.items[id]
        for name, live in found.epochs.items():
            memory.add_epoch(name, *live)
        self.restarts += found.start.cursor.generation != self.cursor.generation
        memory.surveyed, self.cursor = True, found.start.cursor
        memory.advance(found.start.time_ms, found.start.bookmark)
        if found.missed:
            raise found.missed


def _gist(event: Event) -> tuple[object, ...]:
    return event.change, event.alarm and event.alarm.cause


class Watch:
    """An endless iterator of events, in order within each committee. Use it from one thread.

    It first gives the alarms of open proposals that its position has not told. While it is behind,
    those of its committee, or of committees in which its key has a seat, come ahead of their turn.
    Those of committees that merely invite its key do so when it has nothing else to give.

    Each stream has at most one read under way, on a thread that ends with it, and the next starts
    only when all events in hand were taken. So a dropped watch needs no closing.
    """

    def __init__(self, client: Client, position: Position) -> None:
        self._topic, self._network = position, client.trust.network
        if position.network not in (None, self._network):
            raise Invalid(f"the position is of another network, {position.network}")
        directory = Directory(client)
        memories = position.memories or [Memory()] * len(position.cursors)
        self._followers = [
            _Follower(
                InboxStream(client, position.key, shard, directory)
                if position.key
                else Stream(client, str(position.committee)),
                cursor,
                memory.copy(),
            )
            for shard, (cursor, memory) in enumerate(zip(position.cursors, memories, strict=True))
        ]
        self._lookout = Lookout(client.transport, position)
        self._idle = set(range(len(self._followers)))
        self._answers: queue.SimpleQueue[tuple[int, _Answer | Exception]] = queue.SimpleQueue()
        self._in_hand: deque[Iterator[Event]] = deque()
        # No event is given before each stream has had its survey, so that a saved position has all.
        self._surveying = {at for at, memory in enumerate(memories) if not memory.surveyed}

    @property
    def position(self) -> Position:
        """Just after the last event that was returned. Save it once that event is dealt with."""
        return Position(
            tuple(follower.cursor for follower in self._followers),
            self._topic.committee,
            self._topic.key,
            memories=tuple(follower.memory.copy() for follower in self._followers),
        ).sealed(self._network)

    @property
    def restarts(self) -> int:
        """Restarts of most of a shard that it has passed. A rollback at one may go unnoticed."""
        return sum(follower.restarts for follower in self._followers)

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Event:
        """Waits through any outage, and any limit."""
        while True:
            try:
                if event := self.poll(LONG_POLL_S):
                    return event
            except Unknown:
                continue
            except Refused as refusal:
                if refusal.code != "limit_reached":
                    raise

    def poll(self, timeout: float) -> Event | None:
        """The next event, or `None` after `timeout` seconds. After `Unknown`, just call again."""
        deadline = time.monotonic() + timeout
        while True:
            if event := self._early_alarm(invitations=False):
                # One look can hold a flood, and the next must not wait for the end of that.
                self._lookout.tend(is_behind=True)
                return event
            while self._in_hand and not self._surveying:
                if event := next(self._in_hand[0], None):
                    self._lookout.note_told(event)
                    self._lookout.tend(is_behind=True)
                    return event
                self._in_hand.popleft()
            self._lookout.tend(any(follower.is_behind for follower in self._followers))
            while self._idle and not self._in_hand:
                threading.Thread(target=self._ask, args=[self._idle.pop()], daemon=True).start()
            if self._answers.empty() and (event := self._early_alarm(invitations=True)):
                return event
            try:
                left_s = max(deadline - time.monotonic(), 0)
                at, answer = self._answers.get(timeout=min(left_s, TENDING_S))
            except queue.Empty:
                if left_s > TENDING_S:
                    continue
                return None
            self._idle.add(at)
            self._surveying.discard(at)
            if isinstance(answer, Exception):
                raise answer
            if isinstance(answer, Memory):
                self._followers[at].memory = replace(answer, early=self._followers[at].memory.early)
            else:
                self._in_hand.append(self._followers[at].take(answer))

    def _early_alarm(self, invitations: bool) -> Event | None:
        while found := self._lookout.take(invitations):
            view, alarm = found
            follower = self._followers[shard_of(view.committee, len(self._followers))]
            if follower.memory.admit_early(view.id, alarm):
                return Item.of(view, "open").alarm(view.id, alarm, follower.cursor)
        return None

    def _ask(self, at: int) -> None:
        answer: _Answer | Exception
        try:
            answer = self._followers[at].ask()
        except Exception as error:  # Raised again by `poll`, on the caller's thread.
            answer = error
        self._answers.put((at, answer))
