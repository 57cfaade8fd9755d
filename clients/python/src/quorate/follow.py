"""Following what some keys can vote on, verified against each committee's chain."""

from __future__ import annotations

import logging
import random
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import closing
from typing import TYPE_CHECKING

from msgspec import Struct

from .committee import Committee
from .core import call
from .encoding import check_key
from .errors import Failure, Invalid, warn_of
from .guard import Guard
from .items import Decision, DecisionItem, ProposalItem, Rotation
from .transport import is_final

if TYPE_CHECKING:
    from .client import Client

MAX_KEYS = 200
"""They stand in the request's address, which a node limits."""


class _Heard(Struct):
    items: list[DecisionItem | ProposalItem]
    unrecognized: list[str]
    contradicted: list[tuple[str, str]]
    sign: str


class _Verdict(Struct):
    behind: str | None
    is_unserved: bool
    pause_ms: int
    state: object


class _Outages:
    """Asks the core whether the inbox is served. Only the time that it has waited counts."""

    def __init__(self, timeout: float) -> None:
        self._timeout_ms = round(min(timeout * 1000, 2**53))
        self._state: object = None

    def note(self, sign: str, waited: float) -> _Verdict:
        times = {"waited_ms": round(waited * 1000), "timeout_ms": self._timeout_ms}
        verdict = call("outage", _Verdict, state=self._state, sign=sign, **times)
        self._state = verdict.state
        if verdict.behind:
            # To raise would end the generator, and so stop the shards that do serve.
            logging.getLogger("quorate").warning("%s", verdict.behind)
        return verdict


class Inbox:
    """What the core keeps of one stream."""

    def __init__(self, client: Client, pinned: Iterable[Committee]) -> None:
        self._client, self._committees = client, {it.name: it for it in pinned}
        handles = [it._handle for it in self._committees.values()] or None
        self.handle = client.core.tie(client.core.run("inbox", int, pinned=handles), self)

    def hear(self, events: list[bytes]) -> tuple[list[Decision | Rotation], str]:
        texts = [it.decode(errors="replace") for it in events]
        heard = self._client.core.run("notices", _Heard, inbox=self.handle, events=texts)
        for why in heard.unrecognized:
            warn_of("a notice", why)
        for name, why in heard.contradicted:
            logging.getLogger("quorate").warning("items of %s are left out: %a", name, why)
        return [self._item(it) for it in heard.items], heard.sign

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
    inbox, outages = Inbox(client, pinned), _Outages(client.transport.timeout)
    since = time.monotonic()
    while True:
        stream = client.transport.events("/inbox", keys=",".join(checked), rejoin="true")
        with closing(stream):
            while not isinstance(came := _next_or_failure(stream), Failure):
                waited = time.monotonic() - since
                items, sign = inbox.hear(came)
                outages.note(sign, waited)
                yield items
                since = time.monotonic()
        verdict = outages.note("end", time.monotonic() - since)
        if verdict.is_unserved or (is_final(came) and came.code != "limit_reached"):
            raise came
        since = time.monotonic()
        time.sleep(random.uniform(0.5, 1) * verdict.pause_ms / 1000)


def _next_or_failure(stream: Iterator[list[bytes]]) -> list[bytes] | Failure:
    try:
        return next(stream)
    except Failure as failure:
        return failure
