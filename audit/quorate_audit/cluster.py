"""A local cluster, run through the documented commands, and what can be done to its nodes."""

import asyncio
import json
import os
import shutil
import signal
import tomllib
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from random import Random

from .proxy import Network
from .record import Trust
from .wire import Json

Nodes = Collection[int]
FLIPPED_BYTES = 8


@dataclass(frozen=True)
class Shape:
    nodes: int
    replicas: int = 5
    heal_after_s: int = 60


class CommandFailed(Exception):
    pass


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.urls: dict[int, str] = {}
        """The nodes that are meant to serve, whether or not they are up just now."""
        self._binary = binary
        self._directory = directory
        self._status: Json = {"nodes": []}
        self._node_keys: set[str] = set()
        self._gone: set[int] = set()

    async def found(self, shape: Shape, network: Network) -> None:
        """Founds the cluster, and restarts it with every pair of nodes behind a proxy."""
        await self.manage(
            "up", "--nodes", shape.nodes, "--replicas", shape.replicas, "--threads", 1
        )
        await self.manage("down")
        for source, node in self._nodes().items():
            lines = ["", f'heal_after = "{shape.heal_after_s}s"', "[dial]"]
            for target, peer in self._nodes().items():
                if target != source:
                    lines += [f'{target} = "{await network.link(source, target, peer["peer"])}"']
            with open(node["config"], "a") as config:
                print(*lines, sep="\n", file=config)
        await self.manage("up")

    def trust(self) -> Trust:
        return Trust(self._status["network"], sorted(self._node_keys), self._status["shards"])

    async def manage(self, verb: str, *arguments: object) -> None:
        await self._run("cluster", verb, "--dir", self._directory, *arguments)
        await self.refresh()

    async def order(self, *arguments: object) -> None:
        """Gives an order of the fleet committee."""
        await self.fleet(*arguments, "--key", self._directory / "fleet/operator.key", "--yes")

    async def fleet(self, *arguments: object) -> None:
        await self._run("fleet", *arguments, "--cluster", self._directory / "cluster.toml")

    async def bench(self, workload: Path) -> None:
        await self._run("bench", workload, "--cluster", self._directory / "cluster.toml")

    def has_checkpoints(self) -> bool:
        return all(any(self._data(node).rglob("*.checkpoint")) for node in self.urls)

    async def refresh(self) -> None:
        status = await self._run("cluster", "status", "--dir", self._directory, "--json")
        self._status = json.loads(status)
        listed = tomllib.loads((self._directory / "cluster.toml").read_text())["nodes"]
        self._node_keys |= {node["key"] for node in listed}
        self.urls.clear()
        self.urls |= {id_: node["http"] for id_, node in self._nodes().items()}

    def give_up(self, nodes: Nodes) -> None:
        """Stops expecting anything of nodes that will never be started again."""
        self._gone |= set(nodes)
        for node in nodes:
            del self.urls[node]

    def signal(self, nodes: Nodes, number: signal.Signals) -> None:
        """Does not yield, so that a fault lands in the moment at which it is aimed."""
        for id_, node in self._nodes().items():
            if id_ in nodes and node["up"]:
                with suppress(ProcessLookupError):
                    os.kill(node["pid"], number)

    async def kill(self, nodes: Nodes) -> None:
        self.signal(nodes, signal.SIGKILL)
        while any(node["up"] for id_, node in self._nodes().items() if id_ in nodes):
            await self.refresh()

    async def start(self, nodes: Nodes) -> None:
        await self.manage("start", *nodes)

    async def wipe(self, nodes: Nodes) -> None:
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, self._data(node))

    async def snapshot(self, nodes: Nodes) -> None:
        """Copies each disk while its node stands still, as a volume snapshot would."""
        for node in nodes:
            self.signal([node], signal.SIGSTOP)
            await asyncio.sleep(0.05)
            await asyncio.to_thread(shutil.copytree, self._data(node), self._snapshot(node))
            self.signal([node], signal.SIGCONT)

    async def roll_back(self, nodes: Nodes) -> None:
        await self.wipe(nodes)
        for node in nodes:
            self._snapshot(node).rename(self._data(node))

    def damage(self, node: int, rng: Random) -> None:
        """Flips bytes in the written part of every file of its stores."""
        for path in sorted(self._data(node).glob("*/**/*")):
            content = bytearray(path.read_bytes() if path.is_file() else b"")
            if written := len(content.rstrip(b"\0")):
                for _ in range(FLIPPED_BYTES):
                    content[rng.randrange(written)] ^= 0xFF
                path.write_bytes(content)

    async def destroy(self, keep_logs_in: Path) -> None:
        if (self._directory / "cluster.toml").exists():
            await self.refresh()
            await self.kill(list(self.urls))
        for log in self._directory.glob("*/*/node.log"):
            shutil.copy(log, keep_logs_in / f"node-{log.parent.name}.log")

    def _nodes(self) -> dict[int, Json]:
        return {node["id"]: node for node in self._status["nodes"] if node["id"] not in self._gone}

    def _data(self, node: int) -> Path:
        return Path(self._nodes()[node]["data_dir"])

    def _snapshot(self, node: int) -> Path:
        return self._data(node).with_name("snapshot")

    async def _run(self, *arguments: object) -> str:
        words = [str(argument) for argument in arguments]
        process = await asyncio.create_subprocess_exec(
            self._binary,
            *words,
            env={"QUORATE_HOME": str(self._directory.with_name("home"))},
            stdin=asyncio.subprocess.DEVNULL,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            output, errors = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()
        if process.returncode != 0:
            said = (output + errors).decode().strip()
            raise CommandFailed(f"`quorate {' '.join(words)}` gave {process.returncode}: {said}")
        return output.decode()
