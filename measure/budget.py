"""Sorts the nodes' CPU into the roofline's rows. `machines.py --budget` prints the whole table.

By itself, this shows the busiest functions of each row, in percent of a profile:

    perf record -g -o PROFILE -p PID,PID... sleep 8 && python measure/budget.py PROFILE

It needs no frame pointers. It reads the kernel's stack, and of the program only the function that
was running, so code that was inlined counts for its caller.
"""

import argparse
import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path

# Microseconds for a decision, by row.
Column = dict[str, float]
# A row, and the function that was running.
Sample = tuple[str, str]

# `units` gives its figures under these names.
ROWS = SIGNATURES, CLIENTS, JUDGE, PEERS, APPLY, LOG, WAKING, REST = (
    "Signatures",
    "Clients' sockets and TLS",
    "Parse, route, judge, answer",
    "Peers: sockets, TLS, consensus",
    "Apply",
    "Log, checkpoints, archive",
    "Sleeping and waking",
    "Allocator, copies, faults, unsorted",
)
# The parts that `floor` meters.
MODEL = {
    SIGNATURES: ["verify"],
    CLIENTS: ["client-read", "answer"],
    JUDGE: ["parse", "execute"],
    PEERS: ["peer-send", "peer-read"],
    APPLY: ["follow"],
    LOG: ["log", "writer"],
    WAKING: ["wake"],
}

# The first pattern that is found decides. Sockets are the clients' on a front, and else the peers'.
SOCKETS = "sockets"
KERNEL = {
    "page_fault|madvise|sys_mmap|munmap": REST,
    "tcp_|sock_|inet_": SOCKETS,
    "": WAKING,
}
ANY_THREAD = {
    "quorate_crypto::(engine|bulk|challenge)": SIGNATURES,
    "^_?mi_|alloc::raw_vec|__rust_(de|re)?alloc|memmove|memset|memcpy": REST,
    "ring_core|ring::|rustls": SOCKETS,
    "tokio::(runtime|sync|time)|mio::|epoll|futex|park|^syscall|vdso|std::sync::mpmc": WAKING,
}
FRONT = ANY_THREAD | {"": JUDGE}
LOOP = ANY_THREAD | {
    "quorate_store|xxhash": LOG,
    "::(apply|warm|end_decision|record_event)": APPLY,
    "state::(votes|deadlines|ids|listing|stored|arena)": APPLY,
    "quorate_consensus|quorate_core::(shard|host|outbox|frame|beat|fleet)|quorate_witness": PEERS,
    "transport|serde|postcard|Replica::advance|Core::step": PEERS,
    "quorate_": JUDGE,
    "": REST,
}


def record(pids: list[int], seconds: float, profile: Path) -> None:
    # An odd rate, so that samples do not fall in step with the beat.
    command = ["perf", "record", "--quiet", "-g", "-F", "499", "--no-buildid", "-o", str(profile)]
    command += ["-p", ",".join(map(str, pids)), "sleep", f"{seconds:.2f}"]
    subprocess.run(command, check=True)


def read(profile: Path) -> Iterator[Sample]:
    command = ["perf", "script", "-i", str(profile), "-F", "comm,ip,sym", "--no-inline"]
    samples = subprocess.check_output(command, text=True).split("\n\n")
    return (classify(sample) for sample in samples if sample.strip())


@cache
def classify(sample: str) -> Sample:
    """A sample is the name of a thread, and then a line for each frame, the innermost first.

    >>> send = "\\n ffff1 tcp_sendmsg\\n ffff2 do_syscall_64\\n 7f01 write"
    >>> classify("front-0" + send)[0] == CLIENTS, classify("quorate" + send)[0] == PEERS
    (True, True)
    >>> classify("quorate\\n ffff1 tcp_v4_rcv\\n 5501 quorate_crypto::engine::add")
    ('Signatures', 'quorate_crypto::engine::add')
    >>> classify("disk-log\\n 7f01 memcpy")[0] == LOG
    True
    """
    thread, *lines = (line.strip() for line in sample.strip().split("\n"))
    kernel = [line.partition(" ")[2] for line in lines if line.startswith("ffff")]
    program = [line.partition(" ")[2] for line in lines if not line.startswith("ffff")]
    is_front = thread.startswith(("front", "helper"))
    if re.search("do_syscall|page_fault|ret_from_fork", " ".join(kernel)):
        patterns, text, function = KERNEL, " ".join(kernel), kernel[0]
    else:
        # An interrupt is charged to what it interrupted.
        function = next(iter(program + kernel), "")
        patterns, text = FRONT if is_front else LOOP, function
    if thread.startswith("disk"):
        return LOG, function
    row = next(row for pattern, row in patterns.items() if re.search(pattern, text))
    return (CLIENTS if is_front else PEERS) if row == SOCKETS else row, function


def sort(samples: Iterator[Sample]) -> dict[str, int]:
    return Counter(row for row, _ in samples)


def of_build(samples: dict[str, float], us: float) -> Column:
    return {row: us * count / sum(samples.values()) for row, count in samples.items()}


def of_model(parts: dict[str, float], us: float) -> Column:
    column = {row: sum(parts[name] for name in names) for row, names in MODEL.items()}
    return column | {REST: us - sum(column.values())}


def table(columns: list[tuple[str, Column]]) -> str:
    """In Markdown, with a column for each run."""
    lines = [["µs a decision", *(title for title, _ in columns)], ["---", *["---:"] * len(columns)]]
    lines += [[row, *(f"{it.get(row, 0):.1f}" for _, it in columns)] for row in ROWS]
    lines += [["Total", *(f"{sum(it.values()):.1f}" for _, it in columns)]]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("profile", type=Path)
    samples = Counter(read(parser.parse_args().profile))
    percent = 100 / samples.total()
    for row in ROWS:
        functions = Counter({name: n for (of, name), n in samples.items() if of == row})
        print(f"{functions.total() * percent:5.1f} {row}")
        for name, count in functions.most_common(8):
            print(f"{count * percent:11.1f} {name[-100:]}")


if __name__ == "__main__":
    main()
