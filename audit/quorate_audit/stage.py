"""A cluster under load, with the steps from which faults are written: aim, cut, wait."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator
from contextlib import asynccontextmanager, contextmanager
from dataclasses import dataclass, field
from random import Random
from typing import TypeVar

from . import wire
from .client import Client, Request
from .cluster import Cluster, CommandFailed, Nodes
from .committee import Committee
from .load import Load
from .proxy import Direction, Network
from .record import Recorder, Upset, Wait, now
from .wire import Json

PATIENCE_S = 45.0
"""For anything that the documents say happens. It is below the default `heal_after`, so that a
shard cannot pass by replacing a replica that is stuck."""
POLL_S = 0.1

T = TypeVar("T")


class Stuck(Exception):
    """Something did not happen in time. It is on the record, and the run cannot go on."""


@dataclass
class Stage:
    cluster: Cluster
    network: Network
    client: Client
    load: Load
    recorder: Recorder
    rng: Random
    placement: dict[int, set[int]] = field(default_factory=dict)
    """Each shard's replicas, as of the last time that the fleet was whole."""

    @property
    def nodes(self) -> list[int]:
        return sorted(self.cluster.urls)

    def others(self, nodes: Nodes) -> list[int]:
        """The rest of the fleet, shuffled."""
        rest = [node for node in self.nodes if node not in nodes]
        return self.rng.sample(rest, len(rest))

    def any_committee(self) -> Committee:
        return self.rng.choice(self.load.committees)

    def new_name(self, prefix: str, shard: int | None) -> str:
        """For a committee on `shard`, or on any."""
        while True:
            name = prefix + self.rng.randbytes(4).hex()
            if shard in (None, wire.shard_of(name, len(self.placement))):
                return name

    def shard(self, committee: Committee) -> int:
        return wire.shard_of(committee.name, len(self.placement))

    def replicas(self, committee: Committee) -> set[int]:
        return self.placement[self.shard(committee)]

    def hosted_by(self, nodes: Nodes) -> list[Committee]:
        """The committees that have a majority of their replicas among `nodes`."""
        return [each for each in self.load.committees if _holds_most(nodes, self.replicas(each))]

    async def rotation(self, committee: Committee) -> int:
        """Returns the leader just as a rotation's last vote travels, or is acknowledged."""
        if self.rng.random() < 0.5:
            await self.expect("a rotation executes", committee.executed.wait())
        else:
            await self.expect("a rotation nears its end", committee.last_vote_leaves.wait())
            await asyncio.sleep(self.rng.uniform(0, 0.01))
        return committee.leader

    async def leader_and(self, count: int) -> list[int]:
        """At the moment of a rotation: its leader, and `count` more nodes."""
        leader = await self.rotation(self.any_committee())
        return [leader, *self.others([leader])[:count]]

    def border(self, nodes: Nodes) -> list[Direction]:
        """Both directions of each link between them and the rest."""
        outward = [(inside, outside) for inside in nodes for outside in self.others(nodes)]
        return outward + [(outside, inside) for inside, outside in outward]

    async def isolate(self, nodes: Nodes) -> None:
        await self.network.cut(self.border(nodes))

    async def heal(self) -> None:
        await self.network.cut([])

    async def hold(self) -> None:
        """Gives the nodes time to say something wrong, where the documents promise no progress."""
        await asyncio.sleep(self.rng.uniform(2.0, 3.0))

    async def standstill(self, committees: Collection[Committee]) -> None:
        """Holds, where the documents promise that these committees' shards will wait."""
        start = now()
        await self.hold()
        still = all(max(c.rotated_since, c.decided_since) < start for c in committees)
        self.recorder.add(Wait("shards wait", start, now(), happened=bool(committees) and still))

    def mostly_on(self, nodes: Nodes) -> list[int]:
        return [shard for shard, held in self.placement.items() if _holds_most(nodes, held)]

    @contextmanager
    def upsetting(self, upset: Upset) -> Iterator[None]:
        """Puts `upset` on the record, to last until the block ends."""
        try:
            yield
        finally:
            upset.struck, upset.end = self.cluster.last_kill, now()
            self.recorder.add(upset)

    @asynccontextmanager
    async def losing(self, nodes: Nodes, kept_until: float = 0.0) -> AsyncIterator[None]:
        """Declares the loss of the shards that have most of their disks on `nodes`."""
        with self.upsetting(Upset("loss", self.mostly_on(nodes), now(), 0, kept_until)):
            yield
            await self.recovery()

    @asynccontextmanager
    async def noting_restarts(self) -> AsyncIterator[None]:
        before, start = self.placement, now()
        try:
            yield
        finally:
            killed, self.cluster.killed = self.cluster.killed, set()
            placed = (before or self.placement).items()
            if shards := [shard for shard, held in placed if _holds_most(killed, held)]:
                self.recorder.add(
                    Upset("restart", shards, max(start, self.cluster.last_whole), now())
                )

    async def suffer(self, fault: Callable[["Stage"], Awaitable[None]]) -> None:
        """One fault within another. Two that each kill a minority are no restart of a shard."""
        async with self.noting_restarts():
            await fault(self)
            await self.recovery()

    async def expect(self, what: str, happening: Awaitable[T]) -> T:
        start = now()
        try:
            async with asyncio.timeout(PATIENCE_S):
                result = await happening
        except (TimeoutError, CommandFailed) as error:
            self.recorder.add(Wait(f"{what}: {error!r}", start, now(), happened=False))
            raise Stuck from error
        self.recorder.add(Wait(what, start, now(), happened=True))
        return result

    async def progress(self, committees: Collection[Committee] | None = None) -> None:
        """Waits for a whole rotation and a whole decision of each committee."""
        chosen, start = self.load.committees if committees is None else committees, now()
        await self.expect(
            "committees rotate", until(lambda: all(c.rotated_since > start for c in chosen))
        )
        await self.decisions(chosen, since=start)

    async def decisions(self, committees: Collection[Committee], since: float) -> None:
        await self.expect(
            "committees decide", until(lambda: all(c.decided_since > since for c in committees))
        )

    async def reads(self, nodes: Nodes) -> None:
        """Waits until each of `nodes` has told the epoch of each committee."""

        async def read(node: int, committee: Committee) -> None:
            while not (await self.client.attempt(Request("epoch", committee.name), node)).done:
                await asyncio.sleep(5 * POLL_S)

        asking = (read(node, committee) for node in nodes for committee in self.load.committees)
        await self.expect("nodes tell every epoch", asyncio.gather(*asking))

    async def whole(self, without: Nodes = ()) -> None:
        """Waits until no disk counts as lost, so that the next fault starts within the bounds."""

        async def poll() -> None:
            while True:
                fleet = await self.client.settle(Request("fleet"))
                if fleet.done and self._is_whole(fleet.reply, {*self.nodes} - {*without}):
                    return
                await asyncio.sleep(3 * POLL_S)

        await self.expect("every node catches up and every shard serves", poll())

    async def recovery(self) -> None:
        await self.whole()
        await self.progress()
        await self.reads(self.nodes)

    def _is_whole(self, fleet: Json, nodes: Nodes) -> bool:
        reports = [report for report in fleet["reports"] if report["node"] in nodes]
        placement: dict[int, set[int]] = {}
        serving = set()
        for report in reports:
            for replica in report["replicas"]:
                if not replica["sure"] or replica["moving"]:
                    return False
                placement.setdefault(replica["shard"], set()).add(report["node"])
                if replica["leads"] and replica["serving"]:
                    serving.add(replica["shard"])
        network = fleet["network"]
        if (
            len(reports) < len(nodes)
            or len(serving) < len(network["shards"])
            or any(len(replicas) != network["replicas"] for replicas in placement.values())
        ):
            return False
        self.placement = placement
        return all(
            report["witness_sure"] and not report["lacks"] and not report["damaged"]
            for report in reports
        )


def _holds_most(nodes: Nodes, replicas: set[int]) -> bool:
    return 2 * len(replicas.intersection(nodes)) > len(replicas)


async def until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(POLL_S)
