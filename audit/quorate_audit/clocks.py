"""Faults of time: wrong clocks, and a retention, which no clock may hasten."""

import asyncio
from signal import SIGCONT, SIGSTOP

from .client import Request
from .record import Retention, Upset, now
from .signing import LONG_LIFE_MS
from .stage import Stage

YEAR_S = 365 * 86_400
RETENTION_S = 10
SPLIT_S = 120


async def wrong_minority_clocks(stage: Stage) -> None:
    """Set the clocks of a leader and one more a year ahead, restart one, then a year behind."""
    victims = await stage.leader_and(1)
    stage.cluster.set_clocks(victims, YEAR_S)
    await stage.hold()
    await stage.progress()
    await stage.cluster.kill(victims[1:])
    await stage.cluster.start(victims[1:])
    await stage.recovery()
    stage.cluster.set_clocks(victims, -YEAR_S)
    await stage.hold()
    await stage.progress()
    stage.cluster.set_clocks(victims, 0)
    await stage.hold()


async def wrong_majority_clocks(stage: Stage) -> None:
    """Set most clocks a year ahead, and then right again."""
    victims = await stage.leader_and(len(stage.nodes) // 2)
    with stage.upsetting(Upset("clocks", stage.mostly_on(victims), now(), 0, ahead_s=YEAR_S)):
        stage.cluster.set_clocks(victims, YEAR_S)
        await stage.hold()
        await stage.expect("recent items are read", stage.load.revisit_recent())
        stage.cluster.set_clocks(victims, 0)
        await stage.hold()
        await stage.recovery()


async def split_a_bare_majority(stage: Stage) -> None:
    """Kill two nodes and set a third's clock ahead, so that writes wait for clocks beside reads."""
    committees = stage.load.committees
    opening = asyncio.gather(*(each.open_one(LONG_LIFE_MS) for each in committees))
    decisions = await stage.expect("items open", opening)
    leader, *dead = await stage.leader_and(2)
    running = stage.others(dead)
    stage.cluster.set_clocks([fast := stage.rng.choice(running)], SPLIT_S)
    await stage.cluster.kill(dead)
    await stage.hold()
    await stage.reads(running)
    ending = (each.end(it, "reject") for each, it in zip(committees, decisions, strict=True))
    await stage.expect("rejections go on", asyncio.gather(*ending))
    await stage.cluster.start(dead)
    await stage.whole()
    stage.cluster.signal([leader], SIGSTOP)
    await stage.progress()
    stage.cluster.signal([leader], SIGCONT)
    stage.cluster.set_clocks([fast], 0)
    await stage.hold()


async def shorten_retention(stage: Stage) -> None:
    """Order a retention of seconds, and wait until history is dropped."""
    stage.recorder.add(Retention(RETENTION_S, now()))
    await stage.expect("the order is accepted", stage.cluster.order("retention", f"{RETENTION_S}s"))

    async def dropped() -> None:
        while True:
            committee = stage.any_committee()
            for request in stage.rng.sample(committee.submitted, 5):
                kind = "decision" if request.kind == "open" else "proposal"
                call = await stage.client.settle(Request(kind, committee.name, request.item))
                if call.refusal == "past_retention":
                    return
            await asyncio.sleep(0.1)

    await stage.expect("something is past the retention", dropped())
