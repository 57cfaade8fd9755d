"""Faults in which an operator follows docs/recovery.md: write-offs, and new disks."""

import asyncio
import re
from contextlib import suppress

from .cluster import Nodes
from .faults import SLOW_LINK_S
from .record import Outage, now
from .stage import Stage

NAMING_S = 20
SLOW_REFILL_S = 10
_ADVICE = re.compile(r"fleet write-off ([\d,-]+)")


async def power_cut_with_lost_and_absent(stage: Stage) -> None:
    """Kill every node, lose disks, leave nodes off, and write off whoever the status names."""
    cluster, lost = stage.cluster, list[int]()
    for node in stage.others([]):
        if not stage.mostly_on([*lost, node]) and 2 * (len(lost) + 1) < len(stage.nodes):
            lost.append(node)
    absent, wiped, old = sorted(lost[::2]), lost[1:2], lost[3::2]
    await cluster.snapshot(old)
    await stage.progress()
    await stage.rotation(stage.any_committee())
    await cluster.kill(stage.nodes)
    await cluster.wipe(wiped)
    await cluster.roll_back(old)
    cluster.give_up(absent)
    start = now()
    await cluster.start(stage.nodes)
    await stage.hold()
    named, status = await named_by_status(stage, absent)
    await stage.hold()
    stage.recorder.add(Outage(start, now(), absent, named, status))
    await stage.expect("the write-off is accepted", cluster.order("write-off", *absent))
    await stage.expect("all shards serve", cluster.fleet("status", "--wait", "60s"))
    await stage.progress()
    await stage.expect("the dead nodes are removed", cluster.order("remove", *absent))


async def named_by_status(stage: Stage, absent: Nodes) -> tuple[list[int], str]:
    """Asks until the status advises writing off just those, or the time is up."""
    named, status = list[int](), ""
    with suppress(TimeoutError):
        async with asyncio.timeout(NAMING_S):
            while named != absent:
                _, status = await stage.cluster.attempt("fleet", "status")
                ranges = ",".join(_ADVICE.findall(status)).split(",")
                ends = [each.split("-") for each in ranges if each]
                named = sorted({n for end in ends for n in range(int(end[0]), int(end[-1]) + 1)})
    return named, status


async def _replace_disk(stage: Stage, node: int) -> None:
    allowed = stage.cluster.fleet("can-stop", node, "--wipe", "--wait", "60s")
    await stage.expect("a disk may be wiped", allowed)
    await stage.cluster.kill([node])
    await stage.cluster.wipe([node])
    await stage.cluster.start([node])
    stage.cluster.killed.clear()  # By the runbook, this costs no generation.


async def _drag_out_refills(stage: Stage) -> None:
    """Only for a while, since a slow link carries so little that no refill would end in time."""
    await stage.network.slow(SLOW_LINK_S)
    await asyncio.sleep(SLOW_REFILL_S)
    await stage.network.slow(0)


async def replace_every_disk(stage: Stage) -> None:
    """Wipe each disk as soon as `can-stop` allows, while others still refill."""
    dragging = stage.client.spawn(_drag_out_refills(stage))
    for node in stage.others([]):
        await _replace_disk(stage, node)
    await dragging


async def replace_node_during_refill(stage: Stage) -> None:
    """Wipe a disk, restart it as it refills, and meanwhile add a node and remove a leader."""
    leaving, wiped = await stage.leader_and(1)
    dragging = stage.client.spawn(_drag_out_refills(stage))
    await _replace_disk(stage, wiped)
    await asyncio.sleep(stage.rng.uniform(0.3, 1.5))
    await stage.cluster.kill([wiped])
    await stage.cluster.start([wiped])
    await stage.expect("the fleet grows", stage.cluster.manage("grow", "--nodes", 1))
    await stage.expect("the fleet shrinks", stage.cluster.manage("remove", leaving))
    await dragging
