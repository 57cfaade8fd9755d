"""Shows where the time of one step of `fleet.py` went, from the records of all its machines.

    python measure/phases.py RESULTS/*/calm

Each phase is shown by machine: when half of them, 90% and the last had finished, or what a stage
took on them on average. The nodes count a stage once for each batch, and in coarse buckets, within
which the median and the p99 are interpolated. Waits are in milliseconds.
"""

import argparse
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from statistics import StatisticsError, correlation

import meter
from meter import CPU_STATES, Figures, Record

BOUNDS_MS = (0.1, 0.25, 0.5, 1, 1.5, 2, 3, 5, 10, 20, 50, 100, 250, 500, 1000, 5000, math.inf)
STAGES: tuple[str, ...] = ("turn", "verify", "queued", "commit", "gate", "seal")
STAGES += ("disk-log", "disk-witness", "step", "lag")
BOOT_EVENTS = ("answered", "witness_sure", "ready")
LAST = 5


def total(each: Iterable[Record]) -> Figures:
    it: Figures = Counter()
    for one in each:
        it.update(one)
    return it


def rank(values: Iterable[float], share: float) -> float:
    """
    >>> [rank(range(1, 11), share) for share in (0.5, 0.9, 1)]
    [5, 9, 10]
    """
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def spread(values: Sequence[float]) -> str:
    return "half {:.1f}, 90% {:.1f}, last {:.1f}".format(*(rank(values, q) for q in (0.5, 0.9, 1)))


def buckets(it: Figures, stage: str) -> list[int]:
    return [it[f"{stage}<{bound:g}"] for bound in BOUNDS_MS]


def mean_ms(it: Figures, stage: str) -> float:
    return it[f"sum.{stage}"] / 1000 / (sum(buckets(it, stage)) or math.nan)


def quantile_ms(it: Figures, stage: str, share: float) -> float:
    """
    >>> quantile_ms(Counter({"commit<5": 1, "commit<10": 2, "commit<50": 1}), "commit", 0.5)
    7.5
    """
    counts = buckets(it, stage)
    left = share * sum(counts)
    for low, high, count in zip((0, *BOUNDS_MS), BOUNDS_MS, counts, strict=False):
        if count and left <= count:
            return low + (high - low) * left / count
        left -= count
    return math.nan


def machine_of(record: Record, until: float = math.inf) -> Figures:
    return total(it["machine"] for it in record["ticks"] if it["at"] <= until)


def nodes_of(record: Record) -> Figures:
    return total(record["whole"]["nodes"].values())


def percent(machine: Figures, *states: str) -> float:
    return 100 * sum(machine[it] for it in states) / (sum(machine[it] for it in CPU_STATES) or 1)


def busy(machine: Figures) -> float:
    return 100 - percent(machine, "idle", "iowait", "steal")


def show_machines(title: str, records: list[Record], until: float = math.inf) -> None:
    each = [machine_of(it, until) for it in records]
    it = total(each)
    print(f"{title}, {len(each)} of", dict(Counter(one["processor"] for one in records)))
    print("  % of cores:", ", ".join(f"{state} {percent(it, state):.1f}" for state in CPU_STATES))
    print("  % busy:", spread([busy(one) for one in each]))
    print("  % stolen:", spread([percent(one, "steal") for one in each]))
    seconds = sum(it[state] for state in CPU_STATES) / 1e6 / records[0]["cores"]
    rates = (f"{name} {n / seconds:.0f}" for name, n in it.items() if name not in CPU_STATES)
    print("  in a second of one machine:", ", ".join(rates))


def show_probes(servers: list[Record]) -> None:
    for probe in ("round trip", "sync"):
        each = [[us / 1000 for us in it["probes"][probe]] for it in servers]
        every = [ms for one in each for ms in one]
        print(
            f"A bystander's {probe}: median {rank(every, 0.5):.2f}, p90 {rank(every, 0.9):.2f},"
            f" p99 {rank(every, 0.99):.1f}; medians {spread([rank(it, 0.5) for it in each if it])}"
        )


