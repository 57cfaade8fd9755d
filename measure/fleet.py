"""Measures one large fleet on many machines: at the peak, in a storm, and under faults.

On your own machine, write a kit, and copy it and this repository to every machine:

    python measure/fleet.py found KIT --binary target/release/quorate --nodes 3000 \\
        --servers a b c d e --generators f g

Then run each of these on all machines at once. T is a Unix time about a minute ahead, and every
machine gets the same. A machine's role follows from its `--host`.

    HERE="KIT --host a --data DIR --out DIR"
    python measure/fleet.py start $HERE        # also after a power cut
    python measure/fleet.py seat $HERE --workloads peak storm
    python measure/fleet.py play $HERE calm --workload peak --at T --seconds 60
    python measure/fleet.py check $HERE calm

A storm changes its committees for good. To play it again on new ones, seat and play `storm-b`.

Cut the power or the network during a `play` by whatever means the machines offer. `--freeze` needs
none. At the end, gather every `--out` under one directory:

    python measure/fleet.py report DIR
"""

import argparse
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from machines import REPORT_PORT, WORKLOADS, added, call, cpu_seconds, sleep_until

ZONES = 5
WARMUP_S = 10
FROZEN_S = 10
CONNECT_BEFORE_S = (4, 9)
# More than the machines' clocks differ by, so that no read is ahead of the freeze.
SKEW_S = 0.1
WRITES = ("open", "vote", "outcome")


def run(*command: object) -> str:
    return subprocess.check_output(list(map(str, command)), text=True)


def file_of(workload: str) -> Path:
    return WORKLOADS / f"{workload.partition('-')[0]}.toml"


def found(args: argparse.Namespace) -> None:
    args.kit.mkdir(parents=True)
    run("strip", "--strip-debug", "-o", args.kit / "quorate", args.binary)
    each, more = divmod(args.nodes, len(args.servers))
    lines = [f"shards = {args.shards}"] if args.shards else []
    for at, host in enumerate(args.servers):
        lines += ["[[machine]]", f"host = '{host}'", f"zone = 'zone-{at % ZONES}'"]
        lines += [f"nodes = {each + (at < more)}"]
    (args.kit / "fleet.toml").write_text("\n".join(lines))
    (args.kit / "generators").write_text("\n".join(args.generators))
    with tempfile.TemporaryDirectory() as net:
        print(run(args.binary.resolve(), "cluster", "found", args.kit / "fleet.toml", "--out", net))
        for name in ("cluster.toml", "ca.pem", "client.token"):
            shutil.copy(Path(net) / name, args.kit)
        # The machines' copies of the charter are links to one file, which an archive keeps once.
        run("tar", "czf", args.kit / "machines.tgz", "-C", f"{net}/machines", ".")


