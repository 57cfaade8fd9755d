"""A backup under load, and a fleet restored from it, by docs/backup.md."""

import asyncio
import json
from pathlib import Path

from . import programs, wire
from .committee import Committee
from .record import Backup, Upset, now
from .rollbacks import Bait
from .stage import Stage


async def restore_a_backup(stage: Stage) -> None:
    """Back up twice with a node down, run on, lose the fleet, and restore it.

    Three committees rotate after the backup. One's chain is given to the restore, one's is proved
    afterwards, and one's is lost. The others hold bait.
    """
    cluster, folder = stage.cluster, stage.cluster.beside("backup")
    given, proved, lost = rotating = stage.load.committees[-3:]
    await programs.join_the_feed(stage, "behind.json")
    await stage.expect("a first backup", cluster.fleet("backup", "--out", folder))
    await cluster.kill(await stage.leader_and(0))
    await stage.progress()
    async with stage.load.without_rotations(but=rotating):
        baits = [await Bait.lay(stage, committee) for committee in stage.load.committees[:2]]
        start = now()
        await stage.expect("a second backup", cluster.fleet("backup", "--out", folder))
        end = now()
        await stage.expect("it verifies", cluster.fleet("backup", "--verify", folder))
        await asyncio.gather(*(bait.end(await_expiry=False) for bait in baits))
        await stage.progress(rotating)
        async with given.rotating, proved.rotating:
            chains = {each.name: await _save_chain(stage, each) for each in (given, proved)}
            loss = Upset("loss", list(stage.placement), now(), 0, start, [lost.name])
            with stage.upsetting(loss):
                await stage.expect("the restore", cluster.restore(folder, *chains.values()))
                newest = {name: _last_epoch(file) for name, file in chains.items()}
                stage.recorder.add(Backup(start, end, now(), newest))
                await cluster.refresh()
                await stage.reads(stage.nodes)
                await asyncio.gather(*(bait.end_otherwise() for bait in baits))
                await stage.whole()
    await stage.progress()
    await stage.expect("the executor ends", programs.execute(stage, "behind.json"))


async def _save_chain(stage: Stage, committee: Committee) -> Path:
    file = stage.cluster.beside(f"{committee.name}.json")
    saving = ("committee", "history", committee.name, "--times", "--out", file)
    await stage.expect("a chain is saved", stage.cluster.quorate(*saving, "-c", stage.cluster.file))
    return file


def _last_epoch(file: Path) -> int:
    return int(wire.epoch_of_link(json.loads(file.read_text())["links"][-1])["number"])
