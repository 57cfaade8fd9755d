"""The shipped executor, signer and audit export, run beside the load."""

import asyncio
import json
from contextlib import suppress
from shutil import rmtree

from . import faults
from .cluster import CommandFailed
from .committee import Pending
from .record import HELD, NAME_PREFIX, Execution, Export, Verdict, now
from .signing import LONG_LIFE_MS
from .stage import Stage

FROZEN_LIFE_S = 5
_FOLLOWED = ("--prefix", NAME_PREFIX, "--trust-prefix")
_NOTE = 'while read -r line; do printf "%s\\n" "$line" >> "$0"; '
_ONE_SHOT = _NOTE + "done"
_LONG_LIVED = _NOTE + """id=${line#*'"id":"'}; echo "${id%%'"'*}"; done"""
_POLICY = r"""sed 's/.*"payload_text":"\([a-z]*\)".*/\1/'"""
"""It answers with the decision's text."""


async def execute(stage: Stage, state: str, kill_after_s: float | None = None) -> None:
    """Runs the executor until it is killed, or has caught up and holds nothing."""
    while await _live(stage, state, kill_after_s) == HELD:
        pass


async def _release(stage: Stage, state: str) -> list[str]:
    """The load freezes its committees at random, and revokes the keys that leave then."""
    options = ("--cluster", stage.cluster.file, "--state", stage.cluster.beside(state), "--json")
    status = json.loads(await stage.cluster.quorate("executor", "status", *options))
    held = [each for each in status["approvals"] if each["status"] == "held"]
    for name in {each["committee"] for each in held}:
        await stage.cluster.quorate("executor", "release", name, "--all-held", "--yes", *options)
    return [each["id"] for each in held]


async def _live(stage: Stage, state: str, kill_after_s: float | None) -> int | None:
    cluster, start, long_lived = stage.cluster, now(), stage.rng.random() < 0.5
    # Each state stands for an executor on a machine of its own.
    rmtree(cluster.beside("home") / "executors", ignore_errors=True)
    (given := cluster.beside(f"given-{start}")).touch()
    options = ["--cluster", cluster.file, "--state", cluster.beside(state), *_FOLLOWED]
    if not cluster.beside(state).exists():
        # A new state pays what is older only if it is asked to. This program pays nothing.
        with suppress(CommandFailed):
            await cluster.quorate(
                "executor", *options, "--once", "--from-start", "--", "/bin/false"
            )
    options += ["--long-lived", "--batches"][: stage.rng.randint(1, 2)] if long_lived else []
    options += [] if kill_after_s else ["--once"]
    program = ("/bin/sh", "-c", _LONG_LIVED if long_lived else _ONE_SHOT, given)
    exit_code = None
    with suppress(TimeoutError):
        async with asyncio.timeout(kill_after_s):
            try:
                await cluster.quorate("executor", *options, "--", *program)
                exit_code = 0
            except CommandFailed as failure:
                exit_code = failure.exit_code
    await asyncio.sleep(0.2)  # Its guard ends its programs.
    lines = list(map(json.loads, given.read_text().splitlines()))
    released = await _release(stage, state) if exit_code == HELD else []
    stage.recorder.add(Execution(state, start, long_lived, exit_code, lines, released, now()))
    return exit_code


async def _crash_nodes(stage: Stage) -> None:
    for fault in (faults.kill_minority, faults.shifting_cuts, faults.kill_all):
        await fault(stage)
        await stage.recovery()


async def kill_the_signer(stage: Stage) -> None:
    """Kill the signer again and again, while a minority and then every node is killed."""
    cluster, key, name = stage.cluster, stage.cluster.beside("bot.key"), "signed"
    options = ("--cluster", cluster.file, "--key", key, "--json")
    await cluster.quorate("key", "generate", key)
    founding = ("committee", "found", name, key.with_suffix(".pub"), "--threshold", 1, "--yes")
    await stage.expect("the signer's committee is founded", cluster.quorate(*founding, *options))
    opened: dict[str, Verdict] = {}
    crashing = True

    async def keep_opening() -> None:
        while crashing:
            policy = stage.rng.choice(["approve", "reject", "abstain"])
            with suppress(CommandFailed):
                said = await cluster.quorate(
                    "decision", "open", "--no-reference", name, policy, "--yes", *options
                )
                opened[json.loads(said)["id"]] = Verdict(now(), policy, "open")
            await asyncio.sleep(0.1)

    async def keep_signing() -> None:
        """Its last life lasts."""
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(stage.rng.uniform(0.05, 4) if crashing else None):
                    await cluster.quorate("signer", *options, "--", "/bin/sh", "-c", _POLICY)

    async def all_are_signed() -> None:
        while any(each.outcome == "open" and each.policy != "abstain" for each in opened.values()):
            listed = await cluster.quorate("decision", "list", name, "--all", *options)
            for decision in json.loads(listed)["decisions"]:
                if decision["id"] in opened:
                    opened[decision["id"]].outcome = decision["tally"]["outcome"]

    opening, signing = stage.client.spawn(keep_opening()), stage.client.spawn(keep_signing())
    await _crash_nodes(stage)
    crashing = False
    try:
        await opening
        await stage.expect("the signer catches up", all_are_signed())
    finally:
        signing.cancel()
        for verdict in opened.values():
            stage.recorder.add(verdict)


