"""One shard's part of a topic: its events, and the lists that stand in for them."""

from __future__ import annotations

import threading
import time
from collections.abc import Iterable, Iterator
from typing import TYPE_CHECKING, Literal

from msgspec import Struct

from .encoding import shard_of
from .epochs import Epoch
from .errors import Invalid, Unknown
from .lists import Links, Listing, all_committees, all_items
from .position import Item, Memory
from .transport import attempts
from .views import Cursor, EventPage, ItemPage, ItemView, LiveEpoch, ProposalView

if TYPE_CHECKING:
    from .client import Client

FULL_PAGE = 1_000
"""A page of so many events may stop short of the present."""

Live = dict[str, tuple[int, str]]
"""The number and the hash of each committee's live epoch."""


class Located(Struct, frozen=True):
    """Where a bookmark lies in its shard's history."""

    gap: Literal["retention", "loss", "restart"] | None
    from_ms: int
    """Nothing that opened since has an earlier date."""
    generations: tuple[int, ...]
    """The last that the reader shares with the shard, if there is one, and then each later one."""
    shared_ms: int
    """In the first of those, the reader has passed whatever opened before this date."""


class Stream:
    """A committee's stream."""

    scope: int | None = None
    """That of its first page, or of the position that it resumes."""

    def __init__(self, client: Client, committee: str) -> None:
        self.client = client
        self.path = f"/committees/{committee}"

    def events(self, after: Cursor | None = None, wait: float = 0) -> EventPage:
        """With no cursor: no events, and the present cursor and time."""
        page = self.client.transport.get(
            f"{self.path}/events",
            EventPage,
            wait,
            generation=after.generation if after else None,
            sequence=after.sequence if after else None,
        )
        if self.scope not in (None, page.scope):
            raise Invalid("the watch began under another scope, so events would be skipped")
        self.scope = page.scope
        return page

    def live_epochs(self) -> tuple[Live, set[str]]:
        """Each committee that could come to concern this stream, and those that do now."""
        live = self.client.transport.get(self.path, LiveEpoch)
        return {live.committee: (live.epoch, live.hash)}, {live.committee}

    def concerns(self, epochs: Iterable[Epoch]) -> bool:
        """Whether events that any of `epochs` has a say in belong here."""
        return True

    def has(self, view: ItemView, links: Links) -> bool:
        """Whether an item's events belong here."""

        def sides() -> Iterator[Epoch]:
            if isinstance(view, ProposalView):
                yield view.proposal.body.next
            yield links.epoch(Item.of(view, "due").epoch)

        return self.concerns(sides())

    def listed(self) -> ItemPage:
        """What the topic's own list holds."""
        return all_items(self.client.transport, f"{self.path}/pending")

    def would_list(self, view: ItemView, judge: Epoch) -> bool:
        """Whether `listed` held an item for as long as it was open."""
        return True

    def open_items(self, committees: Iterable[str]) -> list[ItemView]:
        """Everything open that this stream will tell the end of."""
        return list(self.listed().items)

    def locate(self, bookmark: str) -> Located:
        return self.client.transport.get(f"{self.path}/locate", Located, bookmark=bookmark)

    def survey(self, cursor: Cursor) -> tuple[Memory, list[ItemView]]:
        """What a watcher at `cursor` must remember, and the open items. The cursor must be good."""
        live, concerned = self.live_epochs()
        epochs = {name: number for name, (number, _) in live.items()}
        hashes = {name: hash for name, (_, hash) in live.items()}
        views = self.open_items(concerned)
        items = {view.id: Item.of(view, "open") for view in views}
        # The lists are newer than the cursor, so undo what the watcher has yet to hear.
        while True:
            page = self.events(cursor)
            for event in page.events:
                if event.change == "unrecognized" or event.reported:
                    continue
                if not (change := event.item):
                    if event.epoch <= epochs.get(event.committee, event.epoch):
                        epochs[event.committee] = event.epoch - 1
                        hashes.pop(event.committee, None)
                elif change.outcome == "open":
                    items[change.id] = Item.told_by(event, change.subject, "due")
                else:
                    items.setdefault(change.id, Item.told_by(event, change.subject, "open"))
            if len(page.events) < FULL_PAGE:
                memory = Memory(0, True, epochs, items, scope=page.scope, hashes=hashes)
                memory.advance(page.time_ms, page.bookmark)
                return memory, views
            cursor = page.cursor


class Directory:
    """The list of all committees, which the streams of an inbox all need at the same moments."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._reading = threading.Lock()
        self._began = float("-inf")
        self._listing = Listing([], ())

    def epochs_of(self, shard: int) -> list[Epoch]:
        """From a read that began after this call did."""
        for _ in attempts(self._client.transport.deadline()):
            listing = self._read()
            if shard not in listing.unreachable:
                break
            self._client.transport.move_on()
        else:
            raise Unknown("incomplete", f"shard {shard} did not answer", {"shards": [shard]})
        shards = len(self._client.network.shards)
        return [epoch for epoch in listing.epochs if shard_of(epoch.committee, shards) == shard]

    def _read(self) -> Listing:
        asked = time.monotonic()
        with self._reading:
            if self._began <= asked:
                began = time.monotonic()
                self._listing = all_committees(self._client.transport, None, partial=True)
                self._began = began
            return self._listing


class InboxStream(Stream):
    def __init__(self, client: Client, key: str, shard: int, directory: Directory) -> None:
        self.client = client
        self.path = f"/inbox/{key}/{shard}"
        self._key, self._shard, self._directory = key, shard, directory

    def live_epochs(self) -> tuple[Live, set[str]]:
        epochs = self._directory.epochs_of(self._shard)
        seats = {epoch.committee for epoch in epochs if self.concerns([epoch])}
        return {epoch.committee: (epoch.number, epoch.hash) for epoch in epochs}, seats

    def concerns(self, epochs: Iterable[Epoch]) -> bool:
        return any(self._key in epoch.config.keys for epoch in epochs)

    def listed(self) -> ItemPage:
        return all_items(self.client.transport, self.path)

    def would_list(self, view: ItemView, judge: Epoch) -> bool:
        has_voted = any(vote.key == self._key for vote in view.votes)
        always_votes = judge.config.weight_of([self._key]) > 0 and not judge.config.rules
        return always_votes and not has_voted

    def open_items(self, committees: Iterable[str]) -> list[ItemView]:
        """An inbox leaves out what its key has voted on, so each committee is asked too."""
        views = {view.id: view for view in self.listed().items}
        for name in committees:
            links = Links(self.client.transport, name)
            for view in Stream(self.client, name).listed().items:
                if view.id not in views and self.has(view, links):
                    views[view.id] = view
        return list(views.values())