class Machine:
    """Does nothing at the steps that its role has no part in."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.binary = args, (args.kit / "quorate").resolve()
        self.cluster_file = args.kit / "cluster.toml"
        nodes = tomllib.loads(self.cluster_file.read_text())["nodes"]
        self.addresses: dict[int, str] = {it["id"]: it["address"] for it in nodes}

    def frozen(self) -> set[int]:
        """The largest minority, drawn alike on every machine."""
        ids = sorted(self.addresses)
        return set(random.Random(self.args.at).sample(ids, (len(ids) - 1) // 2))

    def save(self, kind: str, text: str) -> None:
        folder = self.args.out / self.args.name
        folder.mkdir(parents=True, exist_ok=True)
        (folder / f"{self.args.host}.{kind}").write_text(text)

    def start(self) -> None: ...
    def seat(self) -> None: ...
    def check(self) -> None: ...


class Server(Machine):
    def start(self) -> None:
        home = self.args.data / "machine"
        if not home.exists():
            with tempfile.TemporaryDirectory() as machines:
                run("tar", "xzf", self.args.kit / "machines.tgz", "-C", machines)
                shutil.copytree(Path(machines) / self.args.host, home)
            run("sync", "--file-system", home)
        run(self.binary, "cluster", "start", "--dir", home)

    def play(self) -> None:
        status = run(
            self.binary, "cluster", "status", "--json", "--dir", self.args.data / "machine"
        )
        pids = {it["id"]: it["pid"] for it in json.loads(status)["nodes"]}
        if not all(pids.values()):
            sys.exit(f"nodes {[id for id, pid in pids.items() if not pid]} do not run")
        if self.args.freeze is not None:
            self.freeze([pids[id] for id in self.frozen() & pids.keys()])
        else:
            self.meter(list(pids.values()))

    def freeze(self, pids: list[int]) -> None:
        sleep_until(self.args.at + self.args.freeze)
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(FROZEN_S)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        self.save("frozen", str(len(pids)))

    def meter(self, pids: list[int]) -> None:
        sleep_until(self.args.at + min(WARMUP_S, self.args.seconds / 2))
        began, before = time.time(), cpu_seconds(pids)
        sleep_until(self.args.at + self.args.seconds)
        after, span = cpu_seconds(pids), time.time() - began
        cores = {name: (it - before[name]) / span for name, it in after.items()}
        self.save("cpu", json.dumps({"cores": cores, "nodes": len(pids)}))


class Generator(Machine):
    def __init__(self, args: argparse.Namespace, generators: list[str]) -> None:
        super().__init__(args)
        self.generators, self.part = generators, generators.index(args.host)
        args.data.mkdir(parents=True, exist_ok=True)

    def bench(self, workload: str, *flags: object) -> list[str]:
        command = [self.binary, "bench", file_of(workload), "--prefix", workload]
        command += ["--cluster", self.cluster_file]
        return list(map(str, [*command, "--json", "--patience", 180, *flags]))

    def seat(self) -> None:
        """Founds the committees, which takes too long to leave to a run with a fixed start."""
        if self.part:
            return
        status = ["fleet", "status", "--cluster", self.cluster_file, "--healthy", "--wait", "5min"]
        run(self.binary, *status)
        for workload in self.args.workloads:
            run(*self.bench(workload, "--duration", 1, "--scale", 0.001, "--threads", 2))

    def history(self, part: int) -> Path:
        return Path(self.args.data, f"{self.args.name}-{part}.history")

    def play(self) -> None:
        args = self.args
        flags = ["--start-at", args.at, "--duration", args.seconds, "--scale", args.scale]
        flags += ["--part", f"{self.part}/{len(self.generators)}"]
        flags += ["--threads", args.threads, "--history", self.history(self.part)]
        with ThreadPoolExecutor() as beside:
            reads = beside.submit(self.read_epochs) if args.freeze is not None else None
            bench = self.bench(args.workload, *flags)
            done = subprocess.run(bench, stdout=subprocess.PIPE, text=True, check=False)
            self.save("part", done.stdout)
            if reads:
                self.save("epochs", json.dumps(reads.result()))
        sys.exit(done.returncode)

    def read_epochs(self) -> list[dict[str, Any]]:
        """For each committee of its share: when a survivor showed it, and whether it was stale."""
        args, moment = self.args, self.args.at + self.args.freeze
        count = tomllib.loads(file_of(args.workload).read_text())["committees"]
        names = [f"{args.workload}{it}" for it in range(self.part, count, len(self.generators))]
        survivors = [self.addresses[id] for id in self.addresses.keys() - self.frozen()]
        trust = ssl.create_default_context(cafile=args.kit / "ca.pem")
        token = {"Authorization": f"Bearer {(args.kit / 'client.token').read_text().strip()}"}

        def read(node: HTTPSConnection, name: str) -> int:
            while time.time() < moment + FROZEN_S:
                try:
                    node.request("GET", f"/v1/committees/{name}", headers=token)
                    if epoch := json.load(node.getresponse()).get("epoch"):
                        return int(epoch)
                except (OSError, HTTPException):
                    node.close()
                time.sleep(0.1)
            return 0

        def follow(name: str) -> dict[str, Any]:
            """Hundreds of handshakes take Python seconds, so they come well before the freeze."""
            first, second = (
                HTTPSConnection(address, context=trust, timeout=FROZEN_S)
                for address in random.sample(survivors, 2)
            )
            sleep_until(moment - random.uniform(*CONNECT_BEFORE_S))
            read(first, name)
            read(second, name)
            sleep_until(moment - 1)
            old = read(first, name)
            sleep_until(moment + SKEW_S)
            asked_s, new = time.time() - moment, read(second, name)
            shown = {"is_shown": bool(old and new), "is_stale": 0 < new < old}
            return {"asked_s": asked_s, "s": time.time() - moment, **shown}

        with ThreadPoolExecutor(len(names)) as pool:
            return list(pool.map(follow, names))

    def check(self) -> None:
        """The first generator is sent all the histories of a run, and judges them as one."""
        if self.part:
            with self.history(self.part).open("rb") as file, call(self.generators[0]) as first:
                first.sendfile(file)
            return self.history(self.part).unlink()
        histories = [self.history(part) for part in range(len(self.generators))]
        with socket.create_server(("", REPORT_PORT), backlog=len(histories)) as inbox:
            inbox.settimeout(120)
            for path in histories[1:]:
                with inbox.accept()[0] as sender, path.open("wb") as file:
                    shutil.copyfileobj(sender.makefile("rb"), file)
        command = [self.binary, "check", *histories]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        verdict = f"{len(histories)} histories, exit {done.returncode}: {done.stdout}{done.stderr}"
        self.save("verdict", verdict)
        if done.returncode:
            sys.exit(verdict)
        print(verdict)
        for path in histories:
            path.unlink()


def report(args: argparse.Namespace) -> None:
    for name in sorted({it.parent.name for it in args.results.rglob("*.part")}):
        kinds = ("part", "cpu", "frozen", "epochs", "verdict")
        files = {kind: sorted(args.results.rglob(f"{name}/*.{kind}")) for kind in kinds}
        print(f"\n{name}")
        report_waits(args.binary.resolve(), [it for it in files["part"] if it.stat().st_size])
        if servers := [json.loads(it.read_text()) for it in files["cpu"]]:
            cores = sorted(added([it["cores"] for it in servers]).items(), key=lambda it: -it[1])
            nodes, most = (
                sum(it["nodes"] for it in servers),
                max(it["cores"]["all"] for it in servers),
            )
            threads = ", ".join(f"{thread} {used:.1f}" for thread, used in cores[:6])
            print(f"  cores of {nodes} nodes: {threads}; the busiest machine's {most:.1f}")
        if reads := [read for it in files["epochs"] for read in json.loads(it.read_text())]:
            took = sorted(it["s"] for it in reads)
            shown, stale = (sum(it[what] for it in reads) for what in ("is_shown", "is_stale"))
            print(
                f"  {sum(int(it.read_text()) for it in files['frozen'])} nodes frozen:"
                f" {shown} of {len(reads)} epochs shown, {stale} stale;"
                f" half after {took[len(took) // 2]:.1f} s, all after {took[-1]:.1f} s;"
                f" the last was asked for after {max(it['asked_s'] for it in reads):.1f} s"
            )
        print("  together:", *[it.read_text().strip() for it in files["verdict"]] or ["UNCHECKED"])


def report_waits(binary: Path, parts: list[Path]) -> None:
    merge: list[str | Path] = [binary, "bench", "--json", "--merge", *parts]
    merged = subprocess.run(merge, stdout=subprocess.PIPE, check=False).stdout
    if not merged:
        return print("  FAILED")
    it = json.loads(merged)
    counts = ("opens_refused", "violations", "unanswered", "elections", "void")
    print(
        f"  {len(parts)} of {it['parts']} parts from {it['start_unix_s']:.0f}:",
        f"{it['decisions_per_s']:.0f}/s,",
        *(f"{count} {it[count]}," for count in counts),
        f"generators' lag {it['generator']['lag_p99_ms']:.1f}",
    )
    for figure in ("p50_ms", "p99_ms", "worst_p99_ms", "max_ms", "storm_p99_ms"):
        if waits := it[figure]:
            others = (f"{kind} {waits[kind]:.0f}" for kind in ("read", "propose", "rotation"))
            print(
                f"  {figure}: writes {max(waits[kind] for kind in WRITES):.0f}", *others, sep=", "
            )
    for figure in ("p99_ms", "max_ms"):
        print(f"  {figure} of each second:", *(f"{ms:.0f}" for ms in it["timeline"][figure]))


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    steps = parser.add_subparsers(dest="step", required=True)
    step = steps.add_parser("found")
    step.add_argument("kit", type=Path)
    step.add_argument("--binary", type=Path, required=True)
    step.add_argument("--nodes", type=int, required=True)
    step.add_argument("--shards", type=int)
    step.add_argument("--servers", nargs="+", required=True, help="they take five zones in turn")
    step.add_argument("--generators", nargs="+", required=True)
    here = argparse.ArgumentParser(add_help=False)
    here.add_argument("kit", type=Path)
    here.add_argument("--host", required=True, help="this machine")
    here.add_argument("--data", type=Path, required=True, help="for the nodes, or the histories")
    here.add_argument("--out", type=Path, required=True, help="for the results")
    steps.add_parser("start", parents=[here])
    steps.add_parser("seat", parents=[here]).add_argument("--workloads", nargs="+", default=[])
    step = steps.add_parser("play", parents=[here])
    step.add_argument("name")
    step.add_argument("--workload", default="peak")
    step.add_argument("--at", type=int, required=True)
    step.add_argument("--seconds", type=int, default=40)
    step.add_argument("--scale", type=float, default=1)
    step.add_argument("--threads", type=int, default=2, help="lanes of each generator")
    step.add_argument("--freeze", type=int, help="the second at which to freeze a bare minority")
    steps.add_parser("check", parents=[here]).add_argument("name")
    step = steps.add_parser("report")
    step.add_argument("results", type=Path)
    step.add_argument("--binary", type=Path, default=Path("target/release/quorate"))
    return parser.parse_args()


def main() -> None:
    args = arguments()
    if args.step in ("found", "report"):
        return found(args) if args.step == "found" else report(args)
    if args.step == "play" and args.at < time.time():
        sys.exit("--at has passed")
    generators = (args.kit / "generators").read_text().split()
    getattr(Generator(args, generators) if args.host in generators else Server(args), args.step)()


if __name__ == "__main__":
    main()
