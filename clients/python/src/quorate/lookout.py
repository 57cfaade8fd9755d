"""Gives a watch that is behind the alarms that cannot wait for it.

It may be behind for hours: while a leader lacks the history, or while its user works through the
alarms of a stranger's committee, which can invite any key.
"""

from __future__ import annotations

import threading
import time
from collections import deque
from contextlib import suppress

from .errors import QuorateError
from .lists import all_committees, all_proposals, item_pages
from .position import Position
from .transport import Transport
from .views import Alarm, Event, ProposalView

PAUSE_S = 5.0
"""Before each look. Most watches catch up sooner, and keep their events in order."""


class Lookout:
    """Has at most one look under way, on a thread that ends with it."""

    def __init__(self, transport: Transport, topic: Position) -> None:
        self._transport, self._topic = transport, topic
        self._due: float | None = None
        self._thread: threading.Thread | None = None
        self._found: deque[tuple[ProposalView, Alarm]] = deque()
        self._ended: set[str] = set()
        """Since the look began. It may wait long for one shard, while the watch reads another."""

    def take(self) -> tuple[ProposalView, Alarm] | None:
        while self._found:
            view, alarm = self._found.popleft()
            if view.id not in self._ended:
                return view, alarm
        return None

    def note_told(self, event: Event) -> None:
        if event.item and event.item.outcome != "open":
            self._ended.add(event.item.id)

    def tend(self, is_behind: bool) -> None:
        if not is_behind:
            # What is under way is older than what the watch has told, so it goes to the old queue.
            self._due, self._found, self._ended = None, deque(), set()
        elif self._due is None or (self._thread and self._thread.is_alive()):
            self._due = time.monotonic() + PAUSE_S
        elif time.monotonic() >= self._due:
            self._due, self._found, self._ended = None, deque(), set()
            self._thread = threading.Thread(target=self._look, args=[self._found], daemon=True)
            self._thread.start()

    def _look(self, found: deque[tuple[ProposalView, Alarm]]) -> None:
        # If a shard does not answer, the watch's own read says so.
        with suppress(QuorateError):
            found.extend([(view, alarm) for view in self._alarming() for alarm in view.alarms])

    def _alarming(self) -> list[ProposalView]:
        """From the shards' memory, and only where a key has a seat, which takes its consent."""
        transport, key = self._transport, self._topic.key
        if not key:
            pages = item_pages(transport, f"/committees/{self._topic.committee}/proposals")
            return [view for page in pages for view in page.proposals]
        seats = {epoch.committee for epoch in all_committees(transport, key, partial=True).epochs}
        views = all_proposals(transport, key, alarming=True, partial=True)
        return [view for view in views if view.committee in seats]
