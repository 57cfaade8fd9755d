"""The text of a place in a feed: `[~committee~id~]number.generation.term.time.feed[-start]-sum`.

The first part is for what 0.1.0 archived. The start is the reader's own, and no node is sent it.
"""

from __future__ import annotations

import re
from dataclasses import dataclass

from .encoding import digest
from .errors import Invalid
from .position import generation_of


def sealed(text: str) -> str:
    return f"{text}-{int.from_bytes(digest(text.encode())[:4], 'big'):x}"


def _numbers(bookmark: str) -> list[str]:
    found = re.match(r"(\d+)\.(\d+)\.(\d+)\.(\d+)", bookmark.rpartition("~")[2])
    if not found:
        raise Invalid("it is not a bookmark that a feed gave")
    return list(found.groups())


def generation_at(bookmark: str) -> int:
    return int(_numbers(bookmark)[1])


@dataclass
class Start:
    """When a reader began with `from_now`, by its shard's newest outcome and time."""

    number: int
    time_ms: int
    has_met_loss: bool = False

    @classmethod
    def at(cls, bookmark: str) -> Start:
        number, _, _, time_ms, *_ = _numbers(bookmark)
        return cls(int(number), int(time_ms))

    @classmethod
    def split_from(cls, bookmark: str) -> tuple[str, Start | None]:
        """A damaged one is left whole, for the node to refuse."""
        found = re.fullmatch(r"((.+)-([sl])([0-9a-f]+)-([0-9a-f]+))-[0-9a-f]+", bookmark)
        if not found or sealed(found[1]) != bookmark:
            return bookmark, None
        return sealed(found[2]), cls(int(found[5], 16), int(found[4], 16), found[3] == "l")

    def may_follow(self, id: str, number: int, opened_ms: int, present: str) -> bool:
        """A decision can end again under a higher number, and fast clocks may have dated it.

        But what opens after a loss has a new generation.
        """
        is_older = number <= self.number or opened_ms <= self.time_ms
        return self.has_met_loss and is_older and generation_of(id) != generation_at(present)

    def added_to(self, bookmark: str) -> str:
        mark = "l" if self.has_met_loss else "s"
        return sealed(f"{bookmark.rpartition('-')[0]}-{mark}{self.time_ms:x}-{self.number:x}")