def show_cores(servers: list[Record]) -> None:
    seconds = sum(it["whole"]["s"] for it in servers) / len(servers)
    counted = sum(it["whole"]["counted_s"] for it in servers) / len(servers)
    programs = total(it["whole"]["programs"] for it in servers).most_common(8)
    print("Cores by program:", ", ".join(f"{it} {us / 1e6 / seconds:.1f}" for it, us in programs))
    nodes = [node for it in servers for node in it["whole"]["nodes"].values()]
    roles: dict[str, list[Record]] = defaultdict(list)
    for node in nodes:
        role = "followers" if "replicas" in node else "witnesses"
        roles["leaders" if "replicas_leading" in node else role].append(node)
    for role, some in sorted(roles.items()):
        it = total(some)
        print(f"{len(some)} {role}: cores that ran (in the kernel) + waited for a core")
        for thread in [name[4:] for name, _ in it.most_common() if name.startswith("ran.")][:5]:
            cores = (
                it[f"{what}.{thread}"] / 1e6 / seconds for what in ("ran", "kernel", "runnable")
            )
            print("  {}: {:.1f} ({:.1f}) + {:.1f}".format(thread, *cores))
        print(f"  wakes of one in a second: {it['wakes'] / len(some) / seconds:.0f}")
        print("  in a second:", *(f"{name} {it[name] / counted:.0f}," for name in meter.COUNTERS))
        for what in meter.BY_KIND.values():
            kinds = [(name, n) for name, n in it.most_common() if name.startswith(f"{what}.")]
            print(f"  {what}:", *(f"{name.partition('.')[2]} {n:,}," for name, n in kinds))
        for lane in ("disk-log", "disk-witness"):
            jobs, threads = sum(buckets(it, lane)) / counted, it[f"sum.{lane}"] / 1e6 / counted
            print(f"  {lane}: {jobs:.0f} jobs a second, which held {threads:.1f} threads")
        beats = Counter(1000 * node.get("batch_period_seconds", 0) for node in some)
        print("  beats:", dict(beats))


def show_shares(servers: list[Record]) -> None:
    """The loops and the fronts enter the kernel for little but sockets and sleep."""
    machine, nodes = total(map(machine_of, servers)), total(map(nodes_of, servers))
    programs = total(it["whole"]["programs"] for it in servers)
    whole = sum(machine[it] for it in CPU_STATES) / 100
    threads = [name[4:] for name in nodes if name.startswith("ran.")]
    disks = sum(nodes[f"ran.{it}"] for it in threads if it.startswith("disk"))
    sockets = sum(nodes[f"kernel.{it}"] for it in threads if not it.startswith("disk"))
    shares = {
        "computing": (sum(nodes[f"ran.{it}"] for it in threads) - disks - sockets) / whole,
        "sending and waking": sockets / whole,
        "working for the disk": (disks + programs["kworker"] + programs["jbd2"]) / whole,
    }
    shares["other programs and interrupts"] = busy(machine) - sum(shares.values())
    shares["waiting for the disk"] = percent(machine, "iowait")
    shares["waiting for the host"] = percent(machine, "steal")
    shares["idle"] = percent(machine, "idle")
    print("% of the cores' time:", ", ".join(f"{what} {it:.1f}" for what, it in shares.items()))


def about(record: Record) -> str:
    """What may make a machine slow: its host, its work, its cores or its disk."""
    machine, nodes, seconds = machine_of(record), nodes_of(record), record["whole"]["s"]
    text = (
        f"{record['host']}: stolen {percent(machine, 'steal'):.0f}%, busy {busy(machine):.0f}%,"
        f" iowait {percent(machine, 'iowait'):.0f}%, leads {nodes['replicas_leading']:.0f}"
        f" of {nodes['replicas']:.0f}, {nodes['api_requests_total'] / seconds:.0f} requests/s"
    )
    for probe, took in record.get("probes", {}).items():
        text += f", {probe} {rank(took, 0.5) / 1000:.1f} and p90 {rank(took, 0.9) / 1000:.1f}"
    return text


