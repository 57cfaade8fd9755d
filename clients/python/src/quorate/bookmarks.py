"""The text of a place in a feed: `[~committee~id~]number.generation.term.time.feed_trail-sum`.

The first part is for what 0.1.0 archived. The trail tells a node what the reader has seen.
"""

from __future__ import annotations

import re

from .encoding import digest
from .errors import Invalid


def sealed(text: str) -> str:
    return f"{text}-{int.from_bytes(digest(text.encode())[:4], 'big'):x}"


def _numbers(bookmark: str) -> tuple[int, int]:
    found = re.match(r"(\d+)\.(\d+)\.", bookmark.rpartition("~")[2])
    if not found:
        raise Invalid("it is not a bookmark that a feed gave")
    return int(found[1]), int(found[2])


def generation_at(bookmark: str) -> int:
    return _numbers(bookmark)[1]


def tag_at(bookmark: str) -> str:
    """The start of its generation's id."""
    return bookmark.rpartition("_")[2][:12]


def with_start(bookmark: str) -> str:
    """One of 0.6.0 or earlier has not kept where `from_now` began, so its own place stands in."""
    body = bookmark.rpartition("-")[0]
    if re.fullmatch(r"\d+(\.\d+){3}", bookmark.rpartition("~")[2]):
        body = f"{bookmark}."
    elif not re.search(r"\.[0-9a-f]+(-[0-9a-f]+){2}$", body) or sealed(body) != bookmark:
        return bookmark
    return sealed(f"{body}-s0-{_numbers(bookmark)[0]:x}")
