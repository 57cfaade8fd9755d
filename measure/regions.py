"""Quorate over three regions A, B and C, beside the physical floor and beside etcd.

The floor of a request is one round trip from its client to the nearest running majority of its
shard. The run exits with 1 if it misses a goal of docs/regions.md. It needs `cryptography`,
iproute2, /dev/net/tun, and either root or `unshare -r`. It makes its own network namespaces.
"""

import argparse
import asyncio
import base64
import itertools
import os
import random
import shutil
import statistics
import sys
import tempfile
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from time import monotonic

from signed_requests import Json, approval, founding, opening, proposing, shard_of
from spread_fleet import Etcd, Fleet
from wan import REGIONS, Links, Wan

PHASES = ["calm", "everywhere", "down", "lose-a", "lose-b", "lose-c", "peak"]
KINDS = ["read", "open", "vote", "outcome", "rotation", "feed", "payment", "etcd put", "etcd read"]
# For a kind of request and its region, the median may take so many floors and so many ms.
GOALS = {("read", 0): (1.25, 10), ("read", 1): (1.25, 10)}
GOALS |= {(kind, 0): (2.25, 10) for kind in ("open", "vote", "outcome")}
GOALS |= {("payment", 0): (3.5, 20), ("rotation", 0): (6, 120)}
LONGEST_HOLD_MS, LEAST_SAMPLES, PERIOD_S, WARM_S = 2000, 10, 3, 8
PAYER = """
import json, sys, time
with open("paid", "a", buffering=1) as paid:
    for line in sys.stdin:
        id = json.loads(line)["id"]
        print(id, time.monotonic(), file=paid)
        print(id, flush=True)
"""


@dataclass
class Start:
    region: int
    at: float
    floor_ms: float


@dataclass
class Span:
    title: str
    began: float
    ended: float
    has_goals: bool
    remark: str


class Refused(Exception):
    pass


