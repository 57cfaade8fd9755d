"""A local cluster, run through the documented commands, and what can be done to its nodes."""

import asyncio
import json
import os
import secrets
import shutil
import signal
import tomllib
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from random import Random

from . import tls
from .damage import damage
from .protobuf import Messages
from .proxy import Network
from .record import Trust, now
from .surfaces import Access
from .wire import Json

Nodes = Collection[int]
# A test build of quorate runs the bug that this names, which shows that the check can fail.
_PLANTED_BUG = {"PLANTED_BUG": os.environ.get("PLANTED_BUG", "")}
_FOR_TENANTS = [
    'credentials_file = "../../credentials.toml"',
    "limits = { connections = 400, in_flight = 4096, waiting = 4096, body_bytes = 16777216 }",
]


@dataclass(frozen=True)
class Shape:
    name: str
    nodes: int
    replicas: int = 5
    zones: int = 1
    heal_after_s: int = 60
    tls: bool = False
    clocks: bool = False
    """Whether nodes run under libfaketime, so that their clocks can be set."""
    proxies: bool = True
    """Whether links can be cut. Without them, a dead node's port refuses connections."""
    tenants: bool = False
    """Whether nodes have a credentials file, and limits of the front that are quickly reached."""
    references: bool = False
    """Whether the load includes opens with references."""
    rules: bool = False
    """Whether most epochs of the load have named rules."""
    stoppers: bool = False
    """Whether most epochs of the load have stoppers and a policy."""
    shelf: bool = False
    """Whether nodes know of two stores, so that a shelf can be ordered."""


class CommandFailed(Exception):
    def __init__(self, words: list[str], exit_code: int | None, said: str) -> None:
        super().__init__(f"`{' '.join(words)}` gave {exit_code}: {said}")
        self.exit_code = exit_code
        self.said = said


