"""Plays loads against builds of Quorate in turn, on separate machines.

Found a network with `quorate cluster found`, and copy it and the builds to every machine. Start
this on all of them within a few seconds, with the same arguments but for `--host`:

    python measure/machines.py --net NET --data DIR --host a --servers a b c d e \\
        --generators f g h --generator NEW  OLD NEW OLD NEW  'NAME=VALUE NEW rivals --scale 0.5'

A run is variables for the nodes, a build, and then perhaps a file of `workloads/` and flags for the
bench. A run can also be `floor` or
`units` of `measure/roofline`, by its path and with its flags. With `--budget`, the builds are
profiled, and a table of where a decision's CPU goes follows the runs:

    python measure/machines.py ... --budget  bin/units bin/floor OLD NEW

Builds of different releases each need a network of their own level. `--net 'nets/{build}'` gives
each the one that is named after its file.

Each run starts on empty disks, and takes `--seconds` and 24 more. Runs share a seed until one comes
again. The first server prints the figures. Waits are the worst generator's.
"""

import argparse
import json
import os
import shlex
import shutil
import signal
import socket
import subprocess
import time
from collections import defaultdict
from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path
from statistics import median
from typing import Any

import budget

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads"
# For the nodes to elect, for the bench to found its committees, and for it to read all back.
START_S, FOUND_S, END_S = 3, 5, 16
WARMUP_S = 10
REPORT_PORT = 7999

Report = dict[str, Any]


@dataclass
class Run:
    text: str
    environment: dict[str, str]
    binary: str
    workload: Path
    flags: list[str]

    @staticmethod
    def parse(text: str) -> "Run":
        words = shlex.split(text)
        settings = list(takewhile(lambda word: "=" in word, words))
        binary, *rest = words[len(settings) :]
        name = rest.pop(0) if rest and not rest[0].startswith("-") else "peak"
        workload = Path(name) if name.endswith(".toml") else WORKLOADS / f"{name}.toml"
        environment = dict(word.split("=", 1) for word in settings)
        return Run(text, environment, str(Path(binary).resolve()), workload, rest)

    def net(self, args: argparse.Namespace) -> Path:
        return Path(args.net.replace("{build}", Path(self.binary).name))


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def cpu_seconds(pids: list[int]) -> dict[str, float]:
    """By the name of the thread. The sum is under `all`, with the threads that have ended."""

    def of(stat: Path) -> tuple[str, float]:
        name, _, fields = stat.read_text().partition("(")[2].rpartition(")")
        return name, sum(map(int, fields.split()[11:13])) / os.sysconf("SC_CLK_TCK")

    used: dict[str, float] = defaultdict(float)
    for pid in pids:
        used["all"] += of(Path(f"/proc/{pid}/stat"))[1]
        for stat in Path(f"/proc/{pid}/task").glob("*/stat"):
            try:
                name, seconds = of(stat)
            except OSError:
                continue
            used["loop" if stat.parent.name == str(pid) else name] += seconds
    return used


