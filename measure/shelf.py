"""What a shelf costs and saves: the same load on a fresh fleet with one, and on one without.

python measure/shelf.py target/release/quorate workloads/peak.toml --runs 3

The stores are two directories beside the nodes, or in --stores-in, unless --stores names a file
with their tables. Beside the nodes, they compete with the log for its disk.
Each run prints one line of JSON. It exits with an error if the bench finds a wrong answer.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster

NODES = 5
LANES = ("disk-log", "disk-background", "disk-screen", "disk-lookup", "shelf")
STAGES = ("verify", "step", "queued", "commit", "disk-log")


class Fleet(LocalCluster):
    def run(self, *words: object) -> str:
        settings = {"QUORATE_HOME": str(self.directory), "QUORATE_CLUSTER": str(self.file)}
        command = [self.binary, *map(str, words)]
        done = subprocess.run(
            command, env=os.environ | settings, cwd=self.directory, text=True, capture_output=True
        )
        if done.returncode:
            raise SystemExit(f"{command} failed: {done.stderr[-800:]}")
        return done.stdout

    def restart(self) -> None:
        self.down()
        self.run("cluster", "up", "--dir", "cluster")
        status = json.loads(self.run("cluster", "status", "--dir", "cluster", "--json"))
        self.pids = [node["pid"] for node in status["nodes"]]
        self.run("fleet", "status", "--healthy", "--wait", "5min")

    def total(self, metric: str) -> float:
        pages = (urllib.request.urlopen(f"http://{it}/metrics").read() for it in self.addresses)
        line = rf"(?m)^{re.escape(metric)} (\S+)"
        return sum(float(found) for it in pages for found in re.findall(line, it.decode()))

    def busy_seconds(self, lane: str) -> float:
        return round(self.total(f'quorate_wait_seconds_sum{{stage="{lane}"}}'), 1)

    def late_percent(self) -> dict[str, float]:
        """For each stage of a write, the share of its waits that took over 20 ms."""
        pages = (urllib.request.urlopen(f"http://{it}/metrics").read() for it in self.addresses)
        buckets = r'wait_seconds_bucket\{le="(0\.02|\+Inf)",stage="([\w-]+)"[^}]*\} (\d+)'
        counts: Counter[tuple[str, str]] = Counter()
        for bound, stage, count in re.findall(buckets, b"".join(pages).decode()):
            counts[stage, bound] += int(count)
        shares = {it: counts[it, "0.02"] / counts[it, "+Inf"] for it in STAGES}
        return {stage: round(100 * (1 - share), 2) for stage, share in shares.items()}

    def disk_mb(self, way: str) -> int:
        counts = (Path(f"/proc/{pid}/io").read_text() for pid in self.pids)
        return sum(int(re.findall(rf"(?m)^{way}_bytes: (\d+)", it)[0]) for it in counts) // 10**6

    def log_of(self, node: int) -> Path:
        return self.file.parent / "nodes" / str(node) / "data" / "log"

    def add_shelf(self, stores: str, window: str) -> None:
        (self.directory / "shelf.toml").write_text(f"key_file = 'shelf.key'\n{stores}")
        self.run("fleet", "shelf", "new-key", "--out", "shelf.key")
        for path in self.file.parent.glob("nodes/*/node.toml"):
            path.write_text("shelf_file = '../../../shelf.toml'\n" + path.read_text())
        key = "cluster/fleet/operator.key"
        self.run("fleet", "shelf", "order", "--window", window, "--key", key, "--yes")

    def decide(self, number: int) -> str:
        """Each has a committee of its own, so that they lie in different packs."""
        name, how = f"old{number}", ("--key", "a.key", "--yes", "--json")
        self.run("committee", "found", name, "a.pub", "--threshold", 1, *how)
        opened = self.run("decision", "open", name, "pay", "--no-reference", "--approve", *how)
        return f"{name} {json.loads(opened)['id']}"

    def certificate_ms(self, decision: str) -> float:
        """The whole command, which also verifies the certificate."""
        began = time.monotonic()
        self.run("decision", "certificate", *decision.split())
        return round((time.monotonic() - began) * 1000, 1)

    def refill_seconds(self, node: int) -> float:
        self.run("cluster", "stop", "--dir", "cluster", node)
        for store in ("log", "witness"):
            shutil.rmtree(self.log_of(node).with_name(store))
        began = time.monotonic()
        self.run("cluster", "start", "--dir", "cluster", node)
        while True:
            try:
                urllib.request.urlopen(f"http://{self.addresses[node]}/readyz").close()
                return round(time.monotonic() - began, 1)
            except OSError:
                time.sleep(0.05)


class Profile:
    """The nodes' CPU by thread, also of threads that end meanwhile."""

    RATE = 199

    def __init__(self, fleet: Fleet) -> None:
        self.file, pids = fleet.directory / "profile", ",".join(map(str, fleet.pids))
        record = ["perf", "record", "--quiet", "--no-buildid", "-F", str(self.RATE), "-p", pids]
        # It gives up if a thread ends while it attaches.
        for _ in range(10):
            self.perf = subprocess.Popen([*record, "-o", self.file])
            time.sleep(1)
            if self.perf.poll() is None:
                return
        raise SystemExit("perf does not attach")

    def finish(self) -> dict[str, float]:
        self.perf.terminate()
        self.perf.wait()
        threads = subprocess.check_output(["perf", "script", "-i", self.file, "-F", "comm"])
        samples = Counter(threads.decode().split()).most_common()
        return {thread: round(count / self.RATE, 1) for thread, count in samples}


