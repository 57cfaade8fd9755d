"""Plays loads against builds of Quorate in turn, each on a fresh local cluster.

    python measure/compare.py OLD NEW --loads peak junk,scale=2 pairs,ramp,cores=5 http --rounds 3

A load is a file of `workloads/`, or `http`, and then options:

    seconds=N    in place of the file's duration
    scale=F      multiplies its rates
    replicas=R   makes the cluster R nodes, with R copies
    verifier=E   is the nodes' signature engine
    cores=N      confines the nodes to N cores, and the generator to the rest
    ramp[=RATE]  raises the rate of decisions from RATE, or half the file's, by a seventh each
                 second, and finds the most that finish in a second before waits pass 250 ms

One generator plays against every build, and the builds of one round share a fresh seed.
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
import threading
import tomllib
from itertools import pairwise
from pathlib import Path
from typing import Any

import http_load
from local_cluster import LocalCluster, confined

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads"
RAMP_GROWTH, RAMP_SECONDS, RAMP_LONGEST_MS = 8 / 7, 22, 250

Options = dict[str, str]


def ramped(text: str, start: str) -> str:
    rate = float(start or max(rate for _, rate in tomllib.loads(text)["phases"]) / 2)
    phases = [[3, rate]] + [[1, rate * RAMP_GROWTH**step] for step in range(1, 60)]
    return re.sub(r"(?m)^phases = .*$", f"phases = {phases}", text)


def carried(timeline: dict[str, Any], seconds: int) -> str:
    """One slow second is forgiven. The rate is a mean of two seconds."""
    slow = [p99 > RAMP_LONGEST_MS for p99 in timeline["p99_ms"][:seconds]]
    end = next((at for at in range(3, len(slow) - 1) if slow[at] and slow[at + 1]), len(slow))
    finished = timeline["decisions"][:end]
    most = max(map(sum, pairwise(finished))) // 2
    return f"carries {most}/s, offered {timeline['offered'][end - 1]}, finished {finished}"


def steady(report: dict[str, Any]) -> str:
    p50, p99 = report["p50_ms"], report["p99_ms"]
    writes = max(p99[kind] for kind in ("open", "vote", "outcome"))
    return (
        f"{report['decisions_per_s']:.0f}/s {1e6 / report['decisions_per_core_s']:.1f}us"
        f" vote {p50['vote']:.1f} writes99 {writes:.1f} reads99 {p99['read']:.1f}"
        f" rotations99 {p99['rotation']:.1f} {report['disk_bytes_per_decision']:.0f}B"
        f" unanswered {report['unanswered']}"
    )


def play(generator: str, cluster: LocalCluster, name: str, options: Options, seed: int) -> str:
    text = (WORKLOADS / f"{name}.toml").read_text()
    flags = ["--json", "--seed", str(seed), "--scale", options.get("scale", "1")]
    if "ramp" in options:
        text = ramped(text, options["ramp"])
        options = {"seconds": str(RAMP_SECONDS)} | options
        flags += ["--shed", "--patience", "8", "--threads", "8"]
    if "seconds" in options:
        flags += ["--duration", options["seconds"]]
    workload = cluster.directory / "workload.toml"
    workload.write_text(text)

    memory, ended = [(0, 0)], threading.Event()

    def watch_memory() -> None:
        while not ended.wait(2):
            memory.extend(cluster.memory_mib())

    watcher = threading.Thread(target=watch_memory)
    watcher.start()
    command = [generator, "bench", str(workload), "--cluster", str(cluster.file), *flags]
    try:
        run = subprocess.run(command, capture_output=True, text=True, check=False)
    finally:
        ended.set()
        watcher.join()
    if not run.stdout:
        return f"failed: {run.stderr.strip()[-200:]}"
    report = json.loads(run.stdout)
    figures = (
        carried(report["timeline"], int(options["seconds"]))
        if "ramp" in options
        else steady(report)
    )
    rest = max(resident - tables for resident, tables in memory)
    tables = max(tables for _, tables in memory)
    return f"{figures} violations {report['violations']} MiB {rest}+{tables}"


def measure(binary: str, generator: str, load: str, seed: int) -> str:
    name, *settings = load.split(",")
    options = {key: value for key, _, value in (it.partition("=") for it in settings)}
    cores = sorted(os.sched_getaffinity(0))
    # The first core takes the disk's interrupts, so the nodes get the last ones.
    split = -int(options.get("cores", 0))
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
        cluster = LocalCluster(binary, Path(directory))
        try:
            with confined(cores[split:]):
                cluster.up(int(options.get("replicas", 5)), options.get("verifier"))
            with confined(cores[: split or None]):
                if name == "http":
                    return http_load.play(cluster)
                return play(generator, cluster, name, options, seed)
        finally:
            cluster.down()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--loads", nargs="+", required=True)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--generator", help="the default is the last binary")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    args = parser.parse_args()
    for seed in range(args.seed, args.seed + args.rounds):
        for load in args.loads:
            for binary in args.binaries:
                figures = measure(binary, args.generator or args.binaries[-1], load, seed)
                print(f"{Path(binary).name} {load} seed {seed}: {figures}", flush=True)


if __name__ == "__main__":
    main()
