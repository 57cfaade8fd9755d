"""Events, each once, through any outage or restart. The core works out what a watch has missed."""

from __future__ import annotations

import time
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from msgspec import Struct

from .core import Task, call
from .errors import CursorExpired, LeftOut, Refused, Unknown, warn_of_all
from .views import Cursor, DecisionView, Event, ProposalView

if TYPE_CHECKING:
    from .client import Client


class Position(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a watch stands. Save it with `to_json`; it works on any node and in any process."""

    cursors: tuple[Cursor, ...]
    committee: str | None = None
    key: str | None = None
    version: int = 2
    memories: tuple[Any, ...] = ()
    unread: tuple[Any, ...] = ()
    network: str | None = None
    checksum: str | None = None

    def __post_init__(self) -> None:
        call("check_position", bool, position=self)


@dataclass(frozen=True)
class Pending:
    """What is still open, on the server's word. A watch from `position` misses nothing later."""

    decisions: list[DecisionView]
    proposals: list[ProposalView]
    position: Position
    unreachable: tuple[int, ...] = ()
    """Shards that a partial inbox leaves out."""
    left_out: tuple[LeftOut, ...] = ()
    """The committee and id of each item that only a newer release can read, and why."""


def pending(client: Client, *, partial: bool = False, **topic: str) -> Pending:
    shards = len(client.network.shards)
    found = client.core.run("pending", Pending, shards=shards, partial=partial, **topic)
    warn_of_all(found.left_out)
    return found


class _Unread(Struct):
    event: Event | None = None
    missed: dict[str, Any] | None = None


class Watch:
    """An endless iterator of events, in order within each committee. Use it from one thread.

    It first gives the alarms of open proposals that its position has not told. While it is behind,
    alarms come ahead of their turn, and first those of committees in which its key has a seat.

    Each of its reads runs on a thread that ends with it. So a dropped watch needs no closing.
    """

    def __init__(self, client: Client, position: Position) -> None:
        self._core = client.core
        self._handle = self._core.tie(self._core.run("watch", int, position=position), self)
        self._following = Task(self._core, "follow", {"watch": self._handle})

    @property
    def position(self) -> Position:
        """Just after the last event that was returned. Save it once that event is dealt with."""
        return self._core.run("position", Position, watch=self._handle)

    @property
    def restarts(self) -> int:
        """Restarts of most of a shard that it has passed. A rollback at one may go unnoticed."""
        return self._core.run("restarts", int, watch=self._handle)

    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Event:
        """Waits through any outage, and any limit."""
        while True:
            try:
                if event := self.poll(60):
                    return event
            except Unknown:
                continue
            except Refused as refusal:
                if refusal.code != "limit_reached":
                    raise

    def poll(self, timeout: float) -> Event | None:
        """The next event, or `None` after `timeout` seconds. After `Unknown`, just call again."""
        deadline = time.monotonic() + timeout
        self._following.advance(0)
        while not (event := self._take()):
            if not self._following.advance(deadline - time.monotonic()):
                return None
        return event

    def _take(self) -> Event | None:
        now_ms = time.monotonic_ns() // 1_000_000
        it = self._core.poll("next_event", _Unread, watch=self._handle, now_ms=now_ms) or _Unread()
        if it.missed:
            message = "some of what happened since this position is lost, or past the retention"
            raise CursorExpired("cursor_expired", message, it.missed)
        return it.event
