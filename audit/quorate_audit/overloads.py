"""Faults against the ceiling on opens: the nodes share one core, and the bench offers too much."""

import asyncio
import os
from pathlib import Path

from .client import Request
from .committee import Committee
from .record import Overload, Wait, now
from .stage import Stage

FLOOD = Path(__file__).with_name("flood.toml")
FLOOD_S = 15
SCALES = (1, 3)
"""A fast core that nothing else uses can carry the first."""
OPENS_PER_S = 60
LIVES_MS = (2000, 8000, 12_000)
"""An overloaded node turns away what has under six seconds to live."""


async def overload(stage: Stage) -> None:
    """Offer far more opens than the nodes can take, and send some only once."""
    await _overload(stage, kills=False)


async def kill_under_overload(stage: Stage) -> None:
    """Kill a leader and one more amid an overload."""
    await _overload(stage, kills=True)


async def _overload(stage: Stage, kills: bool) -> None:
    start = now()
    for scale in SCALES:
        async with stage.noting_restarts():
            has_shed = await _flood(stage, kills, scale)
            await stage.recovery()
        if has_shed:
            break
    stage.recorder.add(Wait("some opens are not admitted", start, now(), happened=has_shed))


async def _flood(stage: Stage, kills: bool, scale: int) -> bool:
    """Returns whether some open was turned away."""
    cores, start = os.sched_getaffinity(0), now()
    options = "--shed", "--scale", scale, "--prefix", stage.new_name("flood-", None)
    stage.cluster.confine({stage.rng.choice(sorted(cores))})
    bench = asyncio.create_task(stage.cluster.bench(FLOOD, *options))
    try:
        offers, victims = [], []
        for count in range(FLOOD_S * OPENS_PER_S):
            offers.append(stage.client.spawn(_offer_once(stage, stage.any_committee())))
            await asyncio.sleep(1 / OPENS_PER_S)
            if kills and count == FLOOD_S * OPENS_PER_S // 2:
                leader = stage.any_committee().leader
                await stage.cluster.kill(victims := [leader, stage.others([leader])[0]])
        stage.cluster.confine(cores)
        if victims:
            await stage.cluster.start(victims)
        await stage.expect("the bench finds no fault", bench)
    finally:
        bench.cancel()
    shed = await stage.expect("what was taken ends", asyncio.gather(*offers))
    stage.recorder.add(Overload(start, now()))
    return any(shed)


async def _offer_once(stage: Stage, committee: Committee) -> bool:
    """Reads it until it can have neither opened nor ended. Returns whether it was turned away."""
    life_ms = stage.rng.choice(LIVES_MS)
    request, end = committee.sign_open(None, life_ms, life_ms), now() + life_ms / 1000
    call = await stage.client.attempt(request, stage.client.pick_node())
    if call.done and stage.rng.random() < 0.7:
        await committee.end(committee.accepted(request, call.reply), "approve")
    await asyncio.sleep(end - now())
    while True:
        read = await stage.client.settle(Request("decision", committee.name, request.item))
        if not read.done or read.reply["tally"]["outcome"] != "open":
            return call.is_not_admitted
        await asyncio.sleep(1)