def show_last(servers: list[Record], figures: list[float]) -> None:
    pairs = [(it, one) for it, one in zip(figures, servers, strict=True) if not math.isnan(it)]
    for figure, record in sorted(pairs, key=lambda it: -it[0])[:LAST]:
        print(f"    {figure:.1f} on {about(record)}")
    causes = {
        "stolen": [percent(machine_of(it), "steal") for _, it in pairs],
        "busy": [busy(machine_of(it)) for _, it in pairs],
    }
    with suppress(StatisticsError):
        own = [figure for figure, _ in pairs]
        print(
            "    correlation:", *(f"{by} {correlation(own, it):.2f}" for by, it in causes.items())
        )


def show_stages(servers: list[Record]) -> None:
    """Only the witnesses' writes are taken from all nodes, and the rest from replicas."""
    for stage in STAGES:
        each = [
            total(
                node
                for node in it["whole"]["nodes"].values()
                if "replicas" in node or stage == "disk-witness"
            )
            for it in servers
        ]
        it, means = total(each), [mean_ms(one, stage) for one in each]
        print(
            f"{stage}: {sum(buckets(it, stage))} times, median {quantile_ms(it, stage, 0.5):.1f},"
            f" mean {mean_ms(it, stage):.1f}, p99 {quantile_ms(it, stage, 0.99):.1f};"
            f" machines' means: {spread([ms for ms in means if not math.isnan(ms)])}"
        )
        if stage in ("commit", "disk-log"):
            show_last(servers, means)


def show_seconds(servers: list[Record]) -> None:
    seconds: dict[int, list[Record]] = defaultdict(list)
    for record in servers:
        for tick in record["ticks"]:
            seconds[int(tick["at"] - record["began"]) - 1].append(tick)
    stages = ("turn", "queued", "commit", "gate", "disk-log", "disk-witness")
    print("second, machines, % busy, % stolen, elections, and the replicas' p99 of", *stages)
    for second, ticks in sorted(seconds.items()):
        machine = total(it["machine"] for it in ticks)
        nodes = total(node for it in ticks for node in it["nodes"].values())
        figures = [second, len(ticks), busy(machine), percent(machine, "steal")]
        figures += [nodes["elections_won"], *(quantile_ms(nodes, it, 0.99) for it in stages)]
        print(*(f"{it:6.0f}" for it in figures))


def show_boot(servers: list[Record]) -> float:
    """Returns the time by which 90% of the machines were ready."""
    began = min(it["began"] for it in servers)
    for event in BOOT_EVENTS:
        ends = [
            it["began"] - began + max(node.get(event, math.inf) for node in it["firsts"].values())
            for it in servers
        ]
        print(f"Seconds until all of a machine's nodes were {event}: {spread(ends)}")
        show_last(servers, ends)
    return float(began + rank(ends, 0.9))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument(
        "--seconds", action="store_true", help="also show each second of a watched play"
    )
    args = parser.parse_args()
    servers, generators = (
        [meter.read(it) for folder in args.folders for it in folder.glob(f"*.{role}")]
        for role in ("server", "generator")
    )
    if not servers:
        parser.error("these folders hold no record of a server")
    show_machines("Servers", servers, show_boot(servers) if "firsts" in servers[0] else math.inf)
    if generators:
        show_machines("Generators", generators)
    if "probes" in servers[0]:
        show_probes(servers)
    if "whole" in servers[0]:
        show_shares(servers)
        show_cores(servers)
        show_stages(servers)
    if args.seconds:
        show_seconds(servers)


if __name__ == "__main__":
    main()
