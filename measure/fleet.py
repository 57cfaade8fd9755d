"""Measures one large fleet on many machines: at the peak, in a storm, and under faults.

On your own machine, write a kit, and copy it and this repository to every machine:

    python measure/fleet.py found KIT --binary target/release/quorate --nodes 3000 \\
        --servers a b c d e --generators f g

Then run each of these on all machines at once. A machine's role follows from its `--host`.

    HERE="KIT --host a --data DIR --out DIR"
    python measure/fleet.py probe $HERE idle     # the bare machines' round trips and syncs
    python measure/fleet.py start $HERE boot
    python measure/fleet.py seat $HERE --workloads peak storm
    python measure/fleet.py play $HERE calm --workload peak --seconds 60
    python measure/fleet.py check $HERE calm
    python measure/fleet.py wipe $HERE           # before another kit, or the same one afresh

The machines wait for each other before they probe, start, play or wipe. To start or play on only
some, give those one Unix time as `--at`.

A storm changes its committees for good. To play it again on new ones, seat and play `storm-b`.

Cut the power or the network during a `play` by whatever means the machines offer. `--freeze` needs
none. At the end, gather every `--out` under one directory:

    python measure/fleet.py report DIR
    python measure/phases.py DIR/*/calm          # where the time went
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
from contextlib import AbstractContextManager, ExitStack
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

import meter
from machines import REPORT_PORT, WORKLOADS, added, call, sleep_until

ZONES = 5
WARMUP_S = 10
FROZEN_S = 10
BOOT_LIMIT_S = 90
MEETING_PORT = 7997
MEETING_LIMIT_S = 150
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
    (args.kit / "servers").write_text("\n".join(args.servers))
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
        self.servers = (args.kit / "servers").read_text().split()
        self.generators = (args.kit / "generators").read_text().split()
        args.data.mkdir(parents=True, exist_ok=True)

    def meet(self) -> None:
        """Without `--at`, the first generator names the time once every machine has called."""
        args = self.args
        if args.at is not None:
            return
        if args.host != self.generators[0]:
            with call(self.generators[0], MEETING_PORT, MEETING_LIMIT_S) as first:
                args.at = int(first.makefile().readline())
            return
        others = len(self.servers) + len(self.generators) - 1
        with socket.create_server(("", MEETING_PORT), backlog=others) as inbox:
            inbox.settimeout(MEETING_LIMIT_S)
            callers = [inbox.accept()[0] for _ in range(others)]
        args.at = int(time.time()) + args.lead
        for caller in callers:
            with caller:
                caller.sendall(f"{args.at}\n".encode())

    def span(self) -> tuple[float, float]:
        """The part of a run that is measured."""
        args = self.args
        return args.at + min(WARMUP_S, args.seconds // 2), args.at + args.seconds

    def frozen(self) -> set[int]:
        """The largest minority, drawn alike on every machine."""
        ids = sorted(self.addresses)
        return set(random.Random(self.args.at).sample(ids, (len(ids) - 1) // 2))

    def result(self, kind: str) -> Path:
        folder: Path = self.args.out / self.args.name
        folder.mkdir(parents=True, exist_ok=True)
        return folder / f"{self.args.host}.{kind}"

    def save(self, kind: str, text: str) -> None:
        self.result(kind).write_text(text)

    def probe(self) -> None:
        self.meet()

    def start(self) -> None:
        self.meet()

    def wipe(self) -> None:
        self.meet()

    def seat(self) -> None: ...
    def check(self) -> None: ...


class Server(Machine):
    @property
    def home(self) -> Path:
        return Path(self.args.data, "machine")

    def statuses(self) -> list[dict[str, Any]]:
        status = run(self.binary, "cluster", "status", "--json", "--dir", self.home)
        return list(json.loads(status)["nodes"])

    def probing(self, since: float, until: float) -> AbstractContextManager[meter.Record]:
        peer = self.servers[self.servers.index(self.args.host) - 1]
        return meter.probing(self.args.host, peer, self.args.data, since, until)

    def probe(self) -> None:
        self.meet()
        until = self.args.at + self.args.seconds
        with self.probing(self.args.at, until) as probes:
            ticks = meter.tick(1, lambda: time.time() >= until)
        meter.write(self.result("server"), {"ticks": ticks, "probes": probes})

    def start(self) -> None:
        if not self.home.exists():
            with tempfile.TemporaryDirectory() as machines:
                run("tar", "xzf", self.args.kit / "machines.tgz", "-C", machines)
                shutil.copytree(Path(machines) / self.args.host, self.home)
            run("sync", "--file-system", self.home)
        self.meet()
        sleep_until(self.args.at)
        before = time.time(), meter.of_machine(), meter.of_programs()
        run(self.binary, "cluster", "start", "--dir", self.home)
        record = meter.Meter(self.args.kit, self.statuses()).boot(*before, BOOT_LIMIT_S)
        meter.write(self.result("server"), record)

    def wipe(self) -> None:
        self.meet()
        for it in self.statuses():
            if it["pid"]:
                os.kill(it["pid"], signal.SIGKILL)
        while any(it["pid"] for it in self.statuses()):
            time.sleep(0.1)
        shutil.rmtree(self.home)

    def play(self) -> None:
        statuses = self.statuses()
        pids = {it["id"]: it["pid"] for it in statuses}
        self.meet()
        if not all(pids.values()):
            sys.exit(f"nodes {[id for id, pid in pids.items() if not pid]} do not run")
        if self.args.freeze is not None:
            return self.freeze([pids[id] for id in self.frozen() & pids.keys()])
        since, until = self.span()
        with self.probing(since, until) as probes:
            record = meter.Meter(self.args.kit, statuses).load(since, until, self.args.watch)
        meter.write(self.result("server"), record | {"probes": probes, "began": self.args.at})
        if ended := [it["id"] for it in self.statuses() if not it["pid"]]:
            sys.exit(f"nodes {ended} ended during the run")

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


class Generator(Machine):
    @property
    def part(self) -> int:
        return int(self.generators.index(self.args.host))

    def bench(self, workload: str, *flags: object) -> list[str]:
        command = [self.binary, "bench", file_of(workload), "--prefix", workload]
        command += ["--cluster", self.cluster_file]
        command += ["--seed", self.args.seed] if self.args.seed else []
        return list(map(str, [*command, "--json", "--patience", self.args.patience, *flags]))

    def seat(self) -> None:
        """Founds the committees, which takes too long to leave to a run with a fixed start."""
        if self.part:
            return
        status = ["fleet", "status", "--cluster", self.cluster_file, "--healthy", "--wait", "5min"]
        run(self.binary, *status)
        for workload in self.args.workloads:
            flags = ["--duration", 1, "--scale", 0.001, "--threads", 2]
            run(*self.bench(workload, *flags))

    def history(self, part: int) -> Path:
        return Path(self.args.data, f"{self.args.name}-{part}.history")

    def play(self) -> None:
        self.meet()
        args = self.args
        flags = ["--start-at", args.at, "--duration", args.seconds, "--scale", args.scale]
        flags += ["--part", f"{self.part}/{len(self.generators)}"]
        flags += ["--threads", args.threads, "--history", self.history(self.part)]
        with ThreadPoolExecutor() as beside:
            ticks = beside.submit(meter.tick, 1, lambda: time.time() >= self.span()[1])
            reads = beside.submit(self.read_epochs) if args.freeze is not None else None
            bench = self.bench(args.workload, *flags)
            done = subprocess.run(bench, stdout=subprocess.PIPE, text=True, check=False)
            self.save("part", done.stdout)
            meter.write(self.result("generator"), {"ticks": ticks.result()})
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
        """The first generator is sent all the histories of a run, and judges them as one.

        A sender waits until the inbox has closed, or its next history could join this run's.
        """
        if self.part:
            with self.history(self.part).open("rb") as file, call(self.generators[0]) as first:
                first.sendfile(file)
                first.shutdown(socket.SHUT_WR)
                first.recv(1)
            return self.history(self.part).unlink()
        histories = [self.history(part) for part in range(len(self.generators))]
        with (
            ExitStack() as senders,
            socket.create_server(("", REPORT_PORT), backlog=len(histories)) as inbox,
        ):
            inbox.settimeout(120)
            for path in histories[1:]:
                sender = senders.enter_context(inbox.accept()[0])
                with path.open("wb") as file:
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
        kinds = ("part", "server", "frozen", "epochs", "verdict")
        files = {kind: sorted(args.results.rglob(f"{name}/*.{kind}")) for kind in kinds}
        print(f"\n{name}")
        report_waits(args.binary.resolve(), [it for it in files["part"] if it.stat().st_size])
        if servers := [meter.read(it)["whole"] for it in files["server"]]:
            each = [cores_of(it) for it in servers]
            cores = sorted(added(each).items(), key=lambda it: -it[1])
            nodes, most = sum(len(it["nodes"]) for it in servers), max(it["all"] for it in each)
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


def cores_of(whole: meter.Record) -> dict[str, float]:
    """By the name of the thread. The sum is under `all`, with the threads that have ended."""
    used = added(list(whole["nodes"].values())) | {"ran.all": whole["programs"]["quorate"]}
    ran = {name[4:]: us for name, us in used.items() if name.startswith("ran.")}
    return {name: us / 1e6 / whole["s"] for name, us in ran.items()}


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
    here.add_argument("--seed", type=int, help="replaces the workload's, to seat and to play")
    here.add_argument("--patience", type=int, default=120, help="of the bench, in seconds")
    timed = argparse.ArgumentParser(add_help=False, parents=[here])
    timed.add_argument("name", help="of the folder for its results")
    timed.add_argument("--at", type=int, help="[default: once all machines are waiting]")
    lead = "seconds from when all are waiting until the start"
    step = steps.add_parser("probe", parents=[timed])
    step.add_argument("--lead", type=int, default=2, help=lead)
    step.add_argument("--seconds", type=int, default=10)
    steps.add_parser("start", parents=[timed]).add_argument(
        "--lead", type=int, default=2, help=lead
    )
    steps.add_parser("wipe", parents=[here]).set_defaults(at=None, lead=0)
    steps.add_parser("seat", parents=[here]).add_argument("--workloads", nargs="+", default=[])
    step = steps.add_parser("play", parents=[timed])
    step.add_argument("--lead", type=int, default=15, help=lead)
    step.add_argument("--workload", default="peak")
    step.add_argument("--seconds", type=int, default=40)
    step.add_argument("--scale", type=float, default=1)
    step.add_argument("--threads", type=int, default=2, help="lanes of each generator")
    step.add_argument("--watch", action="store_true", help="scrape the replicas in each second")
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
    if args.step == "play" and args.at is not None and args.at < time.time():
        sys.exit("--at has passed")
    generators = (args.kit / "generators").read_text().split()
    getattr(Generator(args) if args.host in generators else Server(args), args.step)()


if __name__ == "__main__":
    main()