async def kill_the_executor(stage: Stage) -> None:
    """Kill the executor again and again, while a minority and then every node is killed."""
    crashing = True

    async def keep_executing() -> None:
        while crashing:
            await execute(stage, "killed.json", kill_after_s=stage.rng.uniform(0.05, 1.5))

    executing = stage.client.spawn(keep_executing())
    await _crash_nodes(stage)
    crashing = False
    await executing
    await stage.expect("the executor catches up", execute(stage, "killed.json"))


async def freeze_before_the_executor(stage: Stage) -> None:
    """Freeze committees that have a backlog, and approve more while the executor runs."""
    committees, state = stage.load.committees[:4], "frozen.json"
    async with stage.load.without_rotations(but=stage.load.committees[4:]):
        # A vetoed revocation would hold a committee for as long as it cannot rotate.
        settling = (each.set_frozen(False) for each in committees)
        await stage.expect("no committee is held", asyncio.gather(*settling))
        await stage.expect("the executor catches up", execute(stage, state))
        opening = (each.open_one(LONG_LIFE_MS) for each in committees * 2)
        opened = await stage.expect("decisions open", asyncio.gather(*opening))
        early, late = opened[: len(committees)], opened[len(committees) :]

        async def approve(decisions: list[Pending]) -> None:
            votes = (
                each.end(it, "approve") for each, it in zip(committees, decisions, strict=True)
            )
            await stage.expect("they are approved", asyncio.gather(*votes))

        async def set_frozen(frozen: bool) -> None:
            rotations = (each.set_frozen(frozen) for each in committees)
            await stage.expect("committees freeze or thaw", asyncio.gather(*rotations))

        await approve(early)
        # Half the time it is running as they freeze, and otherwise it starts with their backlog.
        if stage.rng.random() < 0.5:
            await set_frozen(True)
        running = stage.client.spawn(_live(stage, state, kill_after_s=FROZEN_LIFE_S))
        await asyncio.sleep(1)
        await set_frozen(True)
        await approve(late)
        await running
        await stage.expect("the executor ends", _live(stage, state, None))
        await set_frozen(False)
    await stage.expect("the executor catches up", execute(stage, state))


async def join_the_feed(stage: Stage, state: str) -> None:
    """Leaves the state of an executor that has caught up, and that then stays off."""
    options = ("--cluster", stage.cluster.file, "--state", stage.cluster.beside(state))
    joining = ("executor", *options, *_FOLLOWED, "--from-now", "--once", "--", "true")

    async def join() -> None:
        """An approval that rests on a revoked key may come while it runs."""
        try:
            await stage.cluster.quorate(*joining)
        except CommandFailed as failure:
            if failure.exit_code != HELD:
                raise
            await _release(stage, state)
            await join()

    await stage.expect("the executor joins", join())


async def wipe_shard_before_the_executor(stage: Stage) -> None:
    """Wipe a shard that has approvals which the executor has not reached."""
    await join_the_feed(stage, "behind.json")
    await stage.progress()
    await stage.hold()
    await faults.wipe_shard(stage)
    for _ in range(2):
        await stage.expect("the executor ends", execute(stage, "behind.json"))


async def export_after_crashes(stage: Stage) -> None:
    """Export and verify each committee's history, with a node down."""
    cluster, victims = stage.cluster, await stage.leader_and(0)
    await cluster.kill(victims)
    for committee in stage.load.committees:
        start, file = now(), cluster.beside(f"{committee.name}.jsonl")
        export = ("audit", "export", committee.name, "--out", file)
        for command in (export, ("verify", file)):
            await stage.expect("an export verifies", cluster.quorate(*command, "-c", cluster.file))
        lines = list(map(json.loads, file.read_text().splitlines()))
        stage.recorder.add(Export(committee.name, start, lines))
    await cluster.start(victims)
