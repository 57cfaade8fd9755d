"""Faults against L: committees with time locks and guardians, each with one proposal that waits."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from . import configs, wire
from .client import Client, Request
from .clocks import YEAR_S
from .record import LOCKED_PREFIX, Upset, now
from .signing import LONG_LIFE_MS, Keyring
from .stage import Stage
from .wire import Json

DELAY_S = 4
"""Of a rotation. A recovery takes a second more."""


@dataclass
class Waiting:
    """An approved proposal. Its committee has four members, of whom two can veto."""

    client: Client
    keys: Keyring
    parent: Json
    item: str = ""
    ripe: float = 0.0
    """About when a rotation's wait ends."""

    @staticmethod
    async def start(
        stage: Stage,
        recovery: bool,
        early_vetoes: int = 0,
        shard: int | None = None,
        delay_s: int = DELAY_S,
        founded: Callable[[str], Awaitable[None]] | None = None,
    ) -> "Waiting":
        keys, name = Keyring(stage.rng), stage.new_name(LOCKED_PREFIX, shard)
        parent = configs.locked(stage.cluster.access.network, name, keys, delay_s * 1000)
        parent = await stage.client.stamped(parent)
        self = Waiting(stage.client, keys, parent)
        await stage.client.settle(Request("found", name, "", keys.found(parent)))
        if founded:
            await founded(name)
        live = await stage.client.settle(Request("epoch", name))
        proposed = configs.successor(parent, keys, stage.rng, frozen=False)
        old_side = wire.guardians(parent) if recovery else list(wire.weights(parent))
        signed = keys.propose(proposed, old_side[0], wire.generation_in(live.reply), LONG_LIFE_MS)
        self.item = wire.proposal_id(signed["body"])
        await stage.client.settle(Request("propose", name, self.item, signed))
        await self.veto(early_vetoes)
        for voter in dict.fromkeys([*wire.weights(proposed), *old_side]):
            await self._vote(voter, "approve")
        self.ripe = now() + delay_s
        await self._vote(old_side[0], "withdraw")
        return self

    async def veto(self, members: int) -> None:
        """A guardian tries too, and counts for nothing."""
        for voter in [wire.guardians(self.parent)[0], *list(wire.weights(self.parent))[:members]]:
            await self._vote(voter, "veto")

    async def follow(self) -> None:
        """Reads until it has ended, and for a whole delay at least."""
        name, until = self.parent["committee"], now() + DELAY_S + 2
        while True:
            call = await self.client.settle(Request("proposal", name, self.item))
            await self.client.settle(Request("chain", name, "", {"from": 1}))
            if now() > until and not (call.done and call.reply["outcome"] == "open"):
                return
            await asyncio.sleep(0.2)

    async def _vote(self, voter: str, choice: str) -> None:
        vote = self.keys.vote(self.parent, "proposal", self.item, voter, choice)
        await self.client.settle(Request("vote", vote["committee"], self.item, vote))


async def _start_some(stage: Stage) -> list[tuple[Waiting, int]]:
    """Rotations and recoveries, each with the number of members who are to veto it."""
    plots = [(recovery, vetoes) for recovery in (False, True) for vetoes in (0, 1, 2)]
    starting = (Waiting.start(stage, recovery) for recovery, _ in plots)
    started = await stage.expect("proposals wait", asyncio.gather(*starting))
    return [(waiting, vetoes) for waiting, (_, vetoes) in zip(started, plots, strict=True)]


async def veto(stage: Stage, plots: list[tuple[Waiting, int]]) -> None:
    vetoing = (waiting.veto(members) for waiting, members in plots)
    await stage.expect("vetoes are answered", asyncio.gather(*vetoing))


async def follow(stage: Stage, plots: list[tuple[Waiting, int]]) -> None:
    await stage.expect("every wait ends", asyncio.gather(*(each.follow() for each, _ in plots)))


async def kill_during_locks(stage: Stage) -> None:
    """Kill a minority while rotations and recoveries wait and are vetoed."""
    plots = await _start_some(stage)
    early = await stage.expect("an early veto", Waiting.start(stage, False, early_vetoes=2))
    await veto(stage, plots)
    victims = stage.others([])[:2]
    await stage.cluster.kill(victims)
    await follow(stage, [*plots, (early, 2)])
    await stage.cluster.start(victims)


async def hasten_locks(stage: Stage) -> None:
    """Set every clock a year ahead while rotations and recoveries wait."""
    plots = await _start_some(stage)
    with stage.upsetting(Upset("clocks", list(stage.placement), now(), 0, ahead_s=YEAR_S)):
        stage.cluster.set_clocks(stage.nodes, YEAR_S)
        await follow(stage, plots)
        stage.cluster.set_clocks(stage.nodes, 0)
        await stage.hold()
        await stage.recovery()


async def restore_past_vetoes(stage: Stage) -> None:
    """Put the whole fleet back to before some waiting proposals were vetoed."""
    async with stage.load.without_rotations():
        plots, kept_until = await _start_some(stage), now()
        await stage.cluster.back_up(stage.nodes)
        await veto(stage, plots)
        with stage.upsetting(Upset("restore", list(stage.placement), now(), 0, kept_until)):
            await stage.cluster.kill(stage.nodes)
            await stage.cluster.roll_back(stage.nodes)
            await stage.cluster.start(stage.nodes)
            await follow(stage, plots)
