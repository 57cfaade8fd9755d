"""Following what some keys can vote on, verified against chains that are kept in memory."""

from __future__ import annotations

from collections.abc import Generator, Iterable
from contextlib import closing
from dataclasses import replace
from typing import TYPE_CHECKING

from msgspec import Struct

from .committee import Committee
from .encoding import Hash, Name, check_key
from .epochs import Epoch
from .errors import Invalid, Unrecognized
from .guard import Guard
from .items import Decision, Rotation
from .keys import check_signature
from .messages import SignedOpen
from .novel import read, warn_of
from .views import ProposalView

if TYPE_CHECKING:
    from .client import Client

MAX_KEYS = 200
"""They stand in the request's address, which a node limits."""
EPOCHS_KEPT = 10_000


class Chains:
    """Committees as they are met. One that was not given is pinned to the genesis first shown."""

    def __init__(self, client: Client, pinned: Iterable[Committee]) -> None:
        self._client = client
        self._committees = {committee.name: committee for committee in pinned}
        self._epochs: dict[tuple[str, int], Epoch] = {}

    def committee(self, name: str) -> Committee:
        if name not in self._committees:
            self._committees[name] = self._client.committee(name)
        return self._committees[name]

    def epoch(self, name: str, number: int) -> Epoch:
        if (name, number) not in self._epochs:
            if len(self._epochs) >= EPOCHS_KEPT:
                self._epochs.clear()
            self._epochs[name, number] = self.committee(name).epoch_at(number)
        return self._epochs[name, number]


class _Invitation(Struct):
    open: SignedOpen
    epoch: int
    epoch_hash: Hash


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
    chains, guard = Chains(client, trusted.values()), Guard()
    stream = client.transport.events("/inbox", keys=",".join(checked), references="true")
    with closing(stream) as batches:
        for events in batches:
            items = []
            for event in events:
                try:
                    notice = read(event, _Notice)
                    # Anyone can invite a key, and so choose how many chains there are to read.
                    if not trusted or notice.committee in trusted:
                        items.append(_item(notice, chains, guard))
                except Unrecognized as why:
                    warn_of("a notice", why)
            yield [*guard.take_thawed(), *filter(None, items)]


def _item(notice: _Notice, chains: Chains, guard: Guard) -> Decision | Rotation | None:
    if notice.epoch:
        guard.hear_of(notice.epoch.committee, notice.epoch.number)
    if view := notice.proposal:
        return replace(chains.committee(view.committee).rotation_of(view.proposal), seen=view)
    if not (invitation := notice.decision):
        return None
    request = invitation.open.body
    epoch = chains.epoch(request.committee, invitation.epoch)
    opener = epoch.config.by_key.get(request.opener)
    if request.genesis != epoch.genesis_hash or not (opener and opener.may_open):
        raise Invalid("the inbox shows a request that no opener of its epoch signed")
    check_signature(request.opener, request.message, invitation.open.signature)
    return Decision(chains.committee(request.committee), request, epoch.hash, guard)
