"""The faults. Each starts on a whole fleet, stays within the documented bounds, and is undone.

The first line of each docstring is its name in the report.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from dataclasses import replace
from itertools import product
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from .client import Request
from .record import now
from .stage import Stage, until
from .surfaces import surfaces_for

Fault = Callable[[Stage], Awaitable[None]]
LONG_DEAD_S = 15
SLOW_LINK_S = 0.06
BALLAST = Path(__file__).with_name("ballast.toml")


def name_of(fault: Fault) -> str:
    return (fault.__doc__ or "").splitlines()[0].rstrip(".")


async def kill_minority(stage: Stage) -> None:
    """Kill a leader and one more."""
    victims = await stage.leader_and(1)
    await stage.cluster.kill(victims)
    await stage.progress()
    await stage.cluster.start(victims)


async def kill_majority(stage: Stage) -> None:
    """Kill a majority."""
    victims = await stage.leader_and(len(stage.nodes) // 2)
    await stage.cluster.kill(victims)
    await stage.hold()
    await stage.cluster.start(victims)


async def kill_all(stage: Stage) -> None:
    """Kill every node."""
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(stage.nodes)
    await stage.cluster.start(stage.nodes)


async def pause_minority(stage: Stage) -> None:
    """Pause a leader and one more."""
    victims = await stage.leader_and(1)
    stage.cluster.signal(victims, SIGSTOP)
    await stage.progress()
    stage.cluster.signal(victims, SIGCONT)


async def cut_off_minority(stage: Stage) -> None:
    """Cut off a leader and one more."""
    await stage.isolate(await stage.leader_and(1))
    await stage.progress()
    await stage.heal()


async def wake_alone(stage: Stage) -> None:
    """Pause an idle leader, and wake it cut off with reads waiting, so that it thinks it leads.

    It gets no write, since a read may wait behind one that cannot commit and be safe by luck.
    """
    victims = await stage.leader_and(0)
    stage.client.read_only = set(stage.nodes)
    await asyncio.sleep(0.5)
    stage.cluster.signal(victims, SIGSTOP)
    await stage.isolate(victims)
    stage.client.read_only = set(victims)
    await stage.progress()
    for committee in stage.load.committees:
        stage.client.spawn(stage.client.attempt(Request("epoch", committee.name), victims[0]))
    await asyncio.sleep(0.1)
    stage.cluster.signal(victims, SIGCONT)
    await asyncio.sleep(1)
    stage.client.read_only = set()
    await stage.heal()


async def shifting_cuts(stage: Stage) -> None:
    """Cut random one-way links, again and again."""
    links = [(source, target) for source in stage.nodes for target in stage.others([source])]
    for _ in range(6):
        await stage.network.cut(stage.rng.sample(links, len(links) // 4))
        await asyncio.sleep(stage.rng.uniform(0.3, 1.2))
    await stage.heal()


async def slow_links(stage: Stage) -> None:
    """Slow every link, which widens the time between one step of a change and the next."""
    await stage.network.slow(SLOW_LINK_S)
    await asyncio.sleep(10)
    await stage.progress()
    await stage.network.slow(0)


async def kill_under_ballast(stage: Stage) -> None:
    """Kill a leader while the bench writes enough to force checkpoints."""
    bench = asyncio.create_task(stage.cluster.bench(BALLAST))
    try:
        await stage.hold()
        victims = await stage.leader_and(0)
        await stage.cluster.kill(victims)
        await stage.expect("the bench finds no fault", bench)
    finally:
        bench.cancel()
    await stage.cluster.start(victims)
    await stage.expect("every node has a checkpoint", until(stage.cluster.has_checkpoints))


async def spoil_minority(stage: Stage) -> None:
    """Wipe a leader's disk and damage another."""
    wiped, damaged = victims = await stage.leader_and(1)
    await stage.cluster.kill(victims)
    await stage.cluster.wipe([wiped])
    stage.cluster.damage(damaged, stage.rng)
    await stage.cluster.start(victims)


async def forgetful_majority(stage: Stage) -> None:
    """Roll back two disks, and leave them with the two nodes that lagged.

    One node alone then holds the latest writes, and it is cut off from four that do not.
    """
    keeper, *rest = stage.others([])
    lagging, forgetful = rest[:2], rest[2:]
    await stage.cluster.snapshot(forgetful)
    await stage.isolate(lagging)
    await stage.progress()
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(forgetful)
    await stage.isolate([keeper])
    await stage.cluster.roll_back(forgetful)
    await stage.cluster.start(forgetful)
    await stage.hold()
    await stage.heal()


async def power_cut_with_lost_disks(stage: Stage) -> None:
    """Kill every node, wipe one and roll one back, and start the sound ones last."""
    wiped, old, lagging, *sound = stage.others([])
    await stage.cluster.snapshot([old])
    await stage.isolate([lagging])
    await stage.progress()
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(stage.nodes)
    await stage.heal()
    await stage.cluster.wipe([wiped])
    await stage.cluster.roll_back([old])
    await stage.cluster.start([wiped, old, lagging])
    await stage.hold()
    await stage.cluster.start(sound)


