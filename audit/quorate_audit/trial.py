"""One trial: founds a cluster, loads it, runs a plan of faults, and leaves a record."""

import asyncio
import signal
import sys
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from . import wire
from .client import Client
from .cluster import Cluster, Shape
from .committee import Committee
from .faults import Fault as Script
from .faults import name_of
from .grpc_loop import Loop
from .load import Load
from .outside import Given, GivenCluster
from .proxy import Network
from .record import NAME_PREFIX, Fault, Recorder, now
from .stage import Stage, Stuck
from .surfaces import Surfaces

RECORD_FILE = "record.jsonl.gz"
COMMITTEES = 6
SENT_AGAIN = "items are sent again and read"
SENT_AGAIN_PER_WAIT = 2000


def cancel_on_signals() -> None:
    task = asyncio.current_task()
    assert task

    def cancel_once() -> None:
        if not task.cancelling():
            task.cancel()

    for ending in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(ending, cancel_once)


def run_alone(
    binary: Path, shape: Shape, plan: Sequence[Script], seed: int, out: Path, given: Given | None
) -> None:
    """The whole life of a trial's process."""

    async def main() -> None:
        cancel_on_signals()
        await run(binary, shape, plan, seed, out, given)

    out.mkdir()
    with suppress(asyncio.CancelledError), asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(main())


async def run(
    binary: Path,
    shape: Shape,
    plan: Sequence[Script],
    seed: int,
    out: Path,
    given: Given | None = None,
    committees: int = COMMITTEES,
) -> None:
    """Writes the record and the nodes' logs to `out`. No process or node data outlives the call.

    With `given`, it uses that running fleet.
    """
    async with AsyncExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(TemporaryDirectory(prefix="quorate-audit-")))
        recorder = Recorder(out / RECORD_FILE)
        cleanup.callback(recorder.close)
        network = await Network.start()
        cleanup.push_async_callback(network.stop)
        place = binary, scratch / "cluster", shape
        cluster = GivenCluster(*place, given) if given else Cluster(*place)
        cleanup.push_async_callback(cluster.destroy, out)
        messages = await cluster.found(network)
        cleanup.callback(lambda: recorder.add(cluster.trust()))

        def rng(purpose: str) -> Random:
            return Random(f"{seed}/{shape.name}/{purpose}")

        trust = cluster.trust()
        client = Client(
            Surfaces(cluster.access, cluster.urls, messages), cluster.urls, recorder, rng("client")
        )
        cleanup.push_async_callback(client.close)
        names = _spread_names(committees, trust.shards)
        members = [
            Committee(trust.network, name, client, rng(name), (seed + index) % 2 == 0, shape)
            for index, name in enumerate(names)
        ]
        load = Load(members, trust.shards, client, rng("load"), shape.references)
        with suppress(Stuck):
            await _play(Stage(cluster, network, client, load, recorder, rng("faults")), plan)


async def _play(stage: Stage, plan: Sequence[Script]) -> None:
    async with stage.noting_restarts():
        await stage.whole()
        await stage.expect("committees are founded", stage.load.start())
        await stage.recovery()
    for fault in plan:
        name, start = name_of(fault), now()
        try:
            async with stage.noting_restarts():
                await fault(stage)
                await stage.recovery()
            await stage.expect("recent items are read", stage.load.revisit_recent())
        finally:
            stage.recorder.add(Fault(name, start, now()))
            print(f"{len(stage.nodes):2} nodes, {now() - start:2.0f} s: {name}", file=sys.stderr)
    again = stage.load.everything_again()
    for first in range(0, len(again), SENT_AGAIN_PER_WAIT):
        some = again[first : first + SENT_AGAIN_PER_WAIT]
        await stage.expect(SENT_AGAIN, stage.load.settle_all(some))
    await stage.expect("all is read from the start", stage.load.read_from_the_start())


def _spread_names(count: int, shards: int) -> list[str]:
    """Names on evenly spaced shards, so that every part of the fleet hosts some."""
    names = (f"{NAME_PREFIX}{number}" for number in range(50 * shards))
    candidates = {wire.shard_of(name, shards): name for name in names}
    return [candidates[index * shards // count] for index in range(count)]
