"""Judges whether an overload ends with its cause, and whether a calm load is taken whole.

    python measure/overload.py target/release/quorate overload peak bursts --cores 5 --tenants 3

Each trial has a fresh cluster of five nodes in $TMPDIR or /var/tmp. They get the first of this
process's cores, and the generators get the rest. Unless --rate gives it, the capacity is measured
first, as the most that a rising load finishes in three seconds while votes wait under 250 ms.

`overload` offers half the capacity for 10 s, three times it for 20 s, and then half again. Clients
retry until they are answered. These must hold:

    expired    Under 0.1% of the accepted decisions expire.
    votes      In no second is the p99 of votes a second or more.
    finished   From its third second on, the overload finishes at least 90% of the capacity.
    normal     From 3 s after it, the p99 of votes, outcomes and reads is under three times the calm
               one, or under 100 ms. One slow second alone is taken for the machine's noise.

`peak` and `bursts` play those workloads scaled to 80% of the capacity, with clients that do not
retry. No open may be turned away.

Three figures are only reported: the worst p99 of opens from 5 s after the overload, that of a
bystander who opens 40 decisions a second, and the generators' lag. A lag of hundreds of ms shows
that they were short of cores. Waits are in ms. The exit code is 1 if a trial fails.
"""

import argparse
import json
import os
import secrets
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import confined

Workload = dict[str, Any]
Report = dict[str, Any]

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads"
NODES = 5
OVERLOAD_FROM_S, OVERLOAD_END_S, END_S = 10, 30, 50
# The generators found their committees in this time.
LEAD_S = 5
# They wait this long for answers after the load has ended.
PATIENCE_S = 20
PEAK_RATE, CALM_SHARE = 50_000, 0.8
BYSTANDER: Workload = {
    "committees": 20,
    "operators": 200,
    "size": [[3, 3, 1]],
    "phases": [[1, 40]],
    "vote_delay_ms": [[0, 50, 1]],
    "reads_per_s": 1,
    "rotations_per_min": 0,
    "absent_share": 0.0,
}


@dataclass
class Run:
    tenants: list[Report]
    bystander: Report

    def finished(self) -> list[int]:
        """The decisions that ended in each second."""
        rows = (it["timeline"]["decisions"] for it in self.tenants)
        return [sum(second) for second in zip(*rows, strict=False)]

    def waits(self, *kinds: str) -> list[float]:
        """Each second's worst p99 among these kinds and the tenants, in ms."""
        rows = (it["timeline"]["p99_ms_by_kind"][kind] for it in self.tenants for kind in kinds)
        return [max(second) for second in zip(*rows, strict=False)]

    def total(self, table: str, *names: str) -> int:
        return sum(it[table].get(name, 0) for it in self.tenants for name in names)

    def is_right(self) -> bool:
        return not any(it["violations"] for it in [*self.tenants, self.bystander])

    def lag_ms(self) -> float:
        return max(float(it["generator"]["lag_p99_ms"]) for it in self.tenants)


def shipped(name: str, **changes: object) -> Workload:
    return tomllib.loads((WORKLOADS / f"{name}.toml").read_text()) | changes


def seconds_to_normal(waits: list[float]) -> int:
    limit = max(100, 3 * statistics.median(waits[3:OVERLOAD_FROM_S]))
    slow = [it for it in range(OVERLOAD_END_S, END_S - 1) if min(waits[it : it + 2]) > limit]
    return slow[-1] + 2 - OVERLOAD_END_S if slow else 0


