"""A fault against L's standing alarms: watches that begin, or return, after they were raised."""

import asyncio
import json
from contextlib import suppress

from .client import Request
from .cluster import CommandFailed
from .locks import Waiting
from .record import LateWatch, now
from .stage import PATIENCE_S, Stage, until

HOUR_S = 3600


async def watch_too_late(stage: Stage) -> None:
    """Start watches after the alarms: with two nodes down, and after every node was killed."""
    cluster = stage.cluster

    async def leave_a_state(name: str) -> None:
        """The file exists before it holds a position, so only the command's end shows that."""
        state = cluster.beside(f"{name}-returning")
        await cluster.quorate("watch", name, "--count", 0, "--state", state, "-c", cluster.file)

    async def start(recovery: bool, vetoes: int) -> Waiting:
        waiting = await Waiting.start(stage, recovery, delay_s=HOUR_S, founded=leave_a_state)
        await waiting.veto(vetoes)
        return waiting

    starting = (start(recovery, vetoes) for recovery in (False, True) for vetoes in (0, 1, 2))
    plots = await stage.expect("proposals wait", asyncio.gather(*starting))
    victims = await stage.leader_and(1)
    await cluster.kill(victims)
    await asyncio.gather(*(_watch(stage, e, plot) for e in plots for plot in ("new", "failing")))
    await cluster.kill(stage.others(victims))
    await cluster.start(stage.nodes)
    await stage.recovery()
    await asyncio.gather(*(_watch(stage, each, "returning") for each in plots))


async def _run(stage: Stage, *arguments: object) -> None:
    """Starts it again whenever it exits, as a supervisor would."""
    while True:
        with suppress(CommandFailed):
            await stage.cluster.quorate("watch", "--cluster", stage.cluster.file, *arguments)
        await asyncio.sleep(1)


async def _watch(stage: Stage, waiting: Waiting, plot: str) -> None:
    """A `failing` one first has a program that fails, and is killed once that has run."""
    cluster, name = stage.cluster, waiting.parent["committee"]
    reading = stage.client.settle(Request("proposal", name, waiting.item))
    view = (await stage.expect("a proposal is read", reading)).reply
    (given := cluster.beside(f"{name}-{plot}.given")).touch()
    guardians = waiting.parent["config"]["safeguards"]["recovery"]["guardians"]
    is_recovery = view["proposal"]["body"]["proposer"] in {each["key"] for each in guardians}
    causes = {
        "recovery": is_recovery,
        "waiting": view["lock"]["approved_ms"],
        "veto": any(vote["choice"] == "veto" for vote in view["votes"]),
        "interrupted": view["outcome"] == "interrupted",
    }
    due = [cause for cause, raised in causes.items() if raised]
    if plot != "returning" and view["outcome"] != "open":
        return

    def heard() -> list[str]:
        lines = map(json.loads, given.read_text().split("\n")[:-1])
        alarms = (line for line in lines if line.get("alarm"))
        return [a["alarm"]["cause"] for a in alarms if a["change"]["item"]["id"] == waiting.item]

    async def live(exit_code: int) -> None:
        program = ("/bin/sh", "-c", f'printf "%s\\n" "$(cat)" >> "$0"; exit {exit_code}', given)
        state = cluster.beside(f"{name}-{plot}")
        running = stage.client.spawn(_run(stage, name, "--state", state, "--", *program))
        with suppress(TimeoutError):
            async with asyncio.timeout(PATIENCE_S):
                await until(lambda: bool(heard()) if exit_code else set(due) <= set(heard()))
        running.cancel()
        await asyncio.wait([running])

    start = now()
    if plot == "failing":
        await live(1)
        given = given.with_suffix(".again")
        given.touch()
    await live(0)
    stage.recorder.add(LateWatch(name, plot, start, due, heard()))
