"""Faults against S: keys are revoked and committees frozen under approvals that are being read."""

import asyncio
import json
import sys
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from . import faults, wire
from .client import Request
from .cluster import CommandFailed
from .committee import Committee
from .record import Gate, now
from .signing import LONG_LIFE_MS
from .stage import Stage

PYTHON_PAYER = Path(__file__).with_name("python_payer.py")
LONG_WAIT_MS = 8000
READ_EVERY_S = 0.05
REVOKE_SHARE = 0.5
FREEZE_SHARE = 0.25


async def revoke_amid_crashes(stage: Stage) -> None:
    """Revoke keys and freeze, while a minority and then every node is killed."""
    await _revoke_amid(stage, [faults.kill_minority, faults.kill_all])


async def revoke_amid_cuts(stage: Stage) -> None:
    """Revoke keys and freeze, while leaders are paused and cut off."""
    await _revoke_amid(
        stage, [faults.pause_minority, faults.cut_off_minority, faults.shifting_cuts]
    )


async def revoke_beside_lost_shards(stage: Stage) -> None:
    """Revoke keys and freeze, while a whole shard is cut off and then wiped."""
    await _revoke_amid(stage, [faults.cut_off_shard, faults.wipe_shard])


async def _revoke_amid(stage: Stage, plan: Sequence[faults.Fault]) -> None:
    committees = stage.load.committees
    usual = committees[0].freeze_share
    for each in committees:
        each.revoke_share, each.freeze_share = REVOKE_SHARE, FREEZE_SHARE
    probes = [stage.client.spawn(_keep_probing(stage, each)) for each in committees]
    paying = stage.client.spawn(_keep_paying(stage, stage.any_committee()))
    try:
        for fault in plan:
            await fault(stage)
            await stage.recovery()
    finally:
        paying.cancel()
        for each, probe in zip(committees, probes, strict=True):
            each.revoke_share, each.freeze_share = 0.0, usual
            probe.cancel()


async def _keep_probing(stage: Stage, committee: Committee) -> None:
    """One decision is approved before a rotation, and one after it, while every node waits."""
    client, name = stage.client, committee.name
    reader = stage.load.readers.reader(name, {"committee": name, "from_now": True, "proofs": True})
    while True:
        await reader.catch_up()
        early, late = [await committee.open_one(LONG_LIFE_MS) for _ in range(2)]
        await committee.end(early, "approve")
        waiting = Request("decision", name, late.request.item, {"wait_ms": LONG_WAIT_MS})
        for node in stage.nodes:
            client.spawn(client.attempt(waiting, node))
        gates = [client.spawn(_ask_the_command(stage, committee, late.request.item))]
        await _read_until_a_rotation(stage, committee, early.request.item)
        for node in stage.nodes:
            kind = stage.rng.choice(["decision", "decision", "certificate"])
            client.spawn(client.attempt(Request(kind, name, early.request.item), node))
        gates.append(client.spawn(_ask_the_command(stage, committee, early.request.item)))
        await asyncio.gather(reader.catch_up(), committee.end(late, "approve"))
        await asyncio.wait(gates, timeout=1)


async def _read_until_a_rotation(stage: Stage, committee: Committee, item: str) -> None:
    """Under safeguards, a revocation holds this approval while it waits."""
    client, read = stage.client, Request("decision", committee.name, item)
    executed = client.spawn(committee.executed.wait())
    while not executed.done():
        if committee.live["config"].get("safeguards"):
            reading = client.spawn(client.settle(read))
            await asyncio.wait([executed, reading], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait([executed], timeout=READ_EVERY_S)


async def _keep_paying(stage: Stage, committee: Committee) -> None:
    """Runs the shipped Python client's feed from the start, again whenever it gives up."""
    cluster, lead = stage.cluster, now() - time.monotonic()
    (notes := cluster.beside(f"paid-{now()}")).touch()
    pin = committee.name, wire.genesis_hash(committee.live)
    try:
        while True:
            with suppress(CommandFailed):
                await cluster.run(sys.executable, "-P", PYTHON_PAYER, cluster.file, *pin, notes)
            await asyncio.sleep(1)
    finally:
        for item, asked, given in map(json.loads, notes.read_text().splitlines()):
            stage.recorder.add(Gate("python", item, asked + lead, given + lead, 0, ""))


async def _ask_the_command(stage: Stage, committee: Committee, item: str) -> None:
    """As a payer's script does, which has pinned the genesis."""
    name, start = committee.name, now()
    home = {"QUORATE_HOME": str(stage.cluster.beside(f"payer-{name}"))}
    pin = "--genesis", wire.genesis_hash(committee.live)
    code, output = await stage.cluster.attempt("decision", "wait", name, item, *pin, **home)
    stage.recorder.add(Gate("cli", item, start, now(), code, output))
