"""How a shard's dates relate to the true time: its uptime never rises faster than that."""

from __future__ import annotations

import time

from msgspec import Struct

from .core import call

SLACK_MS = 2_000
"""The count may be this far behind when an entry is made, and catch up afterwards."""


class DateOffset(Struct, frozen=True):
    """From `uptime_ms` until the next one's, each date was at least the uptime plus `offset_ms`."""

    uptime_ms: int
    offset_ms: int


class Dating(Struct, frozen=True):
    now_ms: int
    uptime_ms: int
    offsets: tuple[DateOffset, ...]
    trusted_until_ms: int
    """Releases before 0.8.0 counted no uptime. Their dates, which end here, are taken on trust."""

    def slow_by_ms(self) -> int:
        """How far the shard's clocks are behind this machine's, if the page has just come."""
        behind_ms = time.time_ns() // 1_000_000 - self.now_ms
        return behind_ms if behind_ms > SLACK_MS // 2 else 0

    def earliest_date_ms(self, time_ms: int) -> int:
        """The least date of anything that may have happened at this true time or later."""
        return call("earliest_date", int, dating=self, time_ms=max(time_ms, 0))
