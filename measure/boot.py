"""Boots a fleet on this machine twice: at its founding, and after a kill of all its nodes.

    python measure/boot.py target/release/quorate --nodes 3000 --workload workloads/pileup.toml

A boot is timed from the start of the last process until `quorate cluster up` finds every node
ready. Counts are for one node. `private_gb` is the most that the nodes held together, without the
code that they share. `machine_gb` is what the machine lacked by then, so it includes the kernel's
part, and means something only on a quiet machine.

The nodes are killed once they hold `--most-gb`, or a boot has taken `--limit` seconds. The exit
code is then 1. Use `taskset` to give the fleet fewer cores.
"""

import argparse
import ctypes
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
SAMPLED_NODES = 30
COUNTS = {
    "connections": "peer_connections",
    "handshakes": "peer_connections_total",
    "failed_links": "peer_failures_total",
    "writes": "peer_writes_total",
    "sent_bytes": "peer_sent_bytes_total",
    "steps": "core_steps_total",
    "witness_frames": "witness_frames",
    "witness_syncs": 'wait_seconds_count{stage="disk-witness"}',
    "witness_disk_s": 'wait_seconds_sum{stage="disk-witness"}',
}
REPORTED = ["void", "p50_ms", "p99_ms", "node_cores", "elections", "violations", "unanswered"]


class Miss(Exception):
    """The fleet passed a limit, or did not serve."""


def say(phase: str, **figures: float) -> None:
    rounded = (f"{name}={it:.{0 if it >= 100 else 1}f}" for name, it in figures.items())
    print(phase, *(it.removesuffix(".0") for it in rounded), flush=True)


def available_gb() -> float:
    return int(re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0]) * 1024e-9


def of_each(pids: Iterable[int], read: Callable[[int], float]) -> Iterator[tuple[int, float]]:
    for pid in pids:
        with suppress(OSError):
            yield pid, read(pid)


def private_gb(pid: int) -> float:
    _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_bytes().split())
    return (resident - shared) * os.sysconf("SC_PAGE_SIZE") / 1e9


def cpu_seconds(pid: int) -> float:
    """By the process's own clock. /proc rounds down to 10 ms, which an idle node takes in 2 s."""
    return time.clock_gettime(~pid << 3 | 2)


def scrape(address: str) -> dict[str, float]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{address}/metrics", timeout=4) as reply:
            samples = re.findall(r"(?m)^quorate_(\S+) (\S+)$", reply.read().decode())
    except OSError:
        return {}
    return {name: float(value) for name, value in samples}


