"""Revivals, drains and the loss of a zone."""

from .stage import Stage


async def revive_after_power_cut(stage: Stage) -> None:
    """Kill every node, and revive a leader that never returns."""
    dead = await stage.leader_and(0)
    await stage.cluster.kill(stage.nodes)
    await stage.cluster.start(stage.others(dead))
    await stage.hold()
    await stage.expect("the revival is accepted", stage.cluster.manage("revive", *dead))


async def revive_under_load(stage: Stage) -> None:
    """Kill a leader and one more, and revive both while the rest serve."""
    dead = await stage.leader_and(1)
    await stage.cluster.kill(dead)
    await stage.progress()
    await stage.expect("the revival is accepted", stage.cluster.manage("revive", *dead))


async def drain_and_kill(stage: Stage) -> None:
    """Drain a leader, and kill two other nodes."""
    drained = await stage.leader_and(0)
    await stage.expect("it is drained", stage.cluster.order("drain", *drained, "--for", "1h"))
    victims = stage.others(drained)[:2]
    await stage.cluster.kill(victims)
    await stage.progress()
    await stage.cluster.start(victims)
    await stage.expect("the drain ends", stage.cluster.order("drain", *drained, "--for", "0s"))


async def lose_zone(stage: Stage) -> None:
    """Kill and wipe every node in a leader's zone."""
    [leader] = await stage.leader_and(0)
    victims = stage.cluster.in_zone_of(leader)
    await stage.cluster.kill(victims)
    await stage.cluster.wipe(victims)
    await stage.progress()
    await stage.cluster.start(victims)
