"""Faults that strike while a busy shard has sealed a rotation, and has yet to report it.

Slow links to the other witnesses draw the seal out. The dates then show whether a fault met one.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from signal import SIGCONT, SIGSTOP

from . import faults
from .client import Request, attestation_of
from .committee import Committee
from .record import Wait, now
from .stage import Stage

WITNESS_DELAY_S = 0.1
READS_PER_S = 60
OPENS_PER_S = 15
MOST_IN_FLIGHT = 40
FREEZING_S = 20
HITS = 2
MOST_TRIES = 12

Strike = Callable[[Committee], Awaitable[None]]


async def kill_sealing_leader(stage: Stage) -> None:
    """Kill a leader during a seal."""

    async def strike(committee: Committee) -> None:
        await stage.cluster.kill(victims := [committee.leader])
        await stage.progress([committee])
        await stage.cluster.start(victims)

    await _during_seals(stage, strike)


async def pause_sealing_leader(stage: Stage) -> None:
    """Pause a leader during a seal, and wake it cut off once another has gone on."""

    async def strike(committee: Committee) -> None:
        stage.cluster.signal(victims := [committee.leader], SIGSTOP)
        await stage.isolate(victims)
        await stage.progress([committee])
        stage.cluster.signal(victims, SIGCONT)
        await asyncio.sleep(1)
        await stage.heal()

    await _during_seals(stage, strike)


async def cut_off_sealing_shard(stage: Stage) -> None:
    """Cut off a shard during a seal, so that it opens decisions while the witnesses tell epochs."""

    async def strike(committee: Committee) -> None:
        await stage.isolate(cell := stage.replicas(committee))
        await stage.reads(stage.others(cell))
        await stage.hold()
        await stage.heal()

    await _during_seals(stage, strike)


async def restart_marked_witnesses(stage: Stage) -> None:
    """Cut off a shard during a seal, and restart witnesses, whose marks are only in memory."""

    async def strike(committee: Committee) -> None:
        await stage.isolate(cell := stage.replicas(committee))
        victims = stage.others(cell)[: stage.rng.randint(1, 4)]
        await stage.cluster.kill(victims)
        await stage.cluster.start(victims)
        await stage.hold()
        await stage.heal()

    await _during_seals(stage, strike)


async def kill_all_sealing(stage: Stage) -> None:
    """Kill every node during a seal."""

    async def strike(_: Committee) -> None:
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.start(stage.nodes)

    await _during_seals(stage, strike)


async def wipe_sealing_shard(stage: Stage) -> None:
    """Wipe all replicas of a shard during a seal."""

    async def strike(committee: Committee) -> None:
        async with stage.losing(cell := stage.replicas(committee)):
            await stage.cluster.kill(cell)
            await stage.cluster.wipe(cell)
            await stage.cluster.start(cell)
            await faults.accept_loss(stage, cell)

    await _during_seals(stage, strike, hits=1)


async def freeze_beside_slow_witnesses(stage: Stage) -> None:
    """Freeze and revoke in a busy shard whose witnesses are slow, which must not be sealed."""
    committee = _unguarded(stage)
    usual, committee.freeze_share, committee.revoke_share = committee.freeze_share, 0.3, 0.3
    async with _busy_and_slow(stage, committee):
        await asyncio.sleep(FREEZING_S)
    await stage.network.lengthen([], 0)
    committee.freeze_share, committee.revoke_share = usual, 0.0


def _unguarded(stage: Stage) -> Committee:
    return stage.rng.choice([each for each in stage.load.committees if not each.is_guarded])


async def _during_seals(stage: Stage, strike: Strike, hits: int = HITS) -> None:
    start = now()
    for _ in range(MOST_TRIES):
        async with stage.noting_restarts():
            hits -= await _strike_once(stage, _unguarded(stage), strike)
        if not hits:
            break
    stage.recorder.add(Wait("faults meet seals", start, now(), happened=not hits))


@asynccontextmanager
async def _busy_and_slow(
    stage: Stage, committee: Committee
) -> AsyncIterator[list[tuple[int, int]]]:
    """Yields the epoch and the date of each open, as they come."""
    opened: list[tuple[int, int]] = []
    busy = [
        stage.client.spawn(_repeat(stage, READS_PER_S, lambda: _read(stage, committee))),
        stage.client.spawn(_repeat(stage, OPENS_PER_S, lambda: _decide(stage, committee, opened))),
    ]
    try:
        await stage.network.lengthen(stage.border(stage.replicas(committee)), WITNESS_DELAY_S)
        yield opened
    finally:
        for task in busy:
            task.cancel()


async def _strike_once(stage: Stage, committee: Committee, strike: Strike) -> bool:
    """Whether it struck after an open under a seal, and before that rotation was reported."""
    async with _busy_and_slow(stage, committee) as opened:
        await asyncio.sleep(1.5)
        await stage.expect("a rotation nears its end", committee.last_vote_leaves.wait())
        old = committee.live["number"]
        await asyncio.sleep(stage.rng.uniform(3, 9) * WITNESS_DELAY_S)
        is_unreported = committee.live["number"] == old
        last_open_ms = max((at_ms for number, at_ms in opened if number == old), default=0)
        await stage.network.lengthen([], 0)
        await strike(committee)
        await stage.recovery()
    read = Request("chain", committee.name, "", {"from": old + 1, "limit": 1, "times": True})
    chain = await stage.expect("a link is read", stage.client.settle(read))
    return bool(
        is_unreported and chain.reply["links"][0]["rotation"]["activated_ms"] < last_open_ms
    )


async def _repeat(stage: Stage, per_s: int, work: Callable[[], Awaitable[None]]) -> None:
    slots = asyncio.Semaphore(MOST_IN_FLIGHT)

    async def once() -> None:
        await work()
        slots.release()

    while True:
        await slots.acquire()
        stage.client.spawn(once())
        await asyncio.sleep(1 / per_s)


async def _read(stage: Stage, committee: Committee) -> None:
    name, rng = committee.name, stage.rng
    read = rng.choice([Request("epoch", name), attestation_of(name, rng)])
    await stage.client.attempt(read, rng.choice(stage.nodes), patience_s=3)


async def _decide(stage: Stage, committee: Committee, opened: list[tuple[int, int]]) -> None:
    """Notes the epoch and the date of an open, which goes straight to a replica."""
    request = committee.sign_open()
    committee.submitted.append(request)
    node = stage.rng.choice(sorted(stage.replicas(committee)))
    if (call := await stage.client.attempt(request, node, patience_s=3)).done:
        pending = committee.accepted(request, call.reply)
        read = Request("decision", committee.name, request.item)
        if (shown := await stage.client.attempt(read, node, patience_s=3)).done:
            opened.append((pending.judge["number"], shown.reply["opened_ms"]))
        await committee.end(pending, "approve")
