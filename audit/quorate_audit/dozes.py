"""Faults that strike a fleet whose shards have had no request for so long that they doze."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from signal import SIGCONT, SIGSTOP

from .client import Request
from .stage import Stage


@asynccontextmanager
async def _dozing(stage: Stage) -> AsyncIterator[int]:
    """Holds back the whole load, and gives a leader once every node dozes."""

    async def dozes(node: int) -> bool:
        call = await stage.client.attempt(Request("metrics"), node)
        return call.done and "quorate_dozing 1" in call.reply.splitlines()

    async def all_doze() -> None:
        while not all(await asyncio.gather(*map(dozes, stage.nodes))):
            await asyncio.sleep(1)

    stage.client.may_send.clear()
    try:
        await stage.expect("every node dozes", all_doze())
        yield stage.any_committee().leader
        # The load returns before the fleet has noticed the fault, or amid its elections, or after.
        await asyncio.sleep(stage.rng.choice([0, 0.7, 3]))
    finally:
        stage.client.may_send.set()


async def kill_dozing_leader(stage: Stage) -> None:
    """Kill a dozing leader and one more, and wipe the leader."""
    async with _dozing(stage) as leader:
        victims = [leader, stage.others([leader])[0]]
        await stage.cluster.kill(victims)
    await stage.progress()
    await stage.cluster.wipe([leader])
    await stage.cluster.start(victims)


async def cut_off_dozing_leader(stage: Stage) -> None:
    """Cut off a dozing leader, and go on reading from it."""
    async with _dozing(stage) as leader:
        await stage.isolate([leader])
        stage.client.read_only = {leader}
    await stage.progress()
    stage.client.read_only = set()
    await stage.heal()


async def wake_dozing_leader_alone(stage: Stage) -> None:
    """Pause a dozing leader, and wake it cut off with reads waiting."""
    async with _dozing(stage) as leader:
        stage.cluster.signal([leader], SIGSTOP)
        await stage.isolate([leader])
        stage.client.read_only = {leader}
    await stage.progress()
    for committee in stage.load.committees:
        stage.client.spawn(stage.client.attempt(Request("epoch", committee.name), leader))
    await asyncio.sleep(0.1)
    stage.cluster.signal([leader], SIGCONT)
    await asyncio.sleep(1)
    stage.client.read_only = set()
    await stage.heal()


async def kill_all_dozing(stage: Stage) -> None:
    """Kill every node while all doze."""
    async with _dozing(stage):
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.start(stage.nodes)
