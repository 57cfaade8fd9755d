"""The whole load: committees at work, a reader on every node, watchers, and second looks."""

import asyncio
from collections.abc import AsyncIterator, Collection
from contextlib import AsyncExitStack, asynccontextmanager
from random import Random

from . import wire
from .client import Client, Request, attestation_of
from .committee import Committee
from .readers import Readers
from .record import Call
from .references import Payer

PAGE = 1000
WATCH_WAIT_MS = 400
WATCHERS_PER_COMMITTEE = 2
FOREIGN_CURSOR_SHARE = 0.05
INBOX_PAGES = 3
READS_PER_S = 100
READS_IN_FLIGHT_PER_NODE = 60
REVISITS_IN_FLIGHT = 48
IN_FLIGHT_OVERLAP = 20
"""How many items before the last revisit may still have been taking votes."""


class Load:
    def __init__(
        self, committees: list[Committee], shards: int, client: Client, rng: Random, paying: bool
    ) -> None:
        self._shards = shards
        self.committees = committees
        self._client = client
        self._rng = rng
        self.readers = Readers(committees, shards, client, rng)
        self._payers = [Payer(each, shards, client, rng) for each in committees[::2] if paying]
        self._revisited = dict.fromkeys(committees, 0)

    async def start(self) -> None:
        await asyncio.gather(*(committee.found() for committee in self.committees))
        await asyncio.gather(*(payer.start() for payer in self._payers))
        for committee in self.committees:
            self._client.spawn(committee.keep_rotating())
            self._client.spawn(committee.keep_deciding())
            for _ in range(WATCHERS_PER_COMMITTEE):
                self._client.spawn(self._keep_watching(committee.name))
            self._client.spawn(self._keep_watching_inboxes(committee))
        self._client.spawn(self._keep_reading())
        self.readers.start()

    @asynccontextmanager
    async def without_rotations(self, but: Collection[Committee] = ()) -> AsyncIterator[None]:
        async with AsyncExitStack() as held:
            for committee in self.committees:
                if committee not in but:
                    await held.enter_async_context(committee.rotating)
            yield

    async def revisit_recent(self) -> None:
        """Reads what was submitted since the last time, before a later fault can excuse a loss."""
        requests: list[Request] = []
        for committee, count in self._revisited.items():
            requests += map(_read_of, committee.submitted[max(0, count - IN_FLIGHT_OVERLAP) :])
            self._revisited[committee] = len(committee.submitted)
        await self.settle_all(requests)

    def everything_again(self) -> list[Request]:
        """Every open and proposal, and a read of every certificate."""
        requests = [request for committee in self.committees for request in committee.submitted]
        opens = [request for request in requests if request.kind == "open"]
        proofs = [Request("certificate", request.committee, request.item) for request in opens]
        payments = [request for payer in self._payers for request in payer.everything_again()]
        return requests + proofs + payments

    async def read_from_the_start(self) -> None:
        """Fetches every history, chain and feed."""
        await self.readers.catch_up()
        for committee in self.committees:
            await self._read_history(committee.name)
            await self._read_chain(committee.name)

    async def settle_all(self, requests: list[Request]) -> None:
        queue = iter(requests)

        async def drain() -> None:
            for request in queue:
                await self._client.settle(request)

        await asyncio.gather(*(drain() for _ in range(REVISITS_IN_FLIGHT)))

    async def _read_history(self, name: str) -> None:
        page = {"limit": PAGE}
        while True:
            call = await self._client.settle(Request("history", name, "", page))
            if not call.done or not call.reply.get("next"):
                return
            page = {"limit": PAGE, "after": call.reply["next"]}

    async def _read_chain(self, name: str) -> None:
        first = 1
        while True:
            page = {"from": first, "times": True}
            call = await self._client.settle(Request("chain", name, "", page))
            if not call.done or (first := first + len(call.reply["links"])) > call.reply["live"]:
                return

    async def _keep_watching(self, name: str) -> None:
        """Lists, then follows the list's cursor from node to node for as long as it is honoured."""
        while True:
            call = await self._client.settle(Request("pending", name, "", {"limit": PAGE}))
            while call.done:
                after = call.reply["cursor"] | {"wait_ms": WATCH_WAIT_MS}
                await asyncio.sleep(self._rng.uniform(0, 0.3))
                if after.get("hash") and self._rng.random() < FOREIGN_CURSOR_SHARE:
                    # As a cursor would be, if the shard had since had other events up to there.
                    foreign = after | {"hash": self._rng.randrange(1, 1 << 32)}
                    await self._client.settle(Request("events", name, "", foreign))
                call = await self._client.settle(Request("events", name, "", after))
            await asyncio.sleep(0.1)

    async def _keep_watching_inboxes(self, committee: Committee) -> None:
        """Follows one member's inbox for a few pages, and then another's."""
        name = committee.name
        while True:
            key = self._rng.choice(list(wire.weights(committee.live)))
            inbox = {"key": key, "shard": wire.shard_of(name, self._shards)}
            call = await self._client.settle(Request("inbox", name, "", inbox | {"limit": PAGE}))
            for _ in range(INBOX_PAGES):
                await asyncio.sleep(self._rng.uniform(0, 0.3))
                if call.done:
                    after = inbox | call.reply["cursor"] | {"wait_ms": WATCH_WAIT_MS}
                    call = await self._client.settle(Request("inbox_events", name, "", after))

    async def _keep_reading(self) -> None:
        """Asks every node in turn, whatever its state, and never waits for an answer."""
        in_flight: dict[int, set[asyncio.Task[Call]]] = {}
        while True:
            for node in list(self._client.urls):
                tasks = in_flight.setdefault(node, set())
                if len(tasks) < READS_IN_FLIGHT_PER_NODE:
                    task = self._client.spawn(self._read(node))
                    tasks.add(task)
                    task.add_done_callback(tasks.discard)
                await asyncio.sleep(1 / READS_PER_S)

    async def _read(self, node: int) -> Call:
        committee = self._rng.choice(self.committees)
        name = committee.name
        recent = self._rng.choice(committee.submitted[-30:] or [Request("epoch", name)])
        last_links = {"from": max(1, committee.live["number"] - 1)}
        weights, requests = zip(
            (10, Request("epoch", name)),
            (3, attestation_of(name, self._rng)),
            (3, _read_of(recent)),
            (2, recent),
            (2, Request("pending", name, "", {"limit": PAGE})),
            (1, Request("epochs", "", "", {"limit": len(self.committees)})),
            (0.3, Request("certificate", name, recent.item) if recent.kind == "open" else recent),
            (2, Request("alarms", name, "", {"alarming": True})),
            (1, Request("chain", name, "", last_links)),
            strict=True,
        )
        return await self._client.attempt(self._rng.choices(requests, weights)[0], node)


def _read_of(submitted: Request) -> Request:
    kind = {"open": "decision", "propose": "proposal"}.get(submitted.kind, submitted.kind)
    return Request(kind, submitted.committee, submitted.item)
