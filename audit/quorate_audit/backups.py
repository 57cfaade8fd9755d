"""A backup under load, and a fleet restored from it, by docs/backup.md."""

import asyncio
import json
import os
import shutil
from contextlib import suppress
from pathlib import Path

from . import faults, programs, wire
from .record import Backup, Command, Upset, now
from .rollbacks import Bait
from .stage import Stage

_PROVE = ("committee", "prove")


async def _command(stage: Stage, purpose: str, *arguments: object) -> None:
    """Runs it as an operator with no pins, so that only the fleet can refuse it."""
    start = now()
    running = stage.cluster.attempt(*arguments, QUORATE_HOME=str(stage.cluster.beside(f"{start}")))
    stage.recorder.add(Command(purpose, start, *await stage.expect("a command ends", running)))


async def _verify(stage: Stage, folder: Path, purpose: str = "verify a whole backup") -> None:
    await _command(stage, purpose, "fleet", "backup", "--verify", folder)


async def back_up_again_and_again(stage: Stage) -> None:
    """Back up into one directory again and again: killed midway, amid crashes, and after damage."""
    cluster, folder, kept = stage.cluster, stage.cluster.beside("backup"), "backup.kept"
    backing_up, start = ("fleet", "backup", "--out", folder), now()
    await _command(stage, "back up", *backing_up)
    takes_s = now() - start
    shutil.copytree(folder, cluster.beside(kept), copy_function=os.link)
    for fault in (faults.kill_minority, faults.kill_all):
        crashing = stage.client.spawn(fault(stage))
        while not crashing.done():
            with suppress(TimeoutError):
                async with asyncio.timeout(stage.rng.uniform(0, 1.5 * takes_s)):
                    await cluster.attempt(*backing_up)
            await _verify(stage, folder)
        await crashing
        await stage.recovery()
        await _command(stage, "back up", *backing_up)
    await _verify(stage, cluster.beside(kept))
    files = [each for each in folder.glob("*/**/*") if each.is_file() and each.stat().st_size]
    content = bytearray((damaged := stage.rng.choice(sorted(files))).read_bytes())
    content[stage.rng.randrange(len(content))] ^= 1
    damaged.write_bytes(content)
    await _verify(stage, folder, "verify a damaged backup")
    await _command(stage, "back up", *backing_up)
    await _verify(stage, folder)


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
        later = [await _found_and_save(stage, name) for name in ("later-a", "later-b")]
        async with given.rotating, proved.rotating:
            left = await _save_chain(stage, lost.name, home="another-home")
            chains = {each.name: await _save_chain(stage, each.name) for each in (given, proved)}
            loss = Upset("loss", list(stage.placement), now(), 0, start, [lost.name])
            stage.client.is_restored = True
            with stage.upsetting(loss):
                await stage.expect("the restore", cluster.restore(folder, *chains.values()))
                newest = {name: _last_epoch(file) for name, file in chains.items()}
                stage.recorder.add(Backup(start, end, now(), newest))
                await cluster.refresh()
                await _prove(stage, *later)
                await stage.reads(stage.nodes)
                await asyncio.gather(*(bait.end_otherwise() for bait in baits))
                await stage.whole()
    await stage.progress()
    await stage.expect("the executor ends", programs.execute(stage, "behind.json"))
    await _command(stage, "prove a chain that the restored fleet has left", *_PROVE, left)
    await _command(stage, "replace a backup that holds more", "fleet", "backup", "--out", folder)
    await _verify(stage, folder)
    await _command(stage, "back up", "fleet", "backup", "--out", cluster.beside("backup.restored"))


async def _prove(stage: Stage, in_time: Path, too_late: Path) -> None:
    """Until proving is closed, the restored fleet takes nothing new."""
    show = ("committee", "show")
    await _command(stage, "prove a later chain", *_PROVE, in_time)
    await _command(stage, "show a proved committee", *show, in_time.stem)
    key = stage.cluster.file.parent / "old/fleet/operator.key"
    closing = stage.cluster.fleet("close-proving", "--key", key, "--yes")
    await stage.expect("proving is closed", closing)
    await _command(stage, "prove a chain once proving is closed", *_PROVE, too_late)
    await _command(stage, "show a committee that was not proved", *show, too_late.stem)


async def _found_and_save(stage: Stage, name: str) -> Path:
    cluster, key = stage.cluster, stage.cluster.beside(f"{name}.key")
    await cluster.quorate("key", "generate", key)
    founding = ("committee", "found", name, key.with_suffix(".pub"), "--threshold", 1, "--yes")
    await stage.expect("a founding", cluster.quorate(*founding, "--key", key, "-c", cluster.file))
    return await _save_chain(stage, name)


async def _save_chain(stage: Stage, name: str, home: str = "home") -> Path:
    cluster, file = stage.cluster, stage.cluster.beside(f"{name}.json")
    words = ("committee", "history", name, "--times", "--out", file, "-c", cluster.file)
    saving = cluster.quorate(*words, QUORATE_HOME=str(cluster.beside(home)))
    await stage.expect("a chain is saved", saving)
    return file


def _last_epoch(file: Path) -> int:
    return int(wire.epoch_of_link(json.loads(file.read_text())["links"][-1])["number"])
