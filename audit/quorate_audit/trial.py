"""One trial: founds a cluster, loads it, runs a plan of faults, and leaves a record."""

import sys
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from . import faults, wire
from .client import Client
from .cluster import Cluster, Shape
from .committee import Committee
from .load import Load
from .proxy import Network
from .record import NAME_PREFIX, Fault, Recorder, now
from .stage import Stage, Stuck

RECORD_FILE = "record.jsonl.gz"
COMMITTEES = 6


async def run(
    binary: Path,
    shape: Shape,
    plan: Sequence[faults.Fault],
    seed: int,
    out: Path,
    committees: int = COMMITTEES,
) -> None:
    """Writes the record and the nodes' logs to `out`. No process or node data outlives the call."""
    async with AsyncExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(TemporaryDirectory(prefix="quorate-audit-")))
        recorder = Recorder(out / RECORD_FILE)
        cleanup.callback(recorder.close)
        network = await Network.start()
        cleanup.push_async_callback(network.stop)
        cluster = Cluster(binary, scratch / "cluster")
        cleanup.push_async_callback(cluster.destroy, out)
        await cluster.found(shape, network)
        cleanup.callback(lambda: recorder.add(cluster.trust()))

        def rng(purpose: str) -> Random:
            return Random(f"{seed}/{shape.nodes}/{purpose}")

        trust = cluster.trust()
        client = Client(trust.network, cluster.urls, recorder, rng("client"))
        cleanup.push_async_callback(client.close)
        names = _spread_names(committees, trust.shards)
        members = [Committee(trust.network, name, client, rng(name)) for name in names]
        load = Load(members, client, rng("load"))
        with suppress(Stuck):
            await _play(Stage(cluster, network, client, load, recorder, rng("faults")), plan)


async def _play(stage: Stage, plan: Sequence[faults.Fault]) -> None:
    await stage.expect("committees are founded", stage.load.start())
    await stage.recovery()
    for fault in plan:
        name, start = faults.name_of(fault), now()
        print(f"{len(stage.nodes):2} nodes: {name}", end=" ... ", file=sys.stderr, flush=True)
        try:
            await fault(stage)
            await stage.recovery()
            await stage.expect("recent items are read", stage.load.revisit_recent())
        finally:
            stage.recorder.add(Fault(name, start, now()))
            print(f"{now() - start:.0f} s", file=sys.stderr)
    await stage.expect("every item is sent again and read", stage.load.revisit_all())


def _spread_names(count: int, shards: int) -> list[str]:
    """Names on evenly spaced shards, so that every part of the fleet hosts some."""
    names = (f"{NAME_PREFIX}{number}" for number in range(50 * shards))
    candidates = {wire.shard_of(name, shards): name for name in names}
    return [candidates[index * shards // count] for index in range(count)]
