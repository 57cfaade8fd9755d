"""The executor's speed beside others' troubles, and at the peak. It needs the Python client.

`troubles` times one committee's payments alone, and beside 20,000 holds and 500 hung committees, in
turn. `peak` runs an executor beside the bench, and then has a new one work off all that it left.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path

from local_cluster import LocalCluster

HOLDS, HUNG = 20_000, 500
PEAK = Path(__file__).parents[1] / "workloads/peak.toml"

# Each program adds a byte to `paid` for a payment, or to `hung` for one that it will never finish.
PER_PAYMENT = """read -r line; case $line in *'"hang"'*) echo >> hung; exec sleep 9999;; esac
echo >> paid"""
LONG_LIVED = """
import os, re
paid, hung, rest = open("paid", "ab", 0), open("hung", "ab", 0), b""
find = re.compile(rb'"id":"(\\w+)"').search
while chunk := os.read(0, 1 << 20):
    *lines, rest = (rest + chunk).split(b"\\n")
    ids = [find(line)[1] + b"\\n" for line in lines if b'"hang"' not in line]
    hung.write(b"." * (len(lines) - len(ids)))
    paid.write(b"." * len(ids))
    os.write(1, b"".join(ids))
"""
# Each with enough payments for a few seconds.
MODES = {
    "per payment": (["--", "sh", "-c", PER_PAYMENT], 500),
    "long-lived": (["--long-lived", "--", sys.executable, "-c", LONG_LIVED], 3000),
    "batches": (["--long-lived", "--batches", "--", sys.executable, "-c", LONG_LIVED], 30_000),
}


class Executor:
    def __init__(self, cluster: LocalCluster, prefix: str, mode: str) -> None:
        self.folder = Path(tempfile.mkdtemp(dir=cluster.directory))
        command = [cluster.binary, "executor", "--state", "state", "--cluster", cluster.file]
        command += ["--prefix", prefix, "--trust-prefix"]
        env = os.environ | {"QUORATE_HOME": str(cluster.directory)}
        # A new state pays a backlog only if it is asked to. This program pays nothing.
        asking = [*command, "--once", "--from-start", "--", "false"]
        subprocess.run(asking, cwd=self.folder, env=env, capture_output=True, check=False)
        command += MODES[mode][0]
        with open(self.folder / "notes", "w") as notes:
            self.process = subprocess.Popen(command, cwd=self.folder, env=env, stderr=notes)

    def __enter__(self) -> "Executor":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def count(self, name: str) -> int:
        return (self.folder / name).stat().st_size if (self.folder / name).exists() else 0

    def notes(self) -> str:
        return (self.folder / "notes").read_text()

    def until(self, holds: Callable[[], bool]) -> float:
        while not holds():
            assert self.process.poll() is None, self.notes()[-2000:]
            time.sleep(0.005)
        return time.monotonic()

    def until_idle(self) -> float:
        """When the last payment was made, of those that no two seconds part."""
        last, count = self.until(lambda: "caught up" in self.notes()), self.count("paid")
        while time.monotonic() < last + 2:
            time.sleep(0.01)
            if count != (count := self.count("paid")):
                last = time.monotonic()
        return last

    def cpu_seconds(self, only_its_loop: bool = False) -> float:
        pid = self.process.pid
        stat = f"/proc/{pid}/task/{pid}/stat" if only_its_loop else f"/proc/{pid}/stat"
        fields = Path(stat).read_text().rpartition(")")[2].split()
        return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


@contextmanager
def running_cluster(binary: str, nodes: int) -> Iterator[LocalCluster]:
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory:
        cluster = LocalCluster(binary, Path(directory))
        try:
            cluster.up(nodes, None)
            (cluster.directory / "pins").mkdir(0o700, exist_ok=True)
            yield cluster
        finally:
            cluster.down()


def troubles(binary: str, mode: str, rounds: int) -> None:
    from quorate import Client, Committee, Config, Decision, Member, PrivateKey

    owner, thief, payments = PrivateKey.generate(), PrivateKey.generate(), MODES[mode][1]
    members = [Member.voter("owner", owner.public_key), Member.voter("thief", thief.public_key)]

    def approve(committee: Committee, key: PrivateKey, payload: bytes, count: int) -> None:
        live, life = committee._read_live(), timedelta(minutes=5)
        for first in range(0, count, 500):
            size = min(500, count - first)
            opens = [committee._sign_open(payload, None, key, live, life) for _ in range(size)]
            decisions = (Decision(committee, each.body, committee.epoch.hash) for each in opens)
            replies = client.batch(opens)
            replies += client.batch(each.sign_vote("approve", key) for each in decisions)
            assert not [each for each in replies if isinstance(each, Exception)][:1]

    def found(name: str, keys: list[PrivateKey]) -> Committee:
        return client.found(name, Config.of(members[: len(keys)], threshold=1), keys)

    with running_cluster(binary, 1) as cluster, Client(cluster.file, timeout=120) as client:
        # Both executors follow `a-sound`, and only the second the others.
        sound, robbed = found("a-sound", [owner]), found("a-robbed", [owner, thief])
        approve(robbed, thief, b"stolen", HOLDS)
        removal = robbed.epoch.successor(robbed.epoch.config.changed(revoke=[thief.public_key]))
        rotation = robbed.propose(removal, owner)
        rotation.approve(owner)
        rotation.approve(thief)
        for number in range(HUNG):
            approve(found(f"a-hung{number}", [owner]), owner, b"hang", 3)
        executors = [Executor(cluster, prefix, mode) for prefix in ("a-sound", "a-")]
        with executors[0] as alone, executors[1] as beside:
            beside.until(lambda: beside.notes().count("HELD") >= HOLDS)
            beside.until(lambda: beside.count("hung") >= HUNG)
            times: list[list[float]] = [[], []]
            for turn in range(rounds):
                # Each is paused while the payments are approved, and while the other works.
                for executor in executors:
                    executor.process.send_signal(signal.SIGSTOP)
                approve(sound, owner, b"pay", payments)
                for which in (turn % 2, 1 - turn % 2):
                    executor, began = executors[which], time.monotonic()
                    executor.process.send_signal(signal.SIGCONT)
                    due = (turn + 1) * payments
                    ended = executor.until(lambda it=executor, n=due: it.count("paid") >= n)
                    times[which].append(ended - began)
            assert alone.count("paid") == beside.count("paid") == rounds * payments
    ratios = sorted(b / a for a, b in zip(*times, strict=True))
    first, second = map(statistics.median, times)
    print(
        f"{mode}: {payments} payments take {first:.2f} s alone and {second:.2f} s beside them;",
        f"ratio {statistics.median(ratios):.2f} ({ratios[0]:.2f} to {ratios[-1]:.2f})",
    )


def peak(binary: str, rounds: int, scale: float, duration: int, nodes: int) -> None:
    with running_cluster(binary, nodes) as cluster:
        bench = [binary, "bench", PEAK, "--cluster", cluster.file, "--json"]
        bench += ["--scale", str(scale), "--duration", str(duration)]
        with Executor(cluster, "c", "batches") as live:
            output = subprocess.check_output(bench, stderr=subprocess.DEVNULL)
            ended, paid = time.monotonic(), live.count("paid")
            lag, total = live.until_idle() - ended, live.count("paid")
        rate = json.loads(output)["decisions_per_s"]
        print(f"beside {rate:.0f} decisions a second: {total - paid} of {total} approvals", end=" ")
        print(f"were left as the bench ended, for {max(lag, 0):.1f} s")
        for _ in range(rounds):
            with Executor(cluster, "c", "batches") as new:
                began = time.monotonic()
                seconds = new.until(lambda it=new: it.count("paid") >= total) - began
                cpu, loop = (new.cpu_seconds(only) / total * 1e6 for only in (False, True))
                print(f"from a backlog: {total / seconds:.0f} a second;", end=" ")
                print(f"{cpu:.0f} µs of CPU each, of which {loop:.1f} on its one loop")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("--only", choices=[*MODES, "peak"])
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--scale", type=float, default=1, help="of the peak")
    parser.add_argument("--duration", type=int, default=40, help="of the peak, in seconds")
    parser.add_argument("--nodes", type=int, default=5, help="for the peak")
    args = parser.parse_args()
    for mode in MODES:
        if args.only in (None, mode):
            troubles(args.binary, mode, args.rounds)
    if args.only in (None, "peak"):
        peak(args.binary, args.rounds, args.scale, args.duration, args.nodes)


if __name__ == "__main__":
    main()