class Load:
    """Some ten decisions a second, with their reads, rotations, readers and an executor."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet = fleet
        self.clients = [0]
        self.samples: list[tuple[str, Start, float]] = []
        self.deciding_votes: dict[str, Start] = {}
        self.refusals = Counter[str]()

    def note(self, kind: str, start: Start, ended: float) -> None:
        self.samples.append((kind, start, (ended - start.at) * 1000))

    def start(self, region: int, epoch: Json) -> Start:
        return Start(region, monotonic(), self.fleet.floor_of(region, epoch["committee"]))

    async def timed(
        self, kind: str, region: int, epoch: Json, path: str, body: Json | None = None
    ) -> Json:
        start = self.start(region, epoch)
        reply = await self.fleet.ask(region, f"/v1/{path}", body)
        if "code" in reply:
            self.refusals[reply["code"]] += 1
            raise Refused
        self.note(kind, start, monotonic())
        return reply

    async def found(self, prefix: str, shard: int) -> Json:
        names = (f"{prefix}{number}" for number in itertools.count())
        name = next(it for it in names if shard_of(it, len(self.fleet.replicas)) == shard)
        # Release 0.9.0 has no such route, and wants no stamp.
        stamp = await self.fleet.ask(0, f"/v1/committees/{name}/founding")
        epoch, request = founding(self.fleet.network, name, stamp.get("generation_id"))
        reply = await self.fleet.ask(0, "/v1/committees", request)
        assert reply.get("epoch") == 1, reply
        return epoch

    async def every(self, period_s: float, job: Callable[[int], Awaitable[None]]) -> None:
        due = monotonic() + random.random() * period_s
        while True:
            await asyncio.sleep(due - monotonic())
            if self.clients:
                with suppress(Refused):
                    await job(random.choice(self.clients))
            due = max(due + period_s, monotonic())

    async def decide(self, epoch: Json, region: int) -> None:
        view = await self.timed("read", region, epoch, f"committees/{epoch['committee']}")
        id, request = opening(epoch, view)
        await self.timed("open", region, epoch, "decisions", request)
        *votes, last = (approval(epoch, "decision", id, seat) for seat in range(3))
        for vote in votes:
            await self.timed("vote", region, epoch, "votes", vote)
        # The feed's readers and the executor are in A.
        if not self.fleet.wan.lost[0]:
            self.deciding_votes[id] = self.start(region, epoch)
        reply = await self.timed("outcome", region, epoch, "votes", last)
        assert reply["outcome"] == "approved", reply

    async def rotate(self, epoch: Json, region: int) -> None:
        view = await self.timed("other", region, epoch, f"committees/{epoch['committee']}")
        id, request = proposing(epoch, view)
        await self.timed("other", region, epoch, "proposals", request)
        for seat, kind in enumerate(["other", "other", "rotation"]):
            vote = approval(epoch, "proposal", id, seat)
            reply = await self.timed(kind, region, epoch, "votes", vote)
        assert reply["outcome"] == "executed", reply
        epoch.update(request["body"]["next"])

    async def follow(self, shard: int) -> None:
        feed = f"/v1/outcomes/{shard}"
        bookmark = (await self.fleet.ask(0, f"{feed}?from_now=true"))["bookmark"]
        while True:
            page = await self.fleet.ask(0, f"{feed}?proofs=true&wait_ms=5000&after={bookmark}")
            bookmark = page.get("bookmark", bookmark)
            for ending in page.get("endings", []):
                if start := self.deciding_votes.get(ending["id"]):
                    self.note("feed", start, monotonic())

    async def use_etcd(self, etcd: Etcd, region: int) -> None:
        key = {"key": base64.b64encode(b"k%d" % random.randrange(100)).decode()}
        calls = [("put", "put", key | {"value": "eHh4" * 33}), ("read", "range", key)]
        for kind, verb, body in calls:
            start = Start(region, monotonic(), etcd.floor_ms(region, range(5)))
            if "header" in await etcd.ask(region, f"/v3/kv/{verb}", body, patience_s=2):
                self.note(f"etcd {kind}", start, monotonic())

    async def jobs(self, etcd: Etcd | None) -> list[Coroutine[None, None, None]]:
        shards = range(len(self.fleet.replicas))
        payers = await asyncio.gather(*(self.found(f"pay-{x}", it) for x in "ab" for it in shards))
        rotors = await asyncio.gather(*(self.found("turn", it) for it in shards))
        flags = ["--prefix", "pay-", "--trust-prefix", "--long-lived", "--state", "pay.db"]
        self.fleet.run("executor", *flags, "--", sys.executable, "-c", PAYER)
        await asyncio.sleep(2)
        jobs = [self.every(PERIOD_S, partial(self.decide, it)) for it in payers]
        jobs += [self.every(2.5 * PERIOD_S, partial(self.rotate, it)) for it in rotors]
        if etcd:
            jobs += [self.every(1, partial(self.use_etcd, etcd)) for _ in range(10)]
        return jobs + [self.follow(it) for it in shards]


class Trial:
    def __init__(self, args: argparse.Namespace, fleet: Fleet, etcd: Etcd | None) -> None:
        self.args, self.fleet, self.etcd, self.load = args, fleet, etcd, Load(fleet)
        self.groups: list[Fleet | Etcd] = [fleet, etcd] if etcd else [fleet]
        self.spans: list[Span] = []
        self.holds: list[Span] = []
        self.misses: list[str] = []

    async def span(
        self, title: str, work: Awaitable[None], has_goals: bool = False, is_calm: bool = True
    ) -> Span:
        """In a calm span, there may be no more elections than shards that change their leader."""
        fleet = self.fleet
        before = (await fleet.look())[0] if is_calm else {}
        began, elections = monotonic(), fleet.elections()
        fleet.retries.clear()
        await work
        ended, elections = monotonic(), fleet.elections() - elections
        leaders, slow = await fleet.look()
        moves = sum(leaders.get(shard) != node for shard, node in before.items())
        if is_calm and elections > (moves if "returns" in title else 0):
            self.misses.append(f"{elections} elections for {moves} moves ({title})")
        led = Counter(fleet.regions[node] for node in leaders.values())
        remark = f"{elections} elections; leaders in A/B/C {led[0]}/{led[1]}/{led[2]}"
        remark += f"; slow nodes {slow}; retries {dict(fleet.retries)}"
        self.spans.append(Span(title, began, ended, has_goals, remark))
        return self.spans[-1]

    async def wait(self, seconds: float | None = None) -> None:
        await asyncio.sleep(seconds or self.args.seconds)

    async def lose_a_replica(self) -> None:
        victims = [(group, group.regions.index(1)) for group in self.groups]
        for group, victim in victims:
            group.kill(victim)
        await self.span("a node in B is killed", self.wait(4), is_calm=False)
        await self.span("that node is down", self.wait(), has_goals=True)
        for group, victim in victims:
            group.start(victim)
        await self.fleet.become_ready()
        await self.wait(WARM_S)

    async def lose_a_region(self, gone: int) -> None:
        name, lost = REGIONS[gone], self.fleet.wan.lost
        self.load.clients = [int(gone == 0)]
        await self.wait(PERIOD_S)
        lost[gone] = 1
        cut = await self.span(f"{name} is cut off", self.wait(6), is_calm=False)
        cut.began -= 1
        self.holds += [cut, await self.span(f"{name} is lost", self.wait())]

        async def heal() -> None:
            lost[gone] = 0
            await self.fleet.become_ready()
            await self.wait()

        self.holds.append(await self.span(f"{name} returns", heal()))
        self.load.clients = [0]
        if self.etcd:
            await self.etcd.lead_from_a()

    async def play_peak(self) -> None:
        workload = str(Path(__file__).resolve().parent.parent / "workloads/peak.toml")
        flags = ["--scale", str(self.args.scale), "--duration", str(int(self.args.seconds))]
        if await asyncio.to_thread(self.fleet.run("bench", workload, *flags).wait):
            self.misses.append("the bench failed")
        print((self.fleet.root / "bench.log").read_text())

    async def play(self, phase: str) -> None:
        if phase == "calm":
            await self.span("calm, clients in A", self.wait(), has_goals=True)
        elif phase == "everywhere":
            self.load.clients = [0, 1, 2]
            await self.span("calm, clients everywhere", self.wait(), has_goals=True)
            self.load.clients = [0]
        elif phase == "down":
            await self.lose_a_replica()
        elif phase == "peak":
            await self.span("beside the peak's mix", self.play_peak())
        else:
            await self.lose_a_region(REGIONS.index(phase[-1].upper()))

    async def run(self) -> None:
        for group in self.groups:
            for server in range(len(group.hosts)):
                group.start(server)
        await self.fleet.become_ready()
        if self.etcd:
            await self.etcd.lead_from_a()
        jobs = await self.load.jobs(self.etcd)
        async with asyncio.TaskGroup() as background:
            tasks = [background.create_task(job) for job in jobs]
            await self.wait(WARM_S)
            for phase in self.args.phases:
                await self.play(phase)
            self.load.clients = []
            await self.wait(5)
            for task in tasks:
                task.cancel()

    def judge(self, span: Span, kind: str, region: int) -> None:
        own = [
            (ms, start.floor_ms)
            for name, start, ms in self.load.samples
            if (name, start.region) == (kind, region) and span.began <= start.at < span.ended
        ]
        goal = GOALS.get((kind, region)) if span.has_goals else None
        if goal and region == 0 and len(own) < LEAST_SAMPLES and "everywhere" not in span.title:
            self.misses.append(f"only {len(own)} of {kind} ({span.title})")
        if not own:
            return
        waits = sorted(ms for ms, _ in own)
        median, floor = statistics.median(waits), statistics.median(it for _, it in own)
        figures = len(own), median, waits[len(waits) * 99 // 100], waits[-1], floor
        line = f"  {kind:10}{REGIONS[region]:>5}" + "".join(f"{it:7.0f}" for it in figures)
        if goal:
            allowed = goal[0] * floor + goal[1]
            line += f"{allowed:7.0f}"
            if median > allowed:
                self.misses.append(f"{kind} from {REGIONS[region]} {median:.0f} ms ({span.title})")
        if span in self.holds and kind in KINDS[:5] and waits[-1] > LONGEST_HOLD_MS:
            self.misses.append(f"{kind} held for {waits[-1]:.0f} ms ({span.title})")
        print(line)

    def report(self) -> None:
        fleet, load = self.fleet, self.load
        paid = dict(line.split() for line in (fleet.root / "paid").read_text().splitlines())
        for id, start in load.deciding_votes.items():
            if id in paid:
                load.note("payment", start, float(paid[id]))
        if unpaid := load.deciding_votes.keys() - paid.keys():
            self.misses.append(f"{len(unpaid)} approvals were not paid")
        if load.refusals:
            self.misses.append(f"refusals {dict(load.refusals)}")
        regions = ([fleet.regions[node] for node in shard] for shard in fleet.replicas)
        shapes = Counter("+".join(str(it.count(at)) for at in range(3)) for it in regions)
        print(f"Shards by their replicas in A+B+C: {dict(shapes)}. Waits are in ms.")
        for span in self.spans:
            print(f"\n{span.title}: {span.remark}")
            print(" " * 13 + "from      n    p50    p99    max  floor   goal")
            for kind, region in itertools.product(KINDS, range(len(REGIONS))):
                self.judge(span, kind, region)
        print("\nMISSED: " + "; ".join(self.misses) if self.misses else "\nEvery goal is met.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("binary", type=os.path.abspath)
    add("--etcd", type=os.path.abspath, help="etcd's binary, to run it on the same links")
    add("--trips", nargs=3, type=float, default=[12, 65, 75], help="ms of A-B, A-C and B-C")
    add("--nodes", nargs=3, type=int, default=[2, 2, 1], help="in A, B and C")
    add("--leading-zones", default="a,b", help="empty for none (default: a,b)")
    add("--phases", nargs="+", choices=PHASES, default=PHASES[:3])
    add("--seconds", type=float, default=15, help="of each phase")
    add("--jitter", type=float, default=0, help="the most ms that are added to a round trip")
    add("--loss", type=float, default=0, help="the percentage of packets that are lost")
    add("--mtu", type=int, default=1500, help="raise it if the carrier cannot keep up")
    add("--scale", type=float, default=0.1, help="of the peak's 50,000 decisions a second")
    add("--keep-logs", type=Path, metavar="DIR")
    args = parser.parse_args()
    wan = Wan(Links(tuple(args.trips), args.jitter, args.loss / 100, args.mtu))
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="regions-")))
        if args.keep_logs:
            args.keep_logs.mkdir(parents=True, exist_ok=True)
            stack.callback(lambda: [shutil.copy(it, args.keep_logs) for it in root.glob("*.log")])
        fleet = Fleet(wan, root, args.binary, args.nodes, args.leading_zones)
        stack.enter_context(closing(fleet))
        etcd = stack.enter_context(closing(Etcd(wan, root, args.etcd))) if args.etcd else None
        trial = Trial(args, fleet, etcd)
        asyncio.run(trial.run())
        trial.report()
    sys.exit(bool(trial.misses))


if __name__ == "__main__":
    main()