def warmup_s(args: argparse.Namespace) -> int:
    return min(WARMUP_S, int(args.seconds) // 2)


def last_line(command: list[str], deadline: float) -> Report:
    """The JSON with which a program ends, whatever its exit code."""
    limit = deadline - time.time()
    done = subprocess.run(command, capture_output=True, text=True, timeout=limit, check=False)
    try:
        report: Report = json.loads(done.stdout.splitlines()[-1])
    except (IndexError, ValueError):
        raise OSError(done.stderr) from None
    return report


def play(args: argparse.Namespace, run: Run, start: int, seed: int) -> Report:
    """This machine's part in a run."""
    is_server, deadline = args.host in args.servers, start + args.seconds + END_S - 1
    number = (args.servers if is_server else args.generators).index(args.host)
    match Path(run.binary).name:
        case "units":
            command = [run.binary, "--json", "--dir", args.data, *run.flags]
            return {"roofline": last_line(command, deadline)} if is_server else {}
        case "floor":
            command = [run.binary, "--role", "node" if is_server else "load", "--me", str(number)]
            command += ["--hosts", *args.servers, "--clients", str(len(args.generators))]
            command += ["--dir", args.data, "--start", str(start), "--warmup", str(warmup_s(args))]
            command += ["--measure", str(args.seconds - warmup_s(args)), *run.flags]
            return last_line(command, deadline)
        case _ if is_server:
            return serve(args, run, start, deadline)
        case _:
            sleep_until(start - FOUND_S)
            command = [args.generator or run.binary, "bench", str(run.workload), "--json"]
            command += ["--part", f"{number}/{len(args.generators)}", "--start-at", str(start)]
            command += ["--cluster", str(run.net(args) / "cluster.toml"), "--seed", str(seed)]
            command += ["--duration", str(args.seconds), *run.flags]
            command += [] if "--threads" in run.flags else ["--threads", "4"]
            return {key: it for key, it in last_line(command, deadline).items() if key != "raw"}


def serve(args: argparse.Namespace, run: Run, start: int, deadline: int) -> Report:
    directory = Path(args.data) / "machine"
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(run.net(args) / "machines" / args.host, directory)
    cluster = [run.binary, "cluster"]
    subprocess.run(
        [*cluster, "start", "--dir", directory],
        env=os.environ | run.environment,
        stdout=subprocess.DEVNULL,
        check=True,
    )
    status = subprocess.check_output([*cluster, "status", "--dir", directory, "--json"])
    pids = [node["pid"] for node in json.loads(status)["nodes"] if node["pid"]]
    profile = directory / "profile"
    try:
        sleep_until(start + warmup_s(args))
        began, before = time.time(), cpu_seconds(pids)
        if args.budget:
            budget.record(pids, start + args.seconds - began, profile)
        sleep_until(start + args.seconds)
        after, span = cpu_seconds(pids), time.time() - began
        pages = (int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
        resident = max(pages) * os.sysconf("SC_PAGE_SIZE")
        samples = budget.sort(budget.read(profile)) if args.budget else {}
        sleep_until(deadline)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
    cores = {name: (it - before[name]) / span for name, it in after.items()}
    return {"cores": cores, "mib": resident >> 20, "samples": samples}


def added(each: list[dict[str, float]]) -> dict[str, float]:
    return {key: sum(it.get(key, 0) for it in each) for one in each for key in one}


def summary(run: Run, reports: list[Report]) -> tuple[str, budget.Column]:
    """A line of figures, and the run's column of the budget if it has one."""
    if failures := {it["failed"] for it in reports if "failed" in it}:
        return f"FAILED: {sorted(failures)}", {}
    match Path(run.binary).name:
        case "units":
            each = [it["roofline"] for it in reports if it]
            column = {row: median(it[row] for it in each) for row in each[0]}
            return f"{sum(column.values()):.1f}us", column
        case "floor":
            return summary_of_model(reports)
        case _:
            return summary_of_build(reports)


def summary_of_model(reports: list[Report]) -> tuple[str, budget.Column]:
    nodes, loads = [it for it in reports if "us" in it], [it for it in reports if "us" not in it]
    us, rate = sum(it["us"] for it in nodes), sum(it["decisions_per_s"] for it in loads)
    p50, p99 = (max(it[figure] for it in loads) for figure in ("p50_ms", "p99_ms"))
    column = budget.of_model(added([it["parts"] for it in nodes]), us)
    return f"{rate:.0f}/s {us:.1f}us | vote {p50:.1f} writes99 {p99:.1f}", column


def summary_of_build(reports: list[Report]) -> tuple[str, budget.Column]:
    servers = [it for it in reports if "cores" in it]
    parts = [it for it in reports if "cores" not in it]
    cores = added([it["cores"] for it in servers])
    rate = sum(it["decisions_per_s"] for it in parts)

    def worst(figure: str, *kinds: str) -> str:
        return f"{max((it[figure] or {}).get(kind, 0) for it in parts for kind in kinds):.1f}"

    writes = ("open", "vote", "outcome")
    busiest = sorted(cores, key=lambda name: -cores[name])[1:6]
    threads = (f"{name} {1e6 * cores[name] / rate:.0f}" for name in busiest)
    text = (
        f"{rate:.0f}/s {1e6 * cores['all'] / rate:.1f}us ({', '.join(threads)})"
        f" busiest loop {max(it['cores'].get('loop', 0) for it in servers):.2f}"
        f" | vote {worst('p50_ms', 'vote')} writes99 {worst('p99_ms', *writes)}"
        f" reads99 {worst('p99_ms', 'read')} rotations99 {worst('p99_ms', 'rotation')}"
        f" worst second {worst('worst_p99_ms', *writes)}"
    )
    if any(it["storm_p99_ms"] for it in parts):
        text += f" | storm: writes99 {worst('storm_p99_ms', *writes)}"
        text += f" rotations99 {worst('storm_p99_ms', 'rotation')}"
    if any(it["p99_ms"].get("notify") for it in parts):
        text += f" notify99 {worst('p99_ms', 'notify')} deliver99 {worst('p99_ms', 'deliver')}"
    counts = ("opens_refused", "violations", "unanswered", "missed")
    text += " |" + "".join(f" {name} {sum(it[name] for it in parts)}" for name in counts)
    lag = max(it["generator"]["lag_p99_ms"] for it in parts)
    text += f" MiB {max(it['mib'] for it in servers)} generator lag99 {lag:.1f}"
    # The bench of 0.3.0 does not say.
    text += " VOID" if any(it.get("void") for it in parts) else ""
    samples = added([it["samples"] for it in servers])
    return text, budget.of_build(samples, 1e6 * cores["all"] / rate)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("runs", nargs="+", type=Run.parse)
    parser.add_argument("--net", required=True, help="what `cluster found` wrote")
    parser.add_argument("--data", required=True, help="a directory on the disk to measure")
    parser.add_argument("--host", required=True, help="this machine")
    parser.add_argument("--servers", nargs="+", required=True)
    parser.add_argument("--generators", nargs="+", required=True)
    parser.add_argument("--generator", help="one build that plays all runs [default: each its own]")
    parser.add_argument("--seconds", type=int, default=22)
    parser.add_argument("--budget", action="store_true", help="profile the builds, with perf")
    args = parser.parse_args()
    if args.host not in args.servers + args.generators:
        parser.error(f"{args.host} is neither a server nor a generator")

    machines = len(args.servers) + len(args.generators)
    is_first = args.host == args.servers[0]
    inbox = socket.create_server(("", REPORT_PORT), backlog=machines) if is_first else None
    # The first server says when to begin, once every machine has called.
    if inbox:
        callers = [inbox.accept()[0] for _ in range(machines - 1)]
        origin = int(time.time()) + 2
        lines = [caller.makefile("rw") for caller in callers]
        for line in lines:
            print(origin, file=line, flush=True)
    else:
        lines = [call(args.servers[0]).makefile("rw")]
        origin = int(lines[0].readline())

    seed, played = origin, set[str]()
    columns: list[tuple[str, budget.Column]] = []
    for number, run in enumerate(args.runs):
        if run.text in played:
            seed, played = seed + 1, set()
        played.add(run.text)
        slot = origin + number * (START_S + FOUND_S + args.seconds + END_S)
        sleep_until(slot)
        start = slot + START_S + FOUND_S
        try:
            report = play(args, run, start, seed)
        except (OSError, subprocess.SubprocessError) as error:
            report = {"failed": f"{args.host}: {str(error)[-200:]}"}
        if is_first:
            reports = [report, *(json.loads(line.readline()) for line in lines)]
            text, column = summary(run, reports)
            print(f"{run.text}, seed {seed}: {text}", flush=True)
            columns += [(run.text, column)] if column else []
        else:
            print(json.dumps(report), file=lines[0], flush=True)
    if is_first and args.budget:
        print(f"\n{budget.table(columns)}")


def call(host: str, port: int = REPORT_PORT, limit_s: int = 60) -> socket.socket:
    for _ in range(5 * limit_s):
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            time.sleep(0.2)
    raise SystemExit(f"{host} does not run this")


if __name__ == "__main__":
    main()
