"""Faults against F, R and L: disks come back on which a cut-off leader logged stray entries.

Nobody was told of those entries, and a later leader answered otherwise. So they must not count.
"""

import asyncio
from collections.abc import AsyncIterator, Collection, Iterable
from contextlib import asynccontextmanager
from signal import SIGSTOP

from . import locks, wire
from .client import Request
from .committee import Committee
from .record import Upset, now
from .rollbacks import BRIEF_LIFE_S
from .signing import LONG_LIFE_MS
from .stage import Stage

LOGGED_WITHIN_S = 0.15
"""Too brief for the leader to notice that it is cut off."""
RIPENING_APART_S = 0.02
WAITING_PROPOSALS = 12


async def restore_stray_votes(stage: Stage) -> None:
    """Put back a cut-off leader's votes, opens and proposals, which then expired or came late."""
    committee = stage.any_committee()
    async with stage.load.without_rotations():
        opening = [committee.open_one(BRIEF_LIFE_S * 1000) for _ in range(2)]
        decisions = await stage.expect("items open", asyncio.gather(*opening))
        late = [
            committee.sign_open(window_ms=BRIEF_LIFE_S * 1000),
            committee.sign_proposal(committee.live, window_ms=BRIEF_LIFE_S * 1000),
        ]
        votes = [
            committee.sign_vote(decision, voter, choice)
            for decision, choice in zip(decisions, ("approve", "reject"), strict=True)
            for voter in decision.voters
        ]
        asked = [*late, *(decision.request for decision in decisions)]
        async with _straying(stage, committee, late + votes):
            await asyncio.sleep(BRIEF_LIFE_S + 1)
            await _send(stage, asked + votes)
        await _send(stage, asked + votes)


async def restore_stray_opens(stage: Stage) -> None:
    """Put back a cut-off leader's opens, which then captured a later epoch."""
    committee = stage.any_committee()
    async with stage.load.without_rotations(but=[committee]):
        await committee.rotating.acquire()
        await stage.expect("an open", committee.open_one(BRIEF_LIFE_S * 1000))
        openers = wire.weights(committee.live)
        opens = [committee.sign_open(opener, window_ms=LONG_LIFE_MS) for opener in openers]
        async with _straying(stage, committee, opens, forked=[committee.name]):
            committee.rotating.release()
            await stage.expect("a rotation executes", committee.executed.wait())
            await _send(stage, opens)
        await _send(stage, opens)


async def restore_stray_executions(stage: Stage) -> None:
    """Put back a leader that was cut off as time locks ended, whose proposals were then vetoed."""
    committee = stage.any_committee()
    shard = wire.shard_of(committee.name, len(stage.placement))

    async def start(turn: int) -> tuple[locks.Waiting, int]:
        await asyncio.sleep(turn * RIPENING_APART_S)
        return await locks.Waiting.start(stage, recovery=False, shard=shard), 2

    async with stage.load.without_rotations():
        starting = asyncio.gather(*map(start, range(WAITING_PROPOSALS)))
        plots = await stage.expect("proposals wait", starting)
        with stage.upsetting(
            Upset("clocks", list(stage.placement), now(), 0, ahead_s=locks.DELAY_S)
        ):
            # With the times of day ahead, only the leader's own clock still holds the locks.
            stage.cluster.set_clocks(stage.nodes, locks.DELAY_S)
            await asyncio.sleep(min(waiting.ripe for waiting, _ in plots) - now())
            async with _straying(stage, committee, []):
                await locks.veto(stage, plots)
            stage.cluster.set_clocks(stage.nodes, 0)
            await locks.follow(stage, plots)


@asynccontextmanager
async def _straying(
    stage: Stage,
    committee: Committee,
    strays: list[Request],
    forked: Collection[str] = (),
) -> AsyncIterator[None]:
    """Copies the shard's disks once its cut-off leader has logged `strays`, and puts them back.

    The block runs in between, under a new leader.
    """
    cluster, cell, kept_until = stage.cluster, sorted(stage.replicas(committee)), now()
    leader = committee.leader
    rest = [node for node in stage.others([leader]) if node in cell]
    minority = [leader, *rest[: stage.rng.randrange(len(cell) // 2)]]
    await stage.isolate(minority)
    cluster.signal(stage.others(minority), SIGSTOP)  # So that the copies hold no later term.
    for request in strays:
        stage.client.spawn(stage.client.attempt(request, leader, "http"))
    await asyncio.sleep(LOGGED_WITHIN_S)
    await cluster.back_up(cell)
    stage.client.read_only = set(minority)
    yield
    stage.client.read_only = set()
    await stage.heal()
    await stage.whole()
    if len(cell) == len(stage.nodes):
        upset = Upset("restore", list(stage.placement), now(), 0, kept_until, list(forked))
    else:
        upset = Upset("loss", stage.mostly_on(cell), now(), 0, kept_until)
    with stage.upsetting(upset):
        await cluster.kill(cell)
        await cluster.roll_back(cell)
        await cluster.start(cell)
        await stage.whole()


async def _send(stage: Stage, requests: Iterable[Request]) -> None:
    await stage.expect("they are sent again", stage.load.settle_all(list(requests)))
