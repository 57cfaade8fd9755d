"""Gives a watch that is behind the alarms that cannot wait for it.

It may be behind for hours: while a leader lacks the history, or while its user works through the
alarms of a stranger's committee, which can invite any key.
"""

from __future__ import annotations

import threading
import time
from collections import deque
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import chain, zip_longest

from .errors import QuorateError
from .lists import all_committees, all_proposals, item_pages
from .position import Position
from .transport import Transport
from .views import Alarm, Event, ProposalView

PAUSE_S = 5.0
"""Before each look. Most watches catch up sooner, and keep their events in order."""


@dataclass
class _Look:
    seats: deque[tuple[ProposalView, Alarm]] = field(default_factory=deque)
    invitations: deque[tuple[ProposalView, Alarm]] = field(default_factory=deque)
    """Of committees in which the key has no seat. A seat takes its consent."""
    ended: set[str] = field(default_factory=set)
    """Since it began. It may wait long for one shard, while the watch reads another."""


class Lookout:
    """Has at most one look under way, on a thread that ends with it."""

    def __init__(self, transport: Transport, topic: Position) -> None:
        self._transport, self._topic = transport, topic
        self._due: float | None = None
        self._thread: threading.Thread | None = None
        self._look = _Look()

    def take(self, invitations: bool) -> tuple[ProposalView, Alarm] | None:
        found = self._look.invitations if invitations else self._look.seats
        while found:
            view, alarm = found.popleft()
            if view.id not in self._look.ended:
                return view, alarm
        return None

    def note_told(self, event: Event) -> None:
        if event.item and event.item.outcome != "open":
            self._look.ended.add(event.item.id)

    def tend(self, is_behind: bool) -> None:
        if not is_behind:
            # What is under way is older than what the watch has told, so it goes to the old look.
            self._due, self._look = None, _Look()
        elif self._due is None or (self._thread and self._thread.is_alive()):
            self._due = time.monotonic() + PAUSE_S
        elif time.monotonic() >= self._due:
            self._due, self._look = None, _Look()
            self._thread = threading.Thread(target=self._fill, args=[self._look], daemon=True)
            self._thread.start()

    def _fill(self, look: _Look) -> None:
        # If a shard does not answer, the watch's own read says so.
        with suppress(QuorateError):
            seats = self._seats()
            lanes: dict[str, list[tuple[ProposalView, Alarm]]] = {}
            for view in self._alarming():
                lanes.setdefault(view.committee, []).extend((view, it) for it in view.alarms)
            # The committees take turns, so that a flood in one keeps no other waiting.
            for view, alarm in filter(None, chain.from_iterable(zip_longest(*lanes.values()))):
                (look.seats if view.committee in seats else look.invitations).append((view, alarm))

    def _seats(self) -> set[str]:
        if not (key := self._topic.key):
            return {str(self._topic.committee)}
        return {it.committee for it in all_committees(self._transport, key, partial=True).epochs}

    def _alarming(self) -> list[ProposalView]:
        """From the shards' memory."""
        transport, key = self._transport, self._topic.key
        if not key:
            pages = item_pages(transport, f"/committees/{self._topic.committee}/proposals")
            return [view for page in pages for view in page.proposals]
        return all_proposals(transport, key, alarming=True, partial=True)
