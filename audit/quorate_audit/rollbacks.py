"""Faults against F: disks go back in time, and members then try for a second outcome."""

import asyncio
from dataclasses import dataclass
from signal import SIGCONT, SIGSTOP

from .committee import Committee, Pending
from .record import Upset, Wait, now
from .signing import LONG_LIFE_MS
from .stage import Stage

BRIEF_LIFE_S = 4
SET_BACK_S = -60

_TURNS = [
    ("approve", "withdraw"),
    ("reject", "withdraw"),
    ("reject", "wait"),
    ("withdraw", "approve"),
    ("withdraw", "reject"),
    ("approve", "expire"),
    ("expire", "approve"),
    ("expire", "reject"),
]
"""How an item ends in the history that is lost, and how it is pushed to end in the next. Nobody
signs both ways."""


@dataclass
class Bait:
    """Items that are open on the old disks, and that end before those come back."""

    stage: Stage
    committee: Committee
    turns: list[tuple[Pending, str, str]]
    deadline: float

    @staticmethod
    async def lay(stage: Stage, committee: Committee, only_votes: bool = False) -> "Bait":
        async def lay_one(is_decision: bool, first: str, second: str) -> tuple[Pending, str, str]:
            life_ms = BRIEF_LIFE_S * 1000 if "expire" in (first, second) else LONG_LIFE_MS
            submit = committee.open_one if is_decision else committee.propose_one
            return await submit(life_ms), first, second

        if only_votes:
            laying = [lay_one(True, *turn) for turn in _TURNS if turn[0] in ("approve", "reject")]
        else:
            laying = [lay_one(True, *turn) for turn in _TURNS]
            laying += [lay_one(False, *turn) for turn in _TURNS if turn[0] != "approve"]
        turns = await stage.expect("items open", asyncio.gather(*laying))
        return Bait(stage, committee, turns, now() + BRIEF_LIFE_S)

    async def end(self, await_expiry: bool) -> None:
        """Also opens and approves a decision of which the old disks know nothing."""
        unseen = await self.stage.expect("an open", self.committee.open_one(LONG_LIFE_MS))
        self.turns.append((unseen, "approve", "withdraw"))
        await self._push([(pending, first) for pending, first, _ in self.turns])
        if await_expiry:
            await asyncio.sleep(self.deadline + 0.5 - now())
        await self._send_again()

    async def end_otherwise(self) -> None:
        await self._push([(pending, second) for pending, _, second in self.turns])
        await asyncio.sleep(self.deadline + 0.5 - now())
        await self._send_again()

    async def _push(self, choices: list[tuple[Pending, str]]) -> None:
        votes = (self.committee.end(*each) for each in choices if each[1] not in ("expire", "wait"))
        await self.stage.expect("their votes are answered", asyncio.gather(*votes))

    async def _send_again(self) -> None:
        again = (self.stage.client.settle(pending.request) for pending, _, _ in self.turns)
        await self.stage.expect("they are sent again", asyncio.gather(*again))


async def roll_back_shard(stage: Stage) -> None:
    """Roll back all replicas of a shard, past rotations."""
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    bait, kept_until = await Bait.lay(stage, committee), now()
    await stage.cluster.snapshot(cell)
    await bait.end(await_expiry=False)
    await stage.progress()
    await stage.rotation(committee)
    async with stage.losing(cell, kept_until):
        await stage.cluster.kill(cell)
        await stage.cluster.roll_back(cell)
        await stage.cluster.start(cell)
        await bait.end_otherwise()


async def roll_back_shard_unseen(stage: Stage) -> None:
    """Roll back all replicas of a shard past votes alone, of which no other node knows."""
    for committee in stage.load.committees:
        committee.only_votes = True
    await stage.hold()
    await _roll_back_quietly(stage, await_expiry=False)
    for committee in stage.load.committees:
        committee.only_votes = False


async def roll_back_shard_past_withdrawals(stage: Stage) -> None:
    """Roll back all replicas of a shard past withdrawals, with no rotation to betray it."""
    await _roll_back_quietly(stage, await_expiry=False)


