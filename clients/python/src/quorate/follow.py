"""Following what some keys can vote on, verified against each committee's chain."""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterable
from contextlib import closing
from dataclasses import replace
from functools import cache
from typing import TYPE_CHECKING

from msgspec import Struct

from .committee import Committee
from .encoding import Name, check_key
from .errors import Invalid, Unrecognized
from .guard import Guard
from .items import Decision, Rotation
from .messages import SignedOpen
from .novel import read, warn_of
from .views import ProposalView

if TYPE_CHECKING:
    from .client import Client

MAX_KEYS = 200
"""They stand in the request's address, which a node limits."""


class _Invitation(Struct):
    open: SignedOpen
    epoch: int


class _Rotated(Struct):
    committee: Name
    number: int


class _Notice(Struct):
    epoch: _Rotated | None = None
    decision: _Invitation | None = None
    proposal: ProposalView | None = None

    @property
    def committee(self) -> str | None:
        if self.decision:
            return self.decision.open.body.committee
        about = self.proposal or self.epoch
        return about.committee if about else None


def follow_inbox(
    client: Client, keys: Iterable[str], pinned: Iterable[Committee]
) -> Generator[list[Decision | Rotation], None, None]:
    checked = [check_key(key) for key in keys]
    if not 1 <= len(checked) <= MAX_KEYS:
        raise Invalid(f"give from 1 to {MAX_KEYS} keys")
    trusted = {committee.name: committee for committee in pinned}
    guard = Guard()

    @cache
    def committee(name: str) -> Committee:
        """One that was not given is pinned to the genesis first shown."""
        return trusted.get(name) or client.committee(name)

    stream = client.transport.events("/inbox", keys=",".join(checked), references="true")
    with closing(stream) as batches:
        for events in batches:
            items = []
            for event in events:
                try:
                    notice = read(event, _Notice)
                    # Anyone can invite a key, and so choose how many chains there are to read.
                    if not trusted or notice.committee in trusted:
                        items.append(_item(notice, committee, guard))
                except Unrecognized as why:
                    warn_of("a notice", why)
            yield [*guard.take_thawed(), *filter(None, items)]


def _item(
    notice: _Notice, committee: Callable[[str], Committee], guard: Guard
) -> Decision | Rotation | None:
    if notice.epoch:
        guard.hear_of(notice.epoch.committee, notice.epoch.number)
    if view := notice.proposal:
        return replace(committee(view.committee).rotation_of(view.proposal), seen=view)
    if not (invitation := notice.decision):
        return None
    request, captured = invitation.open.body, invitation.epoch
    owner = committee(request.committee)
    epoch_hash = owner._run("check_open", str, epoch=captured, open=invitation.open)
    return Decision(owner, request, epoch_hash, guard, captured)
