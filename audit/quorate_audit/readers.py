"""Those who follow docs/streams.md: readers of the feed, and holders of inbox streams."""

import asyncio
from itertools import count
from random import Random

from . import wire
from .client import Client, Request
from .committee import Committee
from .record import NAME_PREFIX, Call
from .wire import Json

WAIT_MS = 400
PATIENCE_S = 3.0
AWAY_MEAN_S = 8.0
"""Often spans a whole fault, and sometimes outlasts the retention."""
STREAM_MEAN_S = 6.0
CHASED_LIFE_MS = 1000


def is_at_present(page: Call) -> bool:
    may_lag = page.request.keys() & {"may_lag", "stream"}
    return not may_lag and place_of(page.reply["bookmark"]) == page.reply["newest"]


def place_of(bookmark: str) -> int:
    return int(bookmark.split(".")[0])


class _FeedReader:
    """It never has two pages under way, so the record holds exactly what it was given."""

    def __init__(self, client: Client, name: str, committee: str, query: Json) -> None:
        self._client = client
        self._name = name
        self._committee = committee
        self._query = query
        self._turn = asyncio.Lock()
        self._event_id: str | None = None
        self._has_paged = False

    async def stream(self, seconds: float) -> None:
        """Follows server-sent events, until the first `catch_up` takes over from their bookmark."""
        async with self._turn:
            if not self._has_paged:
                after = {"after": self._event_id} if self._event_id else {}
                request = self._request({"stream": {"committee": self._committee} | after})
                node = self._client.pick_node()
                if last := await self._client.follow(request, node, seconds, "http"):
                    self._event_id = last["event_id"]
                    self._query = self._query | {"after": last["bookmark"]}

    async def catch_up(self, lagging_pages: int = 0) -> None:
        async with self._turn:
            self._has_paged = True
            for tries in count():
                may_lag = {"may_lag": True} if tries < lagging_pages else {}
                request = self._request(self._query | may_lag)
                node = self._client.pick_node()
                call = await self._client.attempt(request, node, patience_s=PATIENCE_S)
                if not call.done:
                    await asyncio.sleep(0.2)
                    continue
                kept = {name: value for name, value in self._query.items() if name != "from_now"}
                self._query = kept | {"after": call.reply["bookmark"]}
                if is_at_present(call):
                    return

    def _request(self, query: Json) -> Request:
        return Request("outcomes", self._committee, "", query, reader=self._name)


class Readers:
    def __init__(
        self, committees: list[Committee], shards: int, client: Client, rng: Random
    ) -> None:
        self._committees = committees
        self._shards = shards
        self._client = client
        self._rng = rng
        self._names = map(str, count())
        self._lasting: list[_FeedReader] = []

    def start(self) -> None:
        for committee in self._committees:
            name = committee.name
            keen = self.reader(name, {"committee": name, "proofs": True, "wait_ms": WAIT_MS})
            idle = self.reader(name, {"prefix": NAME_PREFIX})
            streaming = self.reader(name, {"committee": name})
            self._lasting += [keen, idle, streaming]
            self._client.spawn(self._keep_streaming_outcomes(streaming))
            self._client.spawn(self._keep_reading(keen, 0.2))
            self._client.spawn(self._keep_reading(idle, AWAY_MEAN_S))
            self._client.spawn(self._keep_joining(name))
            self._client.spawn(self._keep_chasing_endings(committee))
            self._client.spawn(self._keep_streaming_inboxes(committee))

    async def catch_up(self) -> None:
        """Brings every reader to the present, and one more for each committee from the start."""
        names = [committee.name for committee in self._committees]
        new = [self.reader(name, {"committee": name, "proofs": True}) for name in names]
        await asyncio.gather(*(reader.catch_up() for reader in self._lasting + new))

    def reader(self, committee: str, query: Json) -> _FeedReader:
        shard = {"shard": wire.shard_of(committee, self._shards)}
        return _FeedReader(self._client, next(self._names), committee, query | shard)

    async def _keep_reading(self, reader: _FeedReader, away_s: float) -> None:
        while True:
            await reader.catch_up(lagging_pages=self._rng.choice([0, 0, 2]))
            await asyncio.sleep(self._rng.expovariate(1 / away_s))

    async def _keep_streaming_outcomes(self, reader: _FeedReader) -> None:
        while True:
            await reader.stream(self._rng.uniform(0, STREAM_MEAN_S))
            await asyncio.sleep(self._rng.uniform(0, 0.5))

    async def _keep_joining(self, committee: str) -> None:
        while True:
            reader = self.reader(committee, {"committee": committee, "from_now": True})
            for _ in range(3):
                await reader.catch_up()
                await asyncio.sleep(self._rng.uniform(0, 3))

    async def _keep_chasing_endings(self, committee: Committee) -> None:
        """Reads the feed the moment that an expiry or withdrawal is told. Both await witnesses."""
        name = committee.name
        reader = self.reader(name, {"committee": name, "from_now": True})
        while True:
            await reader.catch_up()
            await asyncio.sleep(self._rng.uniform(0.5, 2))
            if not committee.only_votes:
                decision = await committee.open_one(CHASED_LIFE_MS)
                if self._rng.random() < 0.5:
                    await committee.end(decision, "withdraw")
                else:
                    waiting = {"wait_ms": CHASED_LIFE_MS + WAIT_MS}
                    await self._client.settle(
                        Request("decision", name, decision.request.item, waiting)
                    )

    async def _keep_streaming_inboxes(self, committee: Committee) -> None:
        while True:
            query = {"keys": committee.some_keys(), "rejoin": self._rng.random() < 0.5}
            request = Request("notices", committee.name, "", query, reader=next(self._names))
            seconds = self._rng.uniform(0, 2 * STREAM_MEAN_S)
            await self._client.follow(request, self._client.pick_node(), seconds)
            await asyncio.sleep(0.1)