def directories_in(parent: Path) -> str:
    for name in "ab":
        (parent / name).mkdir()
    return "".join(f"[stores.{it}]\nkind = 'directory'\npath = '{parent / it}'\n" for it in "ab")


def measure(fleet: Fleet, args: argparse.Namespace, stores: str | None) -> dict[str, Any]:
    fleet.up(NODES, None)
    if stores:
        fleet.add_shelf(stores, args.window)
    fleet.restart()
    fleet.run("key", "generate", "a.key")
    old = [fleet.decide(number) for number in range(5)]
    load = ("--scale", args.scale, "--duration", args.duration, "--references", "--json")
    profile = Profile(fleet) if args.profile else None
    cpu_before = fleet.cpu_seconds()
    output = fleet.run("bench", args.workload.resolve(), "--cluster", fleet.file, *load)
    report = json.loads(output.splitlines()[-1])
    cpu_under_load = fleet.cpu_seconds() - cpu_before
    late_percent = fleet.late_percent()
    time.sleep(args.settle)
    # That includes the packs which were still to be made when the load ended.
    cpu_seconds = fleet.cpu_seconds() - cpu_before
    files = list(fleet.log_of(0).iterdir())
    sizes = {it.suffix: 0 for it in files}
    for file in files:
        sizes[file.suffix] += file.stat().st_size if file.exists() else 0
    return {
        "shelf": bool(stores),
        "decisions": report["decisions"],
        "cpu_seconds": round(cpu_seconds, 1),
        "of_which_under_load": round(cpu_under_load, 1),
        "by_thread": profile and profile.finish(),
        "p99_ms": {kind: round(ms) for kind, ms in report["p99_ms"].items() if ms},
        "late_percent": late_percent,
        "elections": report["elections"],
        "busy_seconds": {lane: fleet.busy_seconds(lane) for lane in LANES},
        "disk_mb": {way: fleet.disk_mb(way) for way in ("read", "write")},
        "node_mb": {kind: round(size / 1e6, 1) for kind, size in sorted(sizes.items())},
        "store_mb": round(fleet.total("quorate_shelf_bytes") / 1e6, 1),
        "certificate_ms": [fleet.certificate_ms(it) for it in old],
        "fetches": fleet.total("quorate_shelf_fetches"),
        "refill_seconds": fleet.refill_seconds(NODES - 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--duration", type=int, default=60, help="of the load, in seconds")
    parser.add_argument("--settle", type=int, default=100, help="seconds of rest after the load")
    parser.add_argument("--window", default="30s")
    parser.add_argument("--stores", type=Path)
    parser.add_argument("--stores-in", help="such as /dev/shm, which stands for another machine")
    parser.add_argument("--only-shelf", action="store_true", help="leave out the runs without")
    parser.add_argument("--profile", action="store_true", help="sort the CPU by thread, with perf")
    args, scratch = parser.parse_args(), os.environ.get("TMPDIR", "/var/tmp")
    for has_shelf in ([True] if args.only_shelf else [False, True]) * args.runs:
        with (
            tempfile.TemporaryDirectory(dir=scratch) as directory,
            tempfile.TemporaryDirectory(dir=args.stores_in or scratch) as parent,
        ):
            fleet = Fleet(str(args.binary.resolve()), Path(directory))
            stores = args.stores.read_text() if args.stores else directories_in(Path(parent))
            try:
                print(json.dumps(measure(fleet, args, stores if has_shelf else None)), flush=True)
            finally:
                fleet.down()


if __name__ == "__main__":
    main()
