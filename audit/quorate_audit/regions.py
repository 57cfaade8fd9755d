"""Faults in a fleet whose zones are far apart, so that followers find commits themselves."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from dataclasses import replace

from .checks.fleet import follows
from .client import Request
from .cluster import Nodes
from .record import Layout, now
from .stage import PATIENCE_S, Stage

ONE_WAY_S = 0.008
"""Followers find the commit where replicas are 5 ms or more apart."""
SHORT_OF_CPU = 0.2
"""The share of its time that a node waits for a core."""


async def spread_over_regions(stage: Stage) -> None:
    """Put the zones far apart, and name two as leading."""
    zones = stage.cluster.zones()
    far = [link for nodes in zones.values() for link in stage.border(nodes)]
    await stage.network.lengthen(far, ONE_WAY_S)
    roomy = [zone for zone, nodes in zones.items() if len(nodes) > 1]
    await _order(stage, leading := stage.rng.sample(roomy, 2))
    await _await_layout(stage, leading)


async def lose_leading_zone(stage: Stage) -> None:
    """Kill and wipe the leading zone, so that the second leads until it is back."""
    leading = await _leading(stage)
    victims = stage.cluster.zones()[leading[0]]
    await stage.rotation(stage.any_committee())
    await stage.cluster.kill(victims)
    await stage.cluster.wipe(victims)
    await stage.progress()
    await _await_layout(stage, leading[1:], victims)
    await stage.cluster.start(victims)
    await _await_layout(stage, leading)


async def cut_off_leading_zone(stage: Stage) -> None:
    """Cut off the leading zone, and again while its shards go back to it."""
    leading = await _leading(stage)
    victims = stage.cluster.zones()[leading[0]]
    for _ in range(3):
        await stage.isolate(victims)
        await stage.progress()
        await stage.heal()
        await asyncio.sleep(stage.rng.uniform(0.5, 3))
    await _await_layout(stage, leading)


async def lead_elsewhere_amid_crashes(stage: Stage) -> None:
    """Swap the leading zones and then name the third, and kill a leader after each order."""
    first, second = await _leading(stage)
    [third] = stage.cluster.zones().keys() - {first, second}
    for leading in ([second, first], [third, second]):
        await _order(stage, leading)
        victims = await stage.leader_and(0)
        await stage.cluster.kill(victims)
        await stage.cluster.start(victims)
        await _await_layout(stage, leading)
        await stage.whole()


async def _order(stage: Stage, leading: list[str]) -> None:
    await stage.expect("the order is accepted", stage.cluster.order("leading-zones", *leading))


async def _leading(stage: Stage) -> list[str]:
    fleet = await stage.expect("the status is read", stage.client.settle(Request("fleet")))
    return list(fleet.reply["regions"]["leading_zones"])


async def _await_layout(stage: Stage, leading: list[str], dead: Nodes = ()) -> None:
    """Notes each layout on the way, and the last as the one that must follow these zones."""
    layout = Layout(now(), [], [], [])
    with suppress(TimeoutError):
        async with asyncio.timeout(PATIENCE_S):
            while len(layout.leaders) < len(stage.placement) or not follows(layout, leading):
                is_short = await _is_short_of_cpu(stage)
                layout = replace(await _layout(stage, dead), was_short_of_cpu=is_short)
                stage.recorder.add(layout)
    stage.recorder.add(replace(layout, leading=leading))


async def _is_short_of_cpu(stage: Stage) -> bool:
    start, before = now(), stage.cluster.waited_for_cores_s()
    await asyncio.sleep(1)
    waited_s = (stage.cluster.waited_for_cores_s() - before) / len(stage.nodes)
    return waited_s > SHORT_OF_CPU * (now() - start)


async def _layout(stage: Stage, dead: Nodes) -> Layout:
    """The dead count where they last were."""
    fleet = await stage.client.settle(Request("fleet"))
    zone_of = {node: zone for zone, nodes in stage.cluster.zones().items() for node in nodes}
    held: defaultdict[int, set[int]] = defaultdict(set)
    leaders, moving = {}, set()
    for report in fleet.reply["reports"]:
        for replica in report["replicas"]:
            held[replica["shard"]].add(report["node"])
            if replica["moving"] or not replica["sure"]:
                moving.add(replica["shard"])
            if replica["leads"] and replica["serving"]:
                leaders[replica["shard"]] = zone_of[report["node"]]
    for shard, nodes in held.items():
        nodes |= stage.placement[shard].intersection(dead)
    size = fleet.reply["network"]["replicas"]
    still = [shard for shard in leaders if shard not in moving and len(held[shard]) == size]
    replicas = [sorted(zone_of[node] for node in held[shard]) for shard in still]
    return Layout(fleet.sent, replicas, [leaders[shard] for shard in still], [])
