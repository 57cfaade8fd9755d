"""A throwaway cluster on this machine, and what its processes use."""

import json
import os
import re
import subprocess
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def confined(cores: list[int]) -> Iterator[None]:
    """Processes that start meanwhile inherit these cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


class LocalCluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.file = directory / "cluster" / "cluster.toml"
        self.pids: list[int] = []
        self.addresses: list[str] = []

    def up(self, nodes: int, verifier: str | None) -> None:
        engine = {"QUORATE_VERIFIER": verifier} if verifier else {}
        self._run("up", "--nodes", str(nodes), "--replicas", str(nodes), **engine)
        for node in json.loads(self._run("status", "--json"))["nodes"]:
            self.pids.append(node["pid"])
            self.addresses.append(node["http"].removeprefix("http://"))

    def down(self) -> None:
        self._run("down")

    def cpu_seconds(self) -> float:
        stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2] for pid in self.pids)
        ticks = sum(int(field) for stat in stats for field in stat.split()[11:13])
        return ticks / os.sysconf("SC_CLK_TCK")

    def memory_mib(self) -> Iterator[tuple[int, int]]:
        """For each node that answers, what is resident, and the verifier's tables if it tells."""
        for pid, address in zip(self.pids, self.addresses, strict=True):
            try:
                with urllib.request.urlopen(f"http://{address}/metrics", timeout=1) as reply:
                    tables = re.search(rb"(?m)^quorate_verifier_cached_bytes (\S+)", reply.read())
                pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
            except OSError:
                continue
            resident = pages * os.sysconf("SC_PAGE_SIZE")
            yield resident >> 20, int(float(tables[1])) >> 20 if tables else 0

    def _run(self, verb: str, *flags: str, **environment: str) -> bytes:
        command = [self.binary, "cluster", verb, "--dir", str(self.file.parent), *flags]
        return subprocess.check_output(
            command, env=os.environ | environment, stderr=subprocess.DEVNULL
        )
