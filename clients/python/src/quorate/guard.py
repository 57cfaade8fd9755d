"""Marks the approvals of what an inbox gave, which the core checks just before it sends them."""

from __future__ import annotations

from dataclasses import dataclass
from typing import TYPE_CHECKING
from weakref import WeakValueDictionary, finalize

from .messages import Request, Vote

if TYPE_CHECKING:
    from .committee import Committee
    from .follow import Inbox


@dataclass
class Guard:
    inbox: Inbox
    committee: Committee
    captured: int

    def cover(self, approval: Vote) -> None:
        cover = _covers.setdefault(approval.signature, _Cover(self))
        cover.guard = self
        finalize(approval, lambda _: None, cover)


@dataclass
class _Cover:
    guard: Guard


_covers: WeakValueDictionary[str, _Cover] = WeakValueDictionary()
"""By signature. To sign again may give an equal vote, and each keeps their cover alive."""


_exempt: WeakValueDictionary[int, Vote] = WeakValueDictionary()


def exempt(approval: Vote) -> None:
    """For one of a decision that was fetched on purpose. A covered vote may equal it."""
    _exempt[id(approval)] = approval


def guard_of(request: Request) -> dict[str, int] | None:
    if id(request) in _exempt:
        return None
    if not (isinstance(request, Vote) and (cover := _covers.get(request.signature))):
        return None
    it = cover.guard
    return {"inbox": it.inbox.handle, "committee": it.committee._handle, "epoch": it.captured}