async def power_cut_with_one_good_copy(stage: Stage) -> None:
    """Kill every node while two lag, and roll back two of the three that hold the last writes."""
    _, *rest = stage.others([])
    lagging, forgetful = rest[:2], rest[2:]
    await stage.cluster.snapshot(forgetful)
    await stage.isolate(lagging)
    await stage.progress()
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(stage.nodes)
    await stage.cluster.roll_back(forgetful)
    await stage.heal()
    await stage.cluster.start(stage.nodes)


async def power_cut_with_wiped_minority(stage: Stage) -> None:
    """Kill every node while none lags, and wipe a minority that has a leader."""
    wiped = await stage.leader_and(len(stage.nodes) // 2 - 1)
    await stage.cluster.kill(stage.nodes)
    await stage.cluster.wipe(wiped)
    await stage.cluster.start(stage.nodes)


async def wipe_two_beside_a_dead_node(stage: Stage) -> None:
    """Leave one node dead, then wipe two more, which must wait for it."""
    await _leave_dead(stage, gone := stage.others([])[:1])
    await stage.rotation(stage.any_committee())
    wiped = stage.others(gone)[:2]
    await stage.cluster.kill(wiped)
    await stage.cluster.wipe(wiped)
    await stage.cluster.start(wiped)
    await stage.standstill(stage.hosted_by([*gone, *wiped]))
    await stage.cluster.start(gone)


async def return_a_dead_node(stage: Stage) -> None:
    """Bring a long-dead node back to two rolled-back disks, while the two that know stand still."""
    gone, *rest = stage.others([])
    forgetful, knowing = rest[:2], rest[2:]
    await stage.cluster.snapshot(forgetful)
    await _leave_dead(stage, [gone])
    await stage.rotation(stage.any_committee())
    stage.cluster.signal(knowing, SIGSTOP)
    await stage.cluster.kill(forgetful)
    await stage.cluster.roll_back(forgetful)
    await stage.cluster.start([gone, *forgetful])
    await stage.hold()
    stage.cluster.signal(knowing, SIGCONT)


async def _leave_dead(stage: Stage, gone: list[int]) -> None:
    await stage.cluster.kill(gone)
    await asyncio.sleep(LONG_DEAD_S)
    await stage.progress()


async def grow(stage: Stage) -> None:
    """Add three nodes, and kill a leader while shards move."""
    victims = await stage.leader_and(0)

    async def crash() -> None:
        await asyncio.sleep(stage.rng.uniform(0.3, 1.0))
        await stage.cluster.kill(victims)
        await stage.cluster.start(victims)

    growing = stage.cluster.manage("grow", "--nodes", 3)
    await stage.expect("the fleet grows", asyncio.gather(growing, crash()))


async def shrink(stage: Stage) -> None:
    """Remove a leader and one more."""
    victims = await stage.leader_and(1)
    await stage.expect("the fleet shrinks", stage.cluster.manage("remove", *victims))


async def power_cut_with_write_off(stage: Stage) -> None:
    """Kill every node, and write off a leader that never returns."""
    gone = await stage.leader_and(0)
    await stage.cluster.kill(stage.nodes)
    stage.cluster.give_up(gone)
    await stage.cluster.start(stage.nodes)
    await stage.hold()
    await stage.expect("the write-off is accepted", stage.cluster.order("write-off", *gone))


async def kill_shard(stage: Stage) -> None:
    """Kill all replicas of a shard, and two more nodes."""
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    victims = [*cell, *stage.others(cell)[:2]]
    await stage.rotation(committee)
    await stage.cluster.kill(victims)
    await stage.reads(stage.others(victims))
    await stage.progress(stage.hosted_by(stage.others(victims)))
    await stage.cluster.start(victims)


async def cut_off_shard(stage: Stage) -> None:
    """Cut off all replicas of a shard, so that it has a quorum and no witnesses."""
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    await stage.rotation(committee)
    await stage.isolate(cell)
    await stage.reads(stage.others(cell))
    await stage.hold()
    await stage.heal()


async def kill_all_but_one_shard(stage: Stage) -> None:
    """Kill all nodes but one shard's replicas, which must go on deciding."""
    cell = stage.replicas(stage.any_committee())
    victims = stage.others(cell)
    async with stage.load.without_rotations():
        await stage.cluster.kill(victims)
        await stage.decisions(stage.hosted_by(cell), since=now())
    await stage.hold()
    await stage.cluster.start(victims)


async def accept_loss(stage: Stage, wiped: Collection[int]) -> None:
    """Lets their shard wait for these disks for a while, and then says that they are gone."""
    await stage.hold()
    await stage.cluster.kill(wiped)
    await stage.cluster.accept_empty(wiped)
    await stage.cluster.start(wiped)


async def wipe_shard(stage: Stage) -> None:
    """Wipe all replicas of a shard, and two more nodes."""
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    victims = [*cell, *stage.others(cell)[:2]]
    await stage.rotation(committee)
    async with stage.losing(victims):
        await stage.cluster.kill(victims)
        await stage.cluster.wipe(victims)
        await stage.cluster.start(victims)
        await accept_loss(stage, cell)


async def wipe_shard_majority(stage: Stage) -> None:
    """Wipe most replicas of a shard while the rest lag, at a time with no rotation to miss."""
    cell = sorted(stage.replicas(stage.any_committee()))
    lagging = stage.rng.sample(cell, len(cell) // 2)
    victims = [node for node in cell if node not in lagging]
    async with stage.losing(victims), stage.load.without_rotations():
        await stage.isolate(lagging)
        await stage.decisions(stage.hosted_by(victims), since=now())
        await stage.cluster.kill(victims)
        await stage.cluster.wipe(victims)
        await stage.heal()
        await stage.cluster.start(victims)
        await accept_loss(stage, victims)
        await stage.whole()


async def power_cut_with_lost_shard(stage: Stage) -> None:
    """Kill every node, and wipe all replicas of a shard."""
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    await stage.rotation(committee)
    async with stage.losing(cell):
        await stage.cluster.kill(stage.nodes)
        await stage.cluster.wipe(cell)
        await stage.cluster.start(stage.nodes)
        await accept_loss(stage, cell)


async def destroy_shard(stage: Stage) -> None:
    """Destroy a shard and all but one witness of its last epochs, then follow the runbook.

    Seven nodes lag behind a cut, so a bare majority witnesses. Seven of those eight are destroyed.
    """
    committee = stage.any_committee()
    cell = stage.replicas(committee)
    outside = stage.others(cell)
    victims, lagging = [*cell, *outside[:2]], outside[3:]
    await stage.isolate(lagging)
    await stage.progress([committee])
    await stage.rotation(committee)
    async with stage.losing(victims):
        await stage.cluster.kill(victims)
        await stage.cluster.wipe(victims)
        stage.cluster.give_up(victims)
        await stage.hold()
        await stage.heal()
        await stage.reads(stage.nodes)
        await stage.expect("the write-off is accepted", stage.cluster.order("write-off", *victims))
        await stage.expect("the rebuild is accepted", stage.cluster.order("rebuild", "--lost"))
        await stage.expect("all shards serve", stage.cluster.fleet("status", "--wait", "60s"))
    await stage.expect("the dead nodes are removed", stage.cluster.order("remove", *victims))


async def rolling_restart(stage: Stage) -> None:
    """Restart every node in turn, which must cost no generation."""
    for node in stage.others([]):
        await stage.cluster.kill([node])
        await stage.cluster.start([node])
        await asyncio.sleep(0.5)
        await stage.whole()
        stage.cluster.killed.clear()


async def late_copies(stage: Stage) -> None:
    """Delay and duplicate most writes, and hold up forwarded ones, amid frequent freezes."""
    usual_copies, usual_freezes = stage.client.late_copy_share, stage.any_committee().freeze_share
    stage.client.late_copy_share = 0.7
    for committee in stage.load.committees:
        committee.freeze_share = 0.5
    await shifting_cuts(stage)
    await stage.hold()
    stage.client.late_copy_share = usual_copies
    for committee in stage.load.committees:
        committee.freeze_share = usual_freezes


async def replace_token(stage: Stage) -> None:
    """Replace the token, and knock with the old one, a wrong one and none."""
    access = stage.cluster.access
    old, new = access.token or "", stage.rng.randbytes(32).hex()
    stage.cluster.accept_tokens(old, new)
    await stage.hold()
    access.token = new
    await stage.progress()
    stage.cluster.accept_tokens(new)
    await stage.hold()
    for node, token in product(stage.nodes, (old, new[:-1], new + "0", "")):
        committee = stage.any_committee()
        for request in (committee.sign_open(), Request("epoch", committee.name)):
            for surface in surfaces_for(request.kind):
                await stage.client.attempt(replace(request, token=token), node, surface)
            kind = "decision" if request.item else "epoch"
            await stage.client.settle(Request(kind, committee.name, request.item))


async def outstay_healing(stage: Stage) -> None:
    """Cut off a leader until its shards have replaced it, then let it back."""
    victims = await stage.leader_and(0)
    await stage.isolate(victims)
    await stage.whole(without=victims)
    await stage.progress()
    await stage.heal()


async def remove_and_leave_running(stage: Stage) -> None:
    """Remove a leader from the roster, and go on asking it."""
    victims = await stage.leader_and(0)
    await stage.expect("the removal is accepted", stage.cluster.order("remove", *victims))
    await stage.whole(without=victims)
    await stage.progress()
    await stage.cluster.kill(victims)
    stage.cluster.give_up(victims)
