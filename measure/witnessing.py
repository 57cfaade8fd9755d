"""Counts what witnessing costs a node at several rates of rotations, on a local fleet.

    python measure/witnessing.py target/release/quorate --rates 5 100 2500

Figures are means for a second, over the nodes that hold no shard. `most_` ones are the busiest
one's. The bench also sends three probes for each rotation to random nodes, which count in
`writes` and `cpu_ms`.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import mean
from typing import Any

from boot import COUNTS, cpu_seconds, scrape
from machines import sleep_until

SECONDS, WARMUP_S = 8, 2
SHOWN = ("witness_frames", "witness_syncs", "writes")
WORKLOAD = """
duration_s = {seconds}
warmup_s = {warmup}
committees = {committees}
size = [[{least}, {most}, 1]]
operators = 60000
phases = [[1, 1]]
vote_delay_ms = [[10, 100, 1]]
rotations_per_min = {per_min}
"""


def totals(node: dict[str, Any]) -> dict[str, float]:
    metrics = scrape(node["http"].removeprefix("http://"))
    counts = {name: metrics.get(COUNTS[name], 0) for name in SHOWN}
    return counts | {"cpu_ms": 1e3 * cpu_seconds(node["pid"]), "s": time.monotonic()}


def play(args: argparse.Namespace, net: Path, witnesses: list[Any], rate: int) -> None:
    least, most = args.size
    sizes = {"committees": args.committees, "least": least, "most": most}
    workload = net / "rotations.toml"
    workload.write_text(
        WORKLOAD.format(seconds=SECONDS, warmup=WARMUP_S, per_min=60 * rate, **sizes)
    )
    bench = [args.binary, "bench", workload, "--cluster", net / "cluster.toml", "--json"]
    bench += ["--threads", "4"]
    subprocess.run([*bench, "--duration=0.1"], stdout=subprocess.DEVNULL, check=True)
    start = time.time() + 4
    with subprocess.Popen([*bench, f"--start-at={start}"], stdout=subprocess.PIPE) as running:
        sleep_until(start + WARMUP_S)
        before = list(map(totals, witnesses))
        sleep_until(start + SECONDS - 1)
        pairs = list(zip(before, map(totals, witnesses), strict=True))
        report = json.loads(running.communicate()[0])
    figures = {"executed": report["measured"]["rotation"] / (SECONDS - WARMUP_S)}
    for name in (*SHOWN, "cpu_ms"):
        rates = [(new[name] - old[name]) / (new["s"] - old["s"]) for old, new in pairs]
        figures |= {name: mean(rates), f"most_{name}": max(rates)}
    figures |= {it: report[it]["rotation"] for it in ("p50_ms", "p99_ms")}
    print(rate, *(f"{name}={it:.0f}" for name, it in figures.items()), "VOID" * report["void"])
    if running.returncode:
        sys.exit(f"the bench exited with {running.returncode}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--shards", type=int, default=5)
    parser.add_argument("--rates", type=int, nargs="+", default=[5, 100, 2500])
    parser.add_argument("--committees", type=int, default=4000)
    parser.add_argument("--size", type=int, nargs=2, default=[5, 31], help="of a committee")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="quorate-witnessing-") as root:
        net = Path(root) / "net"

        def quorate(line: str) -> bytes:
            return subprocess.check_output([args.binary, *line.split()])

        try:
            quorate(f"cluster up --dir {net} --nodes {args.nodes} --shards {args.shards}")
            nodes = json.loads(quorate(f"cluster status --dir {net} --json"))["nodes"]
            bare = [
                it for it in nodes if not scrape(it["http"].removeprefix("http://"))["replicas"]
            ]
            for rate in args.rates:
                play(args, net, bare, rate)
        finally:
            quorate(f"cluster down --dir {net}")


if __name__ == "__main__":
    main()
