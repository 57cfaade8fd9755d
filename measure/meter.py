"""Records what one machine of a fleet does with its time. `fleet.py` runs it, and `phases.py`
reads the records.

A record has three parts. `ticks` has what the machine did in each second, and its replicas too if
the run is watched. `whole` has what every node and every other program did in the whole span, and
`probes` has the round trips and syncs of a bystander. Times are in microseconds.
"""

import json
import lzma
import multiprocessing
import os
import re
import socket
import ssl
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

ECHO_PORT = 7998
PROBE_GAP_S = 0.1
SCRAPE_BEFORE_S = 4
SCRAPE_AFTER_S = 3
TICK_US = 1_000_000 // os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
DISK_FIELDS = {"writes": 7, "sectors": 9, "write_ms": 10, "busy_ms": 12, "flushes": 18}
COUNTERS = (
    "api_requests_total",
    "api_shed_total",
    "elections_won",
    "peer_connections_total",
    "peer_dropped_frames_total",
    "peer_failures_total",
    "peer_sent_bytes_total",
    "peer_writes_total",
)
BY_KIND = {
    "peer_dials_total": "dials",
    "peer_message_bytes_total": "bytes",
    "peer_messages_total": "messages",
}
GAUGES = (
    "batch_period_seconds",
    "forwarded_requests",
    "held_at_gate",
    "metered_governance",
    "paced_opens_per_second",
    "ready",
    "replicas",
    "replicas_leaderless",
    "replicas_leading",
    "replicas_unsure",
    "slow",
    "starved",
    "timeout_stretch",
    "witness_sure",
)
SAMPLE = re.compile(r"^quorate_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)

Figures = Counter[str]
Record = dict[str, Any]


def of_machine() -> Figures:
    proc = Path("/proc")
    ticks = (proc / "stat").read_text().split()[1:]
    it = Counter({state: int(n) * TICK_US for state, n in zip(CPU_STATES, ticks, strict=False)})
    for fields in map(str.split, (proc / "diskstats").read_text().splitlines()):
        it.update({f"{fields[2]}.{name}": int(fields[at]) for name, at in DISK_FIELDS.items()})
    for resource in ("cpu", "io", "memory"):
        with suppress(OSError):
            some = (proc / "pressure" / resource).read_text().splitlines()[0]
            it[f"pressure.{resource}"] = int(some.rpartition("=")[2])
    names, values = re.findall(r"^Tcp: (.*)", (proc / "net/snmp").read_text(), re.MULTILINE)
    tcp = dict(zip(names.split(), map(int, values.split()), strict=True))
    it.update(segments=tcp["OutSegs"], resent=tcp["RetransSegs"])
    return it


def cpu_of(stat: Path) -> tuple[str, int, int]:
    """A task's name, its time in the program, and its time in the kernel."""
    name, _, fields = stat.read_text().partition("(")[2].rpartition(")")
    user, kernel = (int(it) * TICK_US for it in fields.split()[11:13])
    return name, user, kernel


def of_programs() -> Figures:
    """CPU time by name. The kernel's threads of one kind count together."""
    it: Figures = Counter()
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            name, user, kernel = cpu_of(stat)
            it[name.partition("/")[0]] += user + kernel
    return it


@dataclass
class Node:
    pid: int
    link: HTTPSConnection
    token: str

    def threads(self) -> Figures:
        """Each kind of thread's wakes, and its time running, in the kernel and waiting to run."""
        it: Figures = Counter()
        with suppress(OSError):
            for task in Path(f"/proc/{self.pid}/task").iterdir():
                with suppress(OSError):
                    name, _, kernel = cpu_of(task / "stat")
                    name = "loop" if task.name == str(self.pid) else name
                    ran, waited, wakes = map(int, (task / "schedstat").read_text().split())
                    it[f"ran.{name}"] += ran // 1000
                    it[f"runnable.{name}"] += waited // 1000
                    it[f"kernel.{name}"] += kernel
                    it["wakes"] += wakes
        return it

    def look(self) -> tuple[Figures, dict[str, float]] | None:
        """Its counters and its gauges, unless it gives no answer."""
        try:
            self.link.request("GET", "/metrics", headers={"Authorization": f"Bearer {self.token}"})
            page = self.link.getresponse().read().decode()
        except (OSError, HTTPException):
            self.link.close()
            return None
        return read_metrics(page)


def read_metrics(page: str) -> tuple[Figures, dict[str, float]]:
    """A stage has its sum, and a count for each bucket under that bucket's upper bound in ms.

    >>> read_metrics('''quorate_replicas 1
    ... quorate_wait_seconds_sum{stage="step"} 0.004
    ... quorate_wait_seconds_bucket{le="0.001",stage="step"} 2
    ... quorate_wait_seconds_bucket{le="+Inf",stage="step"} 3''')
    (Counter({'sum.step': 4000, 'step<1': 2, 'step<inf': 1}), {'replicas': 1.0})
    """
    counters: Figures = Counter()
    gauges, below = {}, 0
    for name, labelled, text in SAMPLE.findall(page):
        labels, value = dict(re.findall(r'(\w+)="([^"]*)"', labelled)), float(text)
        if name.endswith("wait_seconds_sum"):
            counters[f"sum.{labels['stage']}"] += round(value * 1e6)
            below = 0
        elif name.endswith("wait_seconds_bucket"):
            counters[f"{labels['stage']}<{float(labels['le']) * 1000:g}"] += int(value) - below
            below = int(value)
        elif name in BY_KIND:
            counters[f"{BY_KIND[name]}.{labels['kind']}"] += int(value)
        elif name in COUNTERS:
            counters[name] += int(value)
        elif name in GAUGES and value:
            gauges[name] = value
    return counters, gauges


class Meter:
    def __init__(self, kit: Path, statuses: Iterable[dict[str, Any]]) -> None:
        """`statuses` are the nodes of `quorate cluster status --json`."""
        trust = ssl.create_default_context(cafile=kit / "ca.pem")
        token = (kit / "client.token").read_text().strip()
        self.nodes: dict[int, Node] = {}
        for it in statuses:
            link = HTTPSConnection(it["http"].removeprefix("https://"), context=trust, timeout=2)
            self.nodes[it["id"]] = Node(it["pid"], link, token)
        self.counters: dict[int, Figures] = {id: Counter() for id in self.nodes}
        self.gauges: dict[int, dict[str, float]] = {id: {} for id in self.nodes}

    def look(self, ids: list[int], at_once: int = 1) -> Record:
        """What those nodes have done since the last look at each."""
        seen: Record = {}
        with ThreadPoolExecutor(at_once) as pool:
            for id, it in zip(ids, pool.map(lambda id: self.nodes[id].look(), ids), strict=True):
                if it:
                    seen[str(id)] = dict(it[0] - self.counters[id]) | it[1]
                    self.counters[id], self.gauges[id] = it
        return seen

    def having(self, gauge: str) -> list[int]:
        return [id for id, it in self.gauges.items() if gauge in it]

    def load(self, since: float, until: float, is_watched: bool) -> Record:
        """A scrape disturbs a node, so the scrapes come before and after the measured span.

        The threads are read for just that span. The other counters cover `counted_s` of load.
        A watched run also scrapes the replicas in each second.
        """
        time.sleep(max(0, since - SCRAPE_BEFORE_S - time.time()))
        counted_s = until - time.time()
        self.look(list(self.nodes))
        counters, watched = dict(self.counters), self.having("replicas") if is_watched else []
        time.sleep(max(0, since - time.time()))
        self.look(watched)
        began, programs = time.time(), of_programs()
        threads = {id: it.threads() for id, it in self.nodes.items()}
        ticks = tick(1, lambda: time.time() >= until, lambda: self.look(watched))
        programs, span_s = of_programs() - programs, time.time() - began
        threads = {id: it.threads() - threads[id] for id, it in self.nodes.items()}
        time.sleep(SCRAPE_AFTER_S)
        self.look(list(self.nodes))
        nodes = {
            id: dict(it - counters[id]) | dict(threads[id]) | self.gauges[id]
            for id, it in self.counters.items()
        }
        whole = {"s": span_s, "counted_s": counted_s, "nodes": nodes, "programs": programs}
        return {"ticks": ticks, "whole": whole}

    def boot(self, began: float, machine: Figures, programs: Figures, limit_s: float) -> Record:
        """Until every node has been ready. `began` and the counters are from before their start."""
        firsts: dict[int, dict[str, float]] = {id: {} for id in self.nodes}

        def unready() -> list[int]:
            return [id for id, it in firsts.items() if "ready" not in it]

        def look() -> Record:
            for id in map(int, self.look(unready(), at_once=8)):
                for event in ("answered", *self.gauges[id]):
                    firsts[id].setdefault(event, round(time.time() - began, 2))
            return {}

        ticks = tick(0.25, lambda: not unready() or time.time() > began + limit_s, look, machine)
        whole = {"s": time.time() - began, "programs": of_programs() - programs}
        whole["counted_s"] = whole["s"]
        nodes = {
            id: dict(it + self.nodes[id].threads()) | self.gauges[id]
            for id, it in self.counters.items()
        }
        return {"ticks": ticks, "whole": whole | {"nodes": nodes}, "began": began, "firsts": firsts}


def tick(
    period_s: float,
    is_over: Callable[[], bool],
    look: Callable[[], Record] = dict,
    before: Figures | None = None,
) -> list[Record]:
    ticks, before = [], before or of_machine()
    while not is_over():
        time.sleep(period_s - time.time() % period_s)
        at, now = round(time.time(), 2), of_machine()
        ticks.append({"at": at, "machine": now - before, "nodes": look()})
        before = now
    return ticks


def echo(host: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as it:
        it.bind((host, ECHO_PORT))
        while True:
            it.sendto(*it.recvfrom(64))


def timed(action: Callable[[], object], since: float, until: float) -> list[int]:
    time.sleep(max(0, since - time.time()))
    took = []
    while time.time() < until:
        began = time.perf_counter()
        with suppress(OSError):
            action()
            took.append(round((time.perf_counter() - began) * 1e6))
        time.sleep(PROBE_GAP_S)
    return took


def round_trips(peer: str, since: float, until: float) -> list[int]:
    address = (socket.gethostbyname(peer), ECHO_PORT)

    def ping() -> None:
        # A socket of its own, so that a late echo is not taken for the next one's.
        with socket.socket(type=socket.SOCK_DGRAM) as it:
            it.settimeout(1)
            it.sendto(b"?", address)
            it.recv(64)

    return timed(ping, since, until)


def syncs(folder: Path, since: float, until: float) -> list[int]:
    """Of one block that exists already, which is the least that a durable write can cost."""
    with (folder / "probe").open("wb", buffering=0) as file:

        def write() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        write()
        return timed(write, since, until)


@contextmanager
def probing(host: str, peer: str, folder: Path, since: float, until: float) -> Iterator[Record]:
    """Fills what it yields at the end. Each probe is a process, so that none waits for Python."""
    found: Record = {}
    echoer = multiprocessing.Process(target=echo, args=(host,), daemon=True)
    echoer.start()
    with ProcessPoolExecutor(2) as pool:
        trips = pool.submit(round_trips, peer, since, until - 0.5)
        writes = pool.submit(syncs, folder, since, until - 0.5)
        yield found
        found |= {"round trip": trips.result(), "sync": writes.result()}
    echoer.kill()
    echoer.join()


def write(path: Path, record: Record) -> None:
    model = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    record |= {"processor": model[0] if model else "", "cores": os.cpu_count()}
    path.write_bytes(lzma.compress(json.dumps(record).encode()))


def read(path: Path) -> Record:
    record: Record = json.loads(lzma.decompress(path.read_bytes()))
    return record | {"host": path.stem}
