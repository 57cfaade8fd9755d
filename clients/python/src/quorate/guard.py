"""Keeps a signer that follows its inbox from approving what the core objects to.

What the stream last told may be seconds old, and a policy takes time. So the committee is read just
before such approvals are sent, once for all of a batch.
"""

from __future__ import annotations

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any
from weakref import WeakValueDictionary, finalize

from .errors import Failure, Refused
from .messages import Request, Vote

if TYPE_CHECKING:
    from .committee import Committee
    from .items import Decision

COMMITTEES_READ_AT_ONCE = 8


@dataclass
class _Cover:
    guard: Guard
    decision: Decision
    voter: str


_covers: WeakValueDictionary[str, _Cover] = WeakValueDictionary()
"""By signature. To sign again may give an equal vote, and each keeps their cover alive."""


class Guard:
    """That of one inbox stream. It keeps what was held back, to be offered again."""

    def __init__(self) -> None:
        self._held_back: dict[str, tuple[Decision, int]] = {}
        self._told: dict[str, int] = {}

    def cover(self, approval: Vote, decision: Decision) -> None:
        cover = _covers.setdefault(approval.signature, _Cover(self, decision, approval.voter))
        cover.guard, cover.decision = self, decision
        finalize(approval, lambda _: None, cover)

    def hear_of(self, committee: str, epoch: int) -> None:
        self._told[committee] = epoch

    def take_thawed(self) -> list[Decision]:
        """Those whose committee has rotated since, which may have been the thaw."""
        waiting = list(self._held_back.items())
        due = [id for id, (it, epoch) in waiting if self._told.get(it.committee.name, 0) > epoch]
        return [self._held_back.pop(id)[0] for id in due]

    def judge(self, decision: Decision, voter: str) -> Failure | None:
        """By the epoch that its committee has just read."""
        about = {"epoch": decision._captured, "id": decision.id, "voter": voter}
        try:
            objection: Any = decision.committee._run("objection", object, **about)
        except Failure as failure:
            return failure
        if not objection:
            return None
        if not objection["is_final"]:
            self._held_back[decision.id] = decision, objection["live"]
        return Refused("held_back", "; ".join(objection["doubts"]))


def objections(requests: Sequence[Request]) -> list[Failure | None]:
    """For each request, why it must not be sent now."""
    covered = [_covers.get(it.signature) if isinstance(it, Vote) else None for it in requests]
    committees = list({it.decision.committee for it in covered if it})
    with ThreadPoolExecutor(COMMITTEES_READ_AT_ONCE) as pool:
        unread = dict(zip(committees, pool.map(_refresh, committees), strict=True))
    return [
        (unread[it.decision.committee] or it.guard.judge(it.decision, it.voter)) if it else None
        for it in covered
    ]


def _refresh(committee: Committee) -> Failure | None:
    try:
        committee.refresh()
    except Failure as failure:
        return failure
    return None