class Cluster:
    def __init__(self, binary: Path, directory: Path, shape: Shape) -> None:
        self.file = directory / "cluster.toml"
        self.access = Access("")
        self.killed: set[int] = set()
        """Since the fleet was last whole."""
        self.last_kill = 0.0
        self.last_whole = 0.0
        """If known, a time before all that is in `killed`."""
        self._shape = shape
        self.urls: dict[int, str] = {}
        """The nodes that are meant to serve, whether or not they are up just now."""
        self._binary = binary
        self._directory = directory
        self._status: Json = {"nodes": []}
        self._node_keys: set[str] = set()
        self._restores: set[str] = set()
        self._gone: set[int] = set()

    async def found(self, network: Network) -> Messages:
        """Founds the cluster, and restarts it with every pair of nodes behind a proxy."""
        shape = self._shape
        size = "--nodes", shape.nodes, "--replicas", shape.replicas, "--zones", shape.zones
        await self.manage("up", *size, "--threads", 1)
        self.access.network = self._status["network"]
        messages = Messages(self.urls[0].removeprefix("http://"))
        await self.manage("down")
        credentials = self._require_credentials() if shape.tls else []
        if shape.tenants:
            credentials += _FOR_TENANTS
            self.name_credentials({"nobody": {}})
        shelf = await self._prepare_shelf() if shape.shelf else []
        for source, node in self._nodes().items():
            lines = ["", f'heal_after = "{shape.heal_after_s}s"', *credentials, *shelf, "[dial]"]
            for target, peer in self._nodes().items():
                if target != source and shape.proxies:
                    lines += [f'{target} = "{await network.link(source, target, peer["peer"])}"']
            with open(node["config"], "a") as config:
                print(*lines, sep="\n", file=config)
        self.set_clocks(self.urls, 0)
        self.killed = set(self.urls)
        await self.start(list(self.urls))
        return messages

    def trust(self) -> Trust:
        self._restores.update(filter(None, [self.access.restore]))
        keys, restores = sorted(self._node_keys), sorted(self._restores)
        return Trust(self._status["network"], keys, self._status["shards"], restores=restores)

    async def manage(self, verb: str, *arguments: object) -> None:
        await self.quorate("cluster", verb, "--dir", self._directory, *arguments)
        await self.refresh()

    async def order(self, *arguments: object) -> None:
        """Gives an order of the fleet committee."""
        await self.fleet(*arguments, "--key", self._directory / "fleet/operator.key", "--yes")

    async def fleet(self, *arguments: object) -> None:
        await self.quorate("fleet", *arguments, "--cluster", self.file)

    async def attempt(self, *arguments: object, **environment: str) -> tuple[int | None, str]:
        """The exit code and output of a command for this cluster that may fail."""
        try:
            return 0, await self.quorate(*arguments, "--cluster", self.file, **environment)
        except CommandFailed as failure:
            return failure.exit_code, failure.said

    async def bench(self, workload: Path, *options: object) -> None:
        await self.quorate("bench", workload, *options, "--cluster", self.file)

    def zones(self) -> dict[str, list[int]]:
        zones: dict[str, list[int]] = {}
        for id_, node in self._nodes().items():
            zones.setdefault(node["zone"], []).append(id_)
        return zones

    def in_zone_of(self, node: int) -> list[int]:
        return self.zones()[self._nodes()[node]["zone"]]

    def confine(self, cores: set[int]) -> None:
        """Lets the running nodes use only these."""
        for thread in self._threads():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)

    @property
    def shelf_file(self) -> Path:
        return self._directory / "shelf.toml"

    @property
    def stores(self) -> list[Path]:
        return [self.beside("east"), self.beside("west")]

    def has_checkpoints(self) -> bool:
        return all(any(self._data(node).rglob("*.checkpoint")) for node in self.urls)

    def waited_for_cores_s(self) -> float:
        """The sum over all threads of the running nodes."""
        waited_ns = 0
        for thread in self._threads():
            with suppress(FileNotFoundError, ProcessLookupError):
                waited_ns += int((thread / "schedstat").read_text().split()[1])
        return waited_ns / 1e9

    async def refresh(self) -> None:
        status = await self.quorate("cluster", "status", "--dir", self._directory, "--json")
        self._status = json.loads(status)
        file = tomllib.loads((self.file).read_text())
        self.access.restore = file.get("restore")
        self._node_keys |= {node["key"] for node in file["nodes"]}
        self.urls.clear()
        scheme = "https://" if self.access.authority else "http://"
        for id_, node in self._nodes().items():
            self.urls[id_] = scheme + node["http"].split("//")[1]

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
        self.killed |= set(nodes)
        while any(node["up"] for id_, node in self._nodes().items() if id_ in nodes):
            await self.refresh()
        self.last_kill = now()

    async def start(self, nodes: Nodes) -> None:
        if self._shape.clocks:
            # libfaketime's first process owns a semaphore, which the node must find as it loads.
            linger = ("/bin/bash", "-c", '"$@" && sleep 1; exit $?', "-", self._binary)
            command = (*linger, "cluster", "start", "--dir", self._directory)
            await asyncio.gather(*(self.run(*command, n, **self._faked_clock(n)) for n in nodes))
            await self.refresh()
            if unloaded := list(filter(self._missed_its_semaphore, nodes)):
                await self.start(unloaded)
        else:
            await self.manage("start", *nodes)

    def set_clocks(self, nodes: Nodes, ahead_s: int) -> None:
        """Takes effect within a second, or at the next start."""
        for node in nodes:
            draft = self._clock(node).with_suffix(".draft")
            draft.write_text(f"{ahead_s:+}\n")
            draft.rename(self._clock(node))

    def accept_tokens(self, *tokens: str) -> None:
        """Clients present the first."""
        (self._directory / "client.token").write_text("\n".join(tokens))
        self.signal(self.urls, signal.SIGHUP)

    def name_credentials(self, named: Json) -> None:
        """Writes the credentials file and has it read. A name keeps its token."""
        lines = []
        for name, fields in named.items():
            token = self.access.named.setdefault(name, secrets.token_hex(16))
            lines += [f"[{name}]", f'tokens = ["{token}"]']
            for field, value in fields.items():
                parts = value.items() if field == "quota" else []
                lines += [f"quota.{part} = {size}" for part, size in parts]
                lines += [] if parts else [f"{field} = {json.dumps(value)}"]
        (self._directory / "credentials.toml").write_text("\n".join(lines))
        self.signal(self.urls, signal.SIGHUP)

    async def restore(self, backup: Path, given: Path, proved: Path) -> None:
        """Stops the fleet, and starts one from the backup. Clients meet it at the next refresh."""
        await self.kill(list(self.urls))
        old, self._directory = self._directory, self._directory.with_name("restored")
        self.file, place = self._directory / "cluster.toml", ("--dir", self._directory)
        await self.quorate("cluster", "restore", "--from", backup, "--chain", given, *place)
        old.rename(self._directory / "old")  # For its logs.
        await self.quorate("cluster", "up", *place)
        await self.quorate("committee", "prove", proved, "--cluster", self.file)

    def beside(self, name: str) -> Path:
        """A place for a file that goes when the cluster does."""
        return self._directory.with_name(name)

    async def wipe(self, nodes: Nodes) -> None:
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, self._data(node))

    async def accept_empty(self, nodes: Nodes) -> None:
        for node in nodes:
            await self.quorate("node", "--config", self._nodes()[node]["config"], "--accept-empty")

    async def snapshot(self, nodes: Nodes) -> None:
        """Copies each disk while its node stands still, as a volume snapshot would."""
        for node in nodes:
            self.signal([node], signal.SIGSTOP)
            await asyncio.sleep(0.05)
            await asyncio.to_thread(shutil.copytree, self._data(node), self._snapshot(node))
            self.signal([node], signal.SIGCONT)

    async def back_up(self, nodes: Nodes) -> None:
        """Copies their disks while the whole fleet stands still."""
        self.signal(self.urls, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        for node in nodes:
            await asyncio.to_thread(shutil.copytree, self._data(node), self._snapshot(node))
        self.signal(self.urls, signal.SIGCONT)

    def keep_peers_files(self) -> None:
        """Adds them to the snapshots. Without them, a copy from before a start counts as empty."""
        for node in self.urls:
            shutil.copy(self._peers_file(node), self._peers_file(node).with_suffix(".kept"))

    async def roll_back(self, nodes: Nodes) -> None:
        await self.wipe(nodes)
        for node in nodes:
            self._snapshot(node).rename(self._data(node))
            # With this note the node would know of its loss.
            self._peers_file(node).with_suffix(".progress").unlink(missing_ok=True)
            with suppress(FileNotFoundError):
                self._peers_file(node).with_suffix(".kept").rename(self._peers_file(node))

    def damage(self, node: int, rng: Random) -> None:
        damage(self._data(node), rng)

    async def destroy(self, keep_logs_in: Path) -> None:
        if (self.file).exists():
            await self.refresh()
            await self.kill(list(self.urls))
        for log in self._directory.rglob("node.log"):
            name = "-".join(log.parent.relative_to(self._directory).parts)
            shutil.copy(log, keep_logs_in / f"{name}.log")

    def _nodes(self) -> dict[int, Json]:
        return {node["id"]: node for node in self._status["nodes"] if node["id"] not in self._gone}

    def _threads(self) -> list[Path]:
        pids = (node["pid"] for node in self._nodes().values() if node["up"])
        return [thread for pid in pids for thread in Path(f"/proc/{pid}/task").glob("*")]

    def _data(self, node: int) -> Path:
        return Path(self._nodes()[node]["data_dir"])

    def _snapshot(self, node: int) -> Path:
        return self._data(node).with_name("snapshot")

    def _peers_file(self, node: int) -> Path:
        return self._data(node).with_name("node.peers.json")

    def _clock(self, node: int) -> Path:
        return self._data(node).with_name("clock")

    def _missed_its_semaphore(self, node: int) -> bool:
        """Whether libfaketime ended the process before any of the node's own code ran."""
        last_lines = self._data(node).with_name("node.log").read_text().splitlines()[-1:]
        return not self._nodes()[node]["up"] and "libfaketime:" in "".join(last_lines)

    def _faked_clock(self, node: int) -> dict[str, str]:
        return {
            "LD_PRELOAD": str(_libfaketime()),
            "FAKETIME_TIMESTAMP_FILE": str(self._clock(node)),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    async def _prepare_shelf(self) -> list[str]:
        """Returns the lines for each `node.toml`."""
        await self.quorate("fleet", "shelf", "new-key", "--out", self._directory / "shelf.key")
        lines = ['key_file = "shelf.key"']
        for store in self.stores:
            store.mkdir()
            lines += [f"[stores.{store.name}]", 'kind = "directory"', f'path = "{store}"']
        self.shelf_file.write_text("\n".join(lines))
        return [f'shelf_file = "{self.shelf_file}"']

    def _require_credentials(self) -> list[str]:
        """Returns the lines for each `node.toml`."""
        self.access.authority = tls.write_certificates(self._directory)
        self.access.token = secrets.token_hex(32)
        self.accept_tokens(self.access.token)
        self.file.write_text(
            f'ca_file = "ca.pem"\ntoken_file = "client.token"\n{self.file.read_text()}'
        )
        return [
            'token_file = "../../client.token"',
            'tls = { certificate = "../../server.pem", key = "../../server.key" }',
        ]

    async def quorate(self, *arguments: object, **environment: str) -> str:
        return await self.run(self._binary, *arguments, **environment)

    async def run(self, *arguments: object, **environment: str) -> str:
        words = [str(argument) for argument in arguments]
        # An executor pays nothing unasked that is older than its home.
        (home := self._directory.with_name("home")).mkdir(0o700, parents=True, exist_ok=True)
        (home / "pins").mkdir(0o700, exist_ok=True)
        process = await asyncio.create_subprocess_exec(
            *words,
            env={"QUORATE_HOME": str(home)} | _PLANTED_BUG | environment,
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
            raise CommandFailed(words, process.returncode, said)
        return output.decode()


@cache
def _libfaketime() -> Path:
    for depth in ("", "*/"):
        for path in Path("/usr/lib").glob(f"{depth}faketime/libfaketimeMT.so.1"):
            return path
    raise FileNotFoundError("wrong clocks need libfaketime: install the package faketime")