@dataclass
class Rig:
    binary: str
    generator: str
    cores: int
    tenants: int
    seed: int
    ttl: int
    shed: bool
    explain: bool
    keep: Path | None

    def cluster(self, root: Path, *words: str) -> None:
        command = [self.binary, "cluster", *words, "--dir", str(root / "cluster")]
        subprocess.run(command, check=True, capture_output=True)

    def start_nodes(self, root: Path, names: list[str]) -> dict[str, str]:
        """Gives the text of each client's cluster file."""
        cores = sorted(os.sched_getaffinity(0))[: self.cores]
        each = self.cores // NODES
        with confined(cores):
            shape = ["--nodes", str(NODES), "--shards", "20", "--threads", str(max(1, each))]
            self.cluster(root, "up", *shape)
            files = dict.fromkeys(names, (root / "cluster" / "cluster.toml").read_text())
            homes = sorted((root / "cluster" / "nodes").iterdir())
            if self.tenants > 1:
                self.cluster(root, "down")
                tables = ""
                for name in names:
                    token = secrets.token_hex(16)
                    files[name] = f"token = '{token}'\n{files[name]}"
                    tables += f"[{name}]\ntokens = ['{token}']\nmetrics = true\n"
                    tables += "read = ['*']\nwrite = ['*']\nfound = ['*']\n"
                (root / "cluster" / "cluster.toml").write_text(files[names[0]])
                for home in homes:
                    (home / "credentials.toml").write_text(tables)
                    rest = (home / "node.toml").read_text()
                    (home / "node.toml").write_text(f"credentials_file='credentials.toml'\n{rest}")
                self.cluster(root, "up")
        for at, home in enumerate(homes if each else []):
            own = ",".join(map(str, cores[at * each : (at + 1) * each]))
            pid = (home / "node.pid").read_text().strip()
            subprocess.run(["taskset", "-apc", own, pid], check=True, capture_output=True)
        return files

    def play(self, trial: str, workload: Workload, shed: bool) -> Run:
        """The tenants share the workload's rates evenly."""
        spare = sorted(os.sched_getaffinity(0))[self.cores :]
        flags = ["--scale", str(1 / self.tenants), *["--shed"] * shed]
        flags += ["--threads", str(max(1, len(spare) // 2 // self.tenants))]
        shares = {it: workload[it] // self.tenants for it in ("committees", "operators")}
        loads = {
            f"tenant{at}x": (workload | shares | {"seed": self.seed + at}, flags)
            for at in range(self.tenants)
        }
        loads["bystander"] = (BYSTANDER | {"duration_s": workload["duration_s"]}, ["--threads=1"])
        with ExitStack() as stack:
            scratch = tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp"))
            root = Path(stack.enter_context(scratch))
            stack.callback(self.cluster, root, "down")
            files = self.start_nodes(root, list(loads))
            start, benches = time.time() + LEAD_S, []
            for name, (load, more) in loads.items():
                load_file, cluster_file = root / f"{name}.toml", root / f"{name}-cluster.toml"
                load_file.write_text("".join(f"{k} = {json.dumps(v)}\n" for k, v in load.items()))
                cluster_file.write_text(files[name])
                command = [self.generator, "bench", str(load_file), "--cluster", str(cluster_file)]
                command += ["--patience", str(PATIENCE_S)]
                command += ["--json", "--prefix", name, "--start-at", f"{start:.3f}", *more]
                out, err = (
                    stack.enter_context((root / f"{name}.{it}").open("w")) for it in ("json", "err")
                )
                with confined(spare):
                    benches.append(subprocess.Popen(command, stdout=out, stderr=err))
                stack.callback(benches[-1].kill)
            for bench in benches:
                bench.wait(workload["duration_s"] + 300)
            if self.keep:
                data = shutil.ignore_patterns("data")
                shutil.copytree(root, self.keep / trial, ignore=data, dirs_exist_ok=True)
            reports = [read_report(root, name) for name in loads]
        return Run(reports[:-1], reports[-1])

    def peak(self, seconds: int, phases: list[list[int]], reads_per_s: int) -> Workload:
        """`peak.toml` on fewer committees, which one core can found in time."""
        smaller = {"warmup_s": 2, "committees": 500, "operators": 7500, "ttl_ms": 1000 * self.ttl}
        return shipped(
            "peak", **smaller, duration_s=seconds, phases=phases, reads_per_s=reads_per_s
        )

    def show(self, name: str, row: Iterable[float]) -> None:
        if self.explain:
            print(f"  {name}:", *map(round, row))

    def capacity(self) -> float:
        phases = [[2, int(2500 * self.cores * 1.12**step)] for step in range(16)]
        run = self.play("capacity", self.peak(32, phases, 400), shed=True)
        finished, votes = run.finished(), run.waits("vote")
        self.show("finished", finished)
        self.show("votes", votes)
        end = next((it for it in range(4, 31) if min(votes[it : it + 2]) > 250), 32)
        return max(statistics.mean(finished[it - 3 : it]) for it in range(3, end + 1))

    def overload(self, rate: float) -> tuple[str, dict[str, bool]]:
        calm, lasts = int(rate / 2), OVERLOAD_END_S - OVERLOAD_FROM_S
        phases = [[OVERLOAD_FROM_S, calm], [lasts, int(3 * rate)], [END_S, calm]]
        run = self.play("overload", self.peak(END_S, phases, calm // 10), self.shed)
        ended = run.total("decisions", "approved", "rejected", "expired")
        expired = 100 * run.total("decisions", "expired") / ended
        votes = max(run.waits("vote"))
        finished = statistics.mean(run.finished()[OVERLOAD_FROM_S + 2 : OVERLOAD_END_S]) / rate
        normal = seconds_to_normal(run.waits("vote", "outcome", "read"))
        bystander = run.bystander["timeline"]["p99_ms_by_kind"]["open"]
        self.show("finished", run.finished()[:END_S])
        self.show("votes", run.waits("vote")[:END_S])
        self.show("opens", run.waits("open")[:END_S])
        self.show("the bystander's opens", bystander[:END_S])
        figures = (
            f"expired {expired:.3f}% votes {votes:.0f} finished {finished:.0%} normal {normal}"
            f" opens {max(run.waits('open')[OVERLOAD_END_S + 5 : END_S]):.0f}"
            f" bystander {max(bystander):.0f} elections {run.tenants[0]['elections']}"
            f" lag {run.lag_ms():.0f}"
        )
        aims = {"expired": expired < 0.1, "votes": votes < 1000, "finished": finished >= 0.9}
        return figures, aims | {"normal": normal <= 3, "promises": run.is_right()}

    def calm(self, trial: str, rate: float) -> tuple[str, dict[str, bool]]:
        top = int(CALM_SHARE * rate)
        if trial == "peak":
            workload = self.peak(22, [[1, top]], top // 10)
        else:
            workload = shipped("bursts", duration_s=24, committees=150, operators=3000)
            workload["phases"] = [[s, it * top // PEAK_RATE] for s, it in workload["phases"]]
        run = self.play(trial, workload, shed=True)
        refused = run.total("failures", "not_admitted", "busy")
        offered = sum(sum(it["timeline"]["offered"]) for it in run.tenants)
        self.show("votes", run.waits("vote"))
        figures = f"refused {refused} of {offered} votes {max(run.waits('vote')):.0f}"
        aims = {"refused": refused == 0, "promises": run.is_right()}
        return f"{figures} lag {run.lag_ms():.0f}", aims


def read_report(root: Path, name: str) -> Report:
    text = (root / f"{name}.json").read_text()
    if not text:
        raise RuntimeError((root / f"{name}.err").read_text()[-400:])
    return dict(json.loads(text))


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("binary", type=os.path.abspath)
    add("trials", nargs="+", choices=["capacity", "overload", "peak", "bursts"])
    add("--generator", type=os.path.abspath, help="another build, whose bench plays")
    add("--cores", type=int, default=1, help="for all nodes; from five on, each has its own")
    add("--tenants", type=int, default=1, help="with several, each client has its own credential")
    add("--rate", type=float, help="the capacity, in decisions a second")
    add("--seed", type=int, default=1)
    add("--ttl", type=int, default=10, help="the seconds that a decision lives")
    add("--shed", action="store_true", help="in the overload, clients drop a refused open")
    add("--explain", action="store_true", help="print the figures of each second")
    add("--keep", type=Path, help="a directory for the reports and the nodes' logs")
    args = vars(parser.parse_args())
    if not 0 < args["cores"] < len(os.sched_getaffinity(0)):
        parser.error("the nodes and the generators each need at least one core")
    # Otherwise this signal would leave the nodes running.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    trials, rate = args.pop("trials"), args.pop("rate")
    rig = Rig(**args | {"generator": args["generator"] or args["binary"]})
    if rate is None:
        rate = rig.capacity()
        print(f"capacity: {rate:.0f}", flush=True)
    has_failed = False
    for trial in (it for it in trials if it != "capacity"):
        figures, aims = rig.overload(rate) if trial == "overload" else rig.calm(trial, rate)
        missed = [aim for aim, is_met in aims.items() if not is_met]
        print(f"{trial}: {figures}", *["FAILS"] * bool(missed), *missed, flush=True)
        has_failed |= bool(missed)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