async def roll_back_shard_and_clocks(stage: Stage) -> None:
    """Roll back all replicas of a shard past expiries, and set their clocks back too."""
    await _roll_back_quietly(stage, await_expiry=True, clocks_s=SET_BACK_S)


async def roll_back_shard_majority(stage: Stage) -> None:
    """Roll back most replicas of a shard while the rest stand still, with no rotation."""
    await _roll_back_quietly(stage, await_expiry=False, lagging=2)


async def _roll_back_quietly(
    stage: Stage, await_expiry: bool, clocks_s: int = 0, lagging: int = 0
) -> None:
    committee = stage.any_committee()
    cell = sorted(stage.replicas(committee))
    paused = stage.rng.sample(cell, lagging)
    victims = [node for node in cell if node not in paused]
    async with stage.load.without_rotations():
        bait, kept_until = await Bait.lay(stage, committee, committee.only_votes), now()
        await stage.isolate(paused)
        stage.cluster.signal(paused, SIGSTOP)
        await stage.cluster.snapshot(victims)
        await bait.end(await_expiry)
        loss = Upset("loss", stage.mostly_on(victims), now(), 0, kept_until)
        clocks = Upset(
            "clocks", loss.shards if clocks_s else [], now(), 0, ahead_s=max(clocks_s, 0)
        )
        with stage.upsetting(loss), stage.upsetting(clocks):
            await stage.cluster.kill(victims)
            await stage.cluster.roll_back(victims)
            stage.cluster.set_clocks(victims, clocks_s)
            await stage.heal()
            stage.cluster.signal(paused, SIGCONT)
            await stage.cluster.start(victims)
            await bait.end_otherwise()
            stage.cluster.set_clocks(victims, 0)
            await stage.hold()
            await stage.whole()


async def restore_stopped_fleet(stage: Stage) -> None:
    """Stop the fleet and copy its disks, run on, and then put them all back."""
    async with stage.load.without_rotations():
        baits = [await Bait.lay(stage, committee) for committee in stage.load.committees[:2]]
        kept_until = now()
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.snapshot(stage.nodes)
        stage.cluster.keep_peers_files()
        await stage.cluster.start(stage.nodes)
        await _end_and_restore(stage, baits, kept_until, [])


async def restore_fleet_past_rotations(stage: Stage) -> None:
    """Put back a snapshot of the running fleet, since which half the committees have rotated."""
    rotating = stage.load.committees[1::2]
    async with stage.load.without_rotations(but=rotating):
        baits = [await Bait.lay(stage, committee) for committee in stage.load.committees[:2]]
        kept_until = now()
        await stage.cluster.back_up(stage.nodes)
        await _end_and_restore(stage, baits, kept_until, rotating)


async def wipe_fleet(stage: Stage) -> None:
    """Wipe every disk of the fleet, send the old foundings again, and found new committees."""
    committees = stage.load.committees
    bait = await Bait.lay(stage, committees[0])
    await bait.end(await_expiry=False)
    forked = [committee.name for committee in committees]
    with stage.upsetting(Upset("restore", list(stage.placement), now(), 0, forked=forked)):
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.wipe(stage.nodes)
        await stage.cluster.accept_empty(stage.nodes)
        stage.client.is_restored = True
        await stage.cluster.start(stage.nodes)
        start, again = now(), asyncio.gather(*(each.has_a_dead_founding() for each in committees))
        are_dead = all(await stage.expect("the old foundings are answered", again))
        stage.recorder.add(Wait("the old foundings are refused", start, now(), happened=are_dead))
        await stage.expect("the foundings", asyncio.gather(*(each.found() for each in committees)))
        await bait.end_otherwise()
        await stage.recovery()


async def _end_and_restore(
    stage: Stage, baits: list[Bait], kept_until: float, rotating: list[Committee]
) -> None:
    await asyncio.gather(*(bait.end(await_expiry=bool(rotating)) for bait in baits))
    await stage.progress(rotating)
    forked = [committee.name for committee in rotating]
    with stage.upsetting(Upset("restore", list(stage.placement), now(), 0, kept_until, forked)):
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.roll_back(stage.nodes)
        await stage.cluster.start(stage.nodes)
        await asyncio.gather(*(bait.end_otherwise() for bait in baits))
        await stage.whole()
