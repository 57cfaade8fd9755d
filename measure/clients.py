"""Times opens, votes, the inbox and the feed through each client, on five local nodes.

    python measure/clients.py target/release/quorate \\
        "rust=target/release/examples/client_speed" \\
        "python=python clients/python/bench/speed.py" \\
        "typescript=node clients/typescript/bench/speed.js"

Each program takes CLUSTER MEMBERS THRESHOLD PAYLOAD_BYTES DECISIONS, and checks every answer. For
each step it prints a name, a count, the seconds and the CPU seconds, with tabs between them.
"""

import argparse
import shlex
import subprocess
import tempfile
from collections import defaultdict

SIZES = {"small": (5, 3, 100, 5_000), "large": (31, 21, 16_384, 1_000)}


def run(*words: object) -> str:
    return subprocess.check_output(list(map(str, words)), text=True)


def steps(binary: str, command: str, size: str) -> list[list[str]]:
    with tempfile.TemporaryDirectory() as desk:
        net = f"{desk}/net"
        run(binary, "cluster", "up", "--dir", net, "--nodes", 5, "--shards", 4, "--threads", 4)
        try:
            printed = run(*shlex.split(command), f"{net}/cluster.toml", *SIZES[size])
        finally:
            run(binary, "cluster", "down", "--dir", net)
    return [line.split("\t") for line in printed.splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary")
    parser.add_argument("clients", nargs="+", metavar="NAME=COMMAND")
    parser.add_argument("--only", choices=SIZES)
    given = parser.parse_args()
    clients = dict(each.split("=", 1) for each in given.clients)
    for size in [given.only] if given.only else SIZES:
        rows: dict[str, dict[str, str]] = defaultdict(dict)
        for name, command in clients.items():
            for step, *numbers in steps(given.binary, command, size):
                count, wall, cpu = map(float, numbers)
                rows[step][name] = f"{count / wall:,.0f} ({cpu / count * 1e6:,.0f})"
        print(f"{size}: a second (µs of the client's CPU)", *clients, sep=" | ")
        for step, row in rows.items():
            print(step, *(row.get(name, "") for name in clients), sep=" | ")


if __name__ == "__main__":
    main()
