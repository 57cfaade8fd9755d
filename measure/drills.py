"""An operator's drills on local processes, under the bench's load and checks.

Prints one line for each step, and fails if any step broke a promise or left a request unanswered.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

PEAK = Path(__file__).resolve().parent.parent / "workloads" / "peak.toml"
PEAK_RATE = 50_000
# The bench founds its committees first, and leaves its first ten seconds out of its figures.
STRIKE_AFTER_S = 15


class Fleet:
    def __init__(self, binary: str, directory: Path, rate: int) -> None:
        self.binary, self.dir, self.rate = binary, directory / "net", rate
        places = {"QUORATE_HOME": directory / "home", "QUORATE_CLUSTER": self.dir / "cluster.toml"}
        self.environment = os.environ | {name: str(path) for name, path in places.items()}
        self.is_sound = True

    def run(self, line: str) -> str:
        command = [self.binary, *line.split()]
        done = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        assert done.returncode == 0, f"{line}: {done.stdout}{done.stderr}"
        return done.stdout

    def cluster(self, verb: str, rest: str | Iterable[int] = "") -> str:
        words = rest if isinstance(rest, str) else " ".join(map(str, rest))
        return self.run(f"cluster {verb} --dir {self.dir} {words}")

    def order(self, line: str) -> None:
        self.run(f"fleet {line} --key {self.dir}/fleet/operator.key --yes")

    def nodes(self) -> list[Any]:
        return list(json.loads(self.cluster("status", "--json"))["nodes"])

    def heal(self) -> None:
        self.run("fleet status --healthy --wait 10min")

    def crash(self, ids: list[int], lose_disks: Iterable[int] = ()) -> None:
        """All stand still before any dies, so that none sees another go."""
        nodes = {node["id"]: node for node in self.nodes()}
        for how in (signal.SIGSTOP, signal.SIGKILL):
            for id in ids:
                os.kill(nodes[id]["pid"], how)
        while any(node["up"] for node in self.nodes() if node["id"] in ids):
            time.sleep(0.05)
        for id in lose_disks:
            shutil.rmtree(nodes[id]["data_dir"])

    def under_load(self, label: str, seconds: int, step: Callable[[], object]) -> None:
        scale, cluster = self.rate / PEAK_RATE, self.dir / "cluster.toml"
        line = f"bench {PEAK} --cluster {cluster} --scale {scale} --duration {seconds} --json"
        with subprocess.Popen([self.binary, *line.split()], stdout=subprocess.PIPE) as bench:
            try:
                time.sleep(STRIKE_AFTER_S)
                began = time.monotonic()
                step()
                took = time.monotonic() - began
                report = json.loads(bench.communicate()[0])
            finally:
                bench.kill()
        self.is_sound &= not report["violations"] and not report["unanswered"]
        longest = max(report["max_ms"][kind] for kind in ("open", "vote", "read", "propose"))
        print(
            f"{label}: took {took:.1f} s; longest wait {longest:.0f} ms; {report['decisions']}; "
            f"failures {report['failures']}, unanswered {report['unanswered']}, "
            f"violations {report['violations']}{', void' if report['void'] else ''}",
            flush=True,
        )


def zones(fleet: Fleet, _history_s: int) -> None:
    """Growth, removal and a death that heals, and then the loss of each zone with its disks."""
    fleet.cluster("up", "--nodes 9 --zones 3 --threads 2")
    fleet.under_load("founding", 20, lambda: None)

    def change() -> None:
        fleet.cluster("grow", "--nodes 7")
        fleet.cluster("remove", [0, 4])
        fleet.crash([8], lose_disks=[8])
        fleet.order("write-off 8")
        fleet.order("remove 8")
        shutil.rmtree(fleet.dir / "nodes" / "8")
        fleet.heal()

    fleet.under_load("grow by 7, remove 2, lose 1", 60, change)
    for zone in sorted({node["zone"] for node in fleet.nodes()}):
        lost = [node["id"] for node in fleet.nodes() if node["zone"] == zone]

        def destroy(lost: list[int] = lost) -> None:
            fleet.crash(lost, lose_disks=lost)
            time.sleep(10)
            fleet.cluster("revive", lost)
            fleet.heal()

        fleet.under_load(f"destroy {zone}, revive it 10 s later", 45, destroy)


def shrink(fleet: Fleet, history_s: int) -> None:
    fleet.cluster("up", "--nodes 15 --zones 5 --threads 2")
    fleet.under_load("history", history_s, lambda: None)
    fleet.under_load("from 15 nodes to 5", 120, lambda: fleet.cluster("remove", range(5, 15)))


def power(fleet: Fleet, _history_s: int) -> None:
    fleet.cluster("up", "--nodes 60 --zones 5 --threads 1")
    fleet.under_load("founding", 20, lambda: None)
    dead = json.loads(fleet.run("fleet status --json"))["shards"][0]["replicas"][:2]

    def cut() -> None:
        fleet.crash(list(range(60)), lose_disks=dead)
        fleet.cluster("start", (id for id in range(60) if id not in dead))
        while "cluster revive" not in fleet.run("fleet status"):
            time.sleep(0.1)
        fleet.cluster("revive", dead)

    fleet.under_load("cut the power of 60, revive 2", 45, cut)
    fleet.heal()
    # An export verifies each certificate, and fails if any may be missing.
    for committee in range(0, 4000, 20):
        fleet.run(f"audit export c{committee} --out {fleet.dir}/c{committee}.jsonl")
    print("200 committees' exports are complete", flush=True)


def upgrade(fleet: Fleet, _history_s: int) -> None:
    """With the trial level, the same binary stands in for the next release."""
    fleet.cluster("up", "--nodes 5 --threads 2")
    fleet.under_load("founding", 20, lambda: None)

    def roll() -> None:
        for is_next in ("true", "false", "true"):
            fleet.environment["QUORATE_TRIAL_LEVEL"] = is_next
            for id in range(5):
                fleet.run(f"fleet can-stop {id} --wait 10min")
                fleet.cluster("stop", [id])
                fleet.cluster("start", [id])
        fleet.heal()
        fleet.order("finish-upgrade")

    fleet.under_load("roll forward, back and forward, and finish", 45, roll)


def main() -> None:
    drills = {drill.__name__: drill for drill in (zones, shrink, power, upgrade)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--only", choices=drills)
    parser.add_argument("--rate", type=int, default=2000, help="decisions a second")
    parser.add_argument("--history", type=int, default=600, help="seconds before the shrinking")
    args = parser.parse_args()
    is_sound = True
    for name in [args.only] if args.only else drills:
        with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
            fleet = Fleet(os.path.abspath(args.binary), Path(directory), args.rate)
            try:
                drills[name](fleet, args.history)
            finally:
                fleet.cluster("down")
        is_sound &= fleet.is_sound
    raise SystemExit(not is_sound)


if __name__ == "__main__":
    main()
