"""Faults of time: wrong clocks, and a retention, which no clock may hasten."""

import asyncio

from .client import Request
from .record import Retention, Upset, now
from .stage import Stage

YEAR_S = 365 * 86_400
RETENTION_S = 10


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