class Fleet:
    def __init__(self, args: argparse.Namespace, root: Path) -> None:
        self.args, self.dir, self.log = args, root / "net", root / "up.log"
        self.starter: subprocess.Popen[bytes] | None = None
        self.pids: list[int] = []
        self.available_gb = available_gb()
        self.peaks = {"private_gb": 0.0, "machine_gb": 0.0}

    def find_nodes(self) -> None:
        """They are the rest of the starter's session."""
        if self.starter and len(self.pids) < self.args.nodes:
            sessions = of_each(map(int, filter(str.isdigit, os.listdir("/proc"))), os.getsid)
            self.pids = [pid for pid, session in sessions if session == self.starter.pid != pid]

    def cpu_seconds(self) -> float:
        return sum(it for _, it in of_each(self.pids, cpu_seconds))

    def watch_until(self, is_done: Callable[[], bool], limit: float) -> None:
        deadline = time.monotonic() + limit
        while not is_done():
            self.find_nodes()
            held = sum(it for _, it in of_each(self.pids, private_gb))
            now = {"private_gb": held, "machine_gb": self.available_gb - available_gb()}
            self.peaks = {name: max(it, self.peaks[name]) for name, it in now.items()}
            if held > self.args.most_gb:
                raise Miss(f"the nodes hold {held:.1f} GB")
            if time.monotonic() > deadline:
                raise Miss(f"{limit:.0f} s have passed")
            time.sleep(0.2)

    def rest(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        self.watch_until(lambda: time.monotonic() >= end, float("inf"))

    def metrics(self) -> dict[str, float]:
        """The mean of each, over those of a sample of the nodes that answer."""
        nodes = tomllib.loads((self.dir / "cluster.toml").read_text())["nodes"]
        sample = [it["address"] for it in nodes[:: len(nodes) // SAMPLED_NODES + 1]]
        with ThreadPoolExecutor(SAMPLED_NODES) as pool:
            answers = list(filter(None, pool.map(scrape, sample)))
        means: dict[str, float] = defaultdict(float)
        for answer in answers:
            for name, value in answer.items():
                means[name] += value / len(answers)
        return means

    def trace(self, started: float, ended: threading.Event) -> None:
        while not ended.wait(self.args.trace):
            at, cpu_s, means = time.monotonic() - started, self.cpu_seconds(), self.metrics()
            why = {k.split('"')[1]: 100 * v for k, v in means.items() if k.startswith("unready")}
            counts = {name: means[COUNTS[name]] for name in ("writes", "witness_disk_s")}
            counts |= {"sure": 100 - 100 * means["replicas_unsure"], "gb": self.peaks["private_gb"]}
            say(f" {at:.0f}s", cpu_s=cpu_s, stretch=means["timeout_stretch"], **counts, **why)

    def boot(self, phase: str) -> None:
        up = [self.args.binary, "cluster", "up", "--dir", self.dir, "--timeout", "1h"]
        up += [f"--shards={self.args.shards}"] if self.args.shards else []
        with self.log.open("w") as log:
            self.starter = starter = subprocess.Popen(
                [*up, f"--nodes={self.args.nodes}"], stdout=log, stderr=log, start_new_session=True
            )
        began = started = time.monotonic()
        self.peaks, ended = dict.fromkeys(self.peaks, 0.0), threading.Event()

        def has_ended() -> bool:
            return starter.poll() is not None

        try:
            self.watch_until(lambda: len(self.pids) >= self.args.nodes or has_ended(), 600)
            started = time.monotonic()
            if self.args.trace:
                threading.Thread(target=self.trace, args=[started, ended], daemon=True).start()
            self.watch_until(has_ended, self.args.limit)
            if starter.returncode:
                raise Miss("`cluster up` failed")
        finally:
            ended.set()
            took = {"MISSED_s" if starter.poll() != 0 else "served_s": time.monotonic() - started}
            cpu_ms, means = 1e3 * self.cpu_seconds() / self.args.nodes, self.metrics()
            counts = {name: means[metric] for name, metric in COUNTS.items()}
            say(phase, starting_s=started - began, **took, **self.peaks, cpu_ms=cpu_ms, **counts)

    def idle(self) -> None:
        self.rest(self.args.settle)
        first, began, before = self.metrics(), time.monotonic(), self.cpu_seconds()
        self.rest(self.args.idle)
        took, spent, last = time.monotonic() - began, self.cpu_seconds() - before, self.metrics()
        rates = {it: (last[COUNTS[it]] - first[COUNTS[it]]) / took for it in ("steps", "writes")}
        held = sum(it for _, it in of_each(self.pids, private_gb))
        say("idle", cores=spent / took, **rates, dozing=last["dozing"], private_gb=held)

    def play(self, workload: Path) -> None:
        bench = [self.args.binary, "bench", workload, "--cluster", self.dir / "cluster.toml"]
        with (
            tempfile.TemporaryFile() as out,
            subprocess.Popen([*bench, "--json"], stdout=out) as it,
        ):
            try:
                self.watch_until(lambda: it.poll() is not None, self.args.limit)
            finally:
                it.kill()
            out.seek(0)
            report = json.loads(out.read() or "{}")
        print(workload.name, *(f"{name}={report.get(name)}" for name in REPORTED))
        if it.returncode:
            raise Miss(f"the bench exited with {it.returncode}")

    def kill(self) -> None:
        if self.starter:
            self.starter.kill()
            self.starter.wait()
        self.find_nodes()
        for pid in self.pids:
            os.kill(pid, signal.SIGKILL)
        for pid in self.pids:
            os.waitpid(pid, 0)
        self.starter, self.pids = None, []


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=Path)
    parser.add_argument("--nodes", type=int, default=300)
    parser.add_argument("--shards", type=int)
    parser.add_argument("--once", action="store_true", help="leave out the restart")
    parser.add_argument("--limit", type=float, default=120, help="seconds for a boot or workload")
    parser.add_argument("--most-gb", type=float, default=available_gb() / 2)
    parser.add_argument("--settle", type=float, default=15, help="seconds before it counts as idle")
    parser.add_argument("--idle", type=float, default=5, help="seconds to measure that; 0 skips it")
    parser.add_argument("--workload", type=Path, help="to play once the fleet has restarted")
    parser.add_argument("--trace", type=float, help="show a boot's progress every so many seconds")
    args = parser.parse_args()
    # The nodes become our children, so no other process can get one's id before we have reaped it.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="quorate-boot-") as root:
        fleet = Fleet(args, Path(root))
        try:
            fleet.boot("founding")
            if not args.once:
                fleet.kill()
                fleet.boot("restart")
            if args.idle:
                fleet.idle()
            if args.workload:
                fleet.play(args.workload)
        except Miss as miss:
            sys.exit(f"{miss}. Its last words: {fleet.log.read_text().splitlines()[-1:]}")
        finally:
            fleet.kill()


if __name__ == "__main__":
    main()
