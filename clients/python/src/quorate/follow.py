"""Following what some keys can vote on, verified against each committee's chain."""

from __future__ import annotations

from collections.abc import Generator, Iterable
from contextlib import closing
from typing import TYPE_CHECKING

from msgspec import Struct

from .committee import Committee
from .encoding import check_key
from .errors import Invalid, warn_of
from .guard import Guard
from .items import Decision, DecisionItem, ProposalItem, Rotation

if TYPE_CHECKING:
    from .client import Client

MAX_KEYS = 200
"""They stand in the request's address, which a node limits."""


class _Heard(Struct):
    items: list[DecisionItem | ProposalItem]
    unrecognized: list[str]


class Inbox:
    """What the core keeps of one stream."""

    def __init__(self, client: Client, pinned: Iterable[Committee]) -> None:
        self._client, self._committees = client, {it.name: it for it in pinned}
        handles = [it._handle for it in self._committees.values()] or None
        self.handle = client.core.tie(client.core.run("inbox", int, pinned=handles), self)

    def hear(self, events: list[bytes]) -> list[Decision | Rotation]:
        texts = [it.decode(errors="replace") for it in events]
        heard = self._client.core.run("notices", _Heard, inbox=self.handle, events=texts)
        for why in heard.unrecognized:
            warn_of("a notice", why)
        return [self._item(it) for it in heard.items]

    def _item(self, it: DecisionItem | ProposalItem) -> Decision | Rotation:
        if isinstance(it, ProposalItem):
            body = it.seen.proposal.body
            return Rotation(self._committee(it.seen.committee), body, body.next.parent, it.seen)
        owner = self._committee(it.request.committee)
        return it.of(owner, Guard(self, owner, it.epoch))

    def _committee(self, name: str) -> Committee:
        if name not in self._committees:
            handle = self._client.core.run("inbox_committee", int, inbox=self.handle, name=name)
            self._committees[name] = Committee._held(self._client, handle)
        return self._committees[name]


def follow_inbox(
    client: Client, keys: Iterable[str], pinned: Iterable[Committee]
) -> Generator[list[Decision | Rotation], None, None]:
    checked = [check_key(key) for key in keys]
    if not 1 <= len(checked) <= MAX_KEYS:
        raise Invalid(f"give from 1 to {MAX_KEYS} keys")
    stream = client.transport.events("/inbox", keys=",".join(checked), rejoin="true")
    with closing(stream) as batches:
        yield from map(Inbox(client, pinned).hear, batches)
