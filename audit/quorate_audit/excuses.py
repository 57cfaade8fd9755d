"""Faults in a fleet of nine that has excused dead nodes, and so waits for fewer witnesses."""

import asyncio

from .client import Request
from .cluster import Nodes
from .disks import named_by_status
from .record import Excuses, Outage, now
from .stage import POLL_S, Stage

NEVER_EXCUSED_S = 12
"""Several times `heal_after`."""


async def power_cut_without_the_excused(stage: Stage) -> None:
    """Cut off a leader until it is excused. Then kill all others, wipe one and roll one back."""
    gone = await stage.leader_and(0)
    await stage.isolate(gone)
    await _await_excuses(stage, gone, gone)
    running = wiped, old, *_ = stage.others(gone)
    await stage.cluster.snapshot([old])
    await stage.progress()
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(running)
    await stage.cluster.wipe([wiped])
    await stage.cluster.roll_back([old])
    await stage.cluster.start(running)
    await stage.whole(without=gone)
    await stage.progress()
    await stage.heal()
    await _await_excuses(stage, [], gone)


async def return_to_a_bare_majority(stage: Stage) -> None:
    """Start an excused node beside four that are cut off, cut the power, and roll those back."""
    await stage.cluster.kill(gone := await stage.leader_and(0))
    await _await_excuses(stage, gone, gone)
    await _lose_a_bare_majority(stage, gone, stage.others(gone)[:4])


async def reach_a_bare_majority(stage: Stage) -> None:
    """Let an excused node that runs reach only four of a shard, and then roll those back."""
    await stage.isolate(gone := await stage.leader_and(0))
    await _await_excuses(stage, gone, gone)
    cell = sorted(stage.replicas(stage.any_committee()))
    await _lose_a_bare_majority(stage, gone, stage.rng.sample(cell, 4))


async def _lose_a_bare_majority(stage: Stage, gone: list[int], forgetful: list[int]) -> None:
    """An epoch that counted the excused node would be on no disk that the fleet waits for."""
    running, kept_until = stage.others(gone), now()
    await stage.cluster.snapshot(forgetful)
    await stage.isolate([*gone, *forgetful])
    await stage.cluster.start(gone)
    await stage.hold()
    await stage.hold()
    async with stage.losing(forgetful, kept_until):
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.roll_back(forgetful)
        await stage.heal()
        await stage.cluster.start(running)
        await stage.whole(without=gone)
        await stage.progress()
        await stage.cluster.start(gone)
    await _await_excuses(stage, [], gone)


async def power_cut_past_the_excuses(stage: Stage) -> None:
    """Leave three nodes dead, of which two can be excused. A power cut must wait for the third."""
    dead = stage.others([])[:3]
    for count in (1, 2):
        await stage.cluster.kill(dead[:count])
        await _await_excuses(stage, dead[:count], dead[:count])
    await stage.cluster.kill(dead)
    await stage.whole(without=dead)
    await asyncio.sleep(NEVER_EXCUSED_S)
    await _await_excuses(stage, dead[:2], dead)
    await stage.cluster.kill(stage.nodes)
    start = now()
    await stage.cluster.start(stage.others(dead))
    await stage.hold()
    named, status = await named_by_status(stage, dead[2:])
    stage.recorder.add(Outage(start, now(), dead[2:], named, status))
    await stage.cluster.start(dead[2:])
    await stage.whole(without=dead[:2])
    await stage.progress()
    await stage.cluster.start(dead[:2])
    await _await_excuses(stage, [], dead)


async def _await_excuses(stage: Stage, due: Nodes, silent: Nodes) -> None:
    async def poll() -> None:
        while True:
            node = stage.others(silent)[0]
            if (call := await stage.client.attempt(Request("fleet"), node)).done:
                excused = call.reply.get("excused", [])
                stage.recorder.add(Excuses(call.sent, len(stage.nodes), excused, sorted(silent)))
                if set(excused) == set(due):
                    return
            await asyncio.sleep(5 * POLL_S)

    await stage.whole(without=silent if due else ())
    await stage.expect("just the dead are excused", poll())
