"""Measures what a storm, a sick node or an overload costs everyone else, on five local nodes.

    python measure/troubles.py target/release/quorate rivals starve overload --seeds 1 2 3

    rivals, newcomers,  those workloads, with the storm moved to second 6
    waves
    kill, wipe, pause,  the peak. The node that leads most is struck at second 6, and healed at 9
    isolate
    starve, slow-disk   the peak. From second 6 to 11 the busiest node runs for 5 ms in every 25,
                        or its syncs take 300 ms. The second needs a C compiler
    overload, shed      the nodes get five cores, and RATE decisions a second. In `shed` the clients
                        drop an open that is not admitted

Options follow a comma, as in `overload,RATE=90000,SCALE=0.5`.
They are also the processes' environment. `EXPLAIN=1` adds what the metrics and the logs say.
Each line gives the calm p99, which is the median second's before the trouble, and then the p99 of
each later second. Both are in ms, and of the worst among opens, outcomes and reads.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any
from unittest.mock import patch

from compare import WORKLOADS
from local_cluster import LocalCluster, confined
from recorder import Recorder

TROUBLE_S, END_S, LEAD_S = 6, 15, 6
OVERLOAD_FROM_S, OVERLOAD_END_S = 10, 28
STORMS = ("rivals", "newcomers", "waves")
OVERLOADS = ("overload", "shed")
SLOW_SYNCS = """
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    char flag[4096];
    snprintf(flag, sizeof flag, "%s/slow-%d", FOLDER, getpid());
    if (!access(flag, F_OK)) usleep(300000);
    return syscall(SYS_fdatasync, file);
}
"""


def workload(name: str) -> str:
    text = (WORKLOADS / f"{name if name in STORMS else 'peak'}.toml").read_text()
    text = re.sub(r"(?m)^warmup_s = .*$", "warmup_s = 2", text)
    if name in OVERLOADS:
        rate = os.environ.get("RATE", "90000")
        return re.sub(r"(?m)^phases = .*$", f"phases = [[3, 10000], [60, {rate}]]", text)
    return re.sub(
        r"\[2(\d), (\d+, \d+, \d+, \")", lambda it: f"[{TROUBLE_S + int(it[1])}, {it[2]}", text
    )


def requests_to(address: str) -> float:
    with urllib.request.urlopen(f"http://{address}/metrics") as page:
        count = re.search(rb"(?m)^quorate_api_requests_total (\S+)", page.read())
    return float(count[1]) if count else 0


def afflict_busiest(name: str, cluster: LocalCluster, start: float) -> None:
    def wait_until(second: float) -> None:
        time.sleep(max(0, start + second - time.time()))

    wait_until(1)
    before = [requests_to(it) for it in cluster.addresses]
    wait_until(TROUBLE_S - 0.2)
    rises = [requests_to(it) - was for it, was in zip(cluster.addresses, before, strict=True)]
    pid = cluster.pids[rises.index(max(rises))]
    wait_until(TROUBLE_S)
    if name == "slow-disk":
        flag = cluster.directory / f"slow-{pid}"
        flag.touch()
        wait_until(TROUBLE_S + 5)
        flag.unlink()
        return
    while time.time() < start + TROUBLE_S + 5:
        try:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.020)
        finally:
            os.kill(pid, signal.SIGCONT)
        time.sleep(0.005)


def play(name: str, cluster: LocalCluster, seed: int) -> dict[str, Any]:
    file = cluster.directory / "workload.toml"
    file.write_text(workload(name))
    seconds = OVERLOAD_END_S if name in OVERLOADS else END_S
    flags = ["--seed", str(seed), "--duration", str(seconds), "--patience", "12", "--threads", "8"]
    flags += ["--scale", os.environ.get("SCALE", "1")]
    start = time.time() + LEAD_S
    if name in ("kill", "wipe", "pause", "isolate"):
        flags += ["--fault-at", f"{TROUBLE_S}:{name}-leader,{TROUBLE_S + 3}:heal"]
    elif name in ("starve", "slow-disk"):
        flags += ["--start-at", str(start)]
    elif name == "shed":
        flags += ["--shed"]
    command = [cluster.binary, "bench", str(file), "--cluster", str(cluster.file), "--json", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as bench:
        if "--start-at" in flags:
            afflict_busiest(name, cluster, start)
        report, errors = bench.communicate()
    if not report:
        raise RuntimeError(errors.decode()[-200:])
    return dict(json.loads(report))


def describe(name: str, report: dict[str, Any]) -> str:
    timeline, p99 = report["timeline"], report["p99_ms"]
    kinds = [timeline["p99_ms_by_kind"][kind] for kind in ("open", "outcome", "read")]
    worst = [round(max(second)) for second in zip(*kinds, strict=False)]
    if name in OVERLOADS:
        done = timeline["decisions"][OVERLOAD_FROM_S:OVERLOAD_END_S]
        best = max(sum(done[at : at + 3]) for at in range(len(done) - 2)) // 3
        figures = f"carried {sum(done) // len(done)} best {best} vote {p99['vote']:.0f}"
        onset = timeline["decisions"][TROUBLE_S:OVERLOAD_FROM_S]
        figures += f" onset {sum(onset) // len(onset)}"
    else:
        seconds = " ".join(map(str, worst[TROUBLE_S:END_S]))
        figures = f"calm {statistics.median(worst[2:TROUBLE_S]):.0f} then {seconds}"
    if name in STORMS + OVERLOADS:
        figures += f" propose {p99['propose']:.0f} rotate {p99['rotation']:.0f}"
        figures += f" executed {report['proposals']['executed']}"
    return (
        f"{figures} refused {report['opens_refused']} expired {report['decisions']['expired']}"
        f" elections {report['elections']} lag {report['generator']['lag_p99_ms']:.0f}"
        f" wrong {report['violations']} unanswered {report['unanswered']}"
    )


def explain(name: str, report: dict[str, Any], recorder: Recorder) -> list[str]:
    seconds = range(1, OVERLOAD_END_S) if name in OVERLOADS else range(TROUBLE_S, END_S)
    rows = report["timeline"]["p99_ms_by_kind"] | report["timeline"]
    kinds = ("decisions", "vote") if name in OVERLOADS else ("open", "outcome", "read")
    lines = [" ".join([kind, *(f"{rows[kind][it]:.0f}" for it in seconds)]) for kind in kinds]
    return [*lines, *recorder.explain(report["start_unix_s"], seconds)]


def measure(binary: str, trouble: str, seed: int) -> str:
    name, *options = trouble.split(",")
    cores = sorted(os.sched_getaffinity(0))
    split = -5 if name in OVERLOADS else 0
    with (
        tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/var/tmp")) as directory,
        patch.dict(os.environ, dict(it.partition("=")[::2] for it in options)),
    ):
        if name == "slow-disk":
            shim = f"{directory}/slow.so"
            build = ["cc", "-shared", "-fPIC", f'-DFOLDER="{directory}"', "-o", shim, "-xc", "-"]
            subprocess.run(build, input=SLOW_SYNCS, text=True, check=True)
            os.environ["LD_PRELOAD"] = shim
        cluster = LocalCluster(binary, Path(directory))
        try:
            with confined(cores[split:]):
                cluster.up(5, None)
            with confined(cores[: split or None]):
                recorder = Recorder(cluster) if "EXPLAIN" in os.environ else None
                report = play(name, cluster, seed)
            notes = explain(name, report, recorder) if recorder else []
            return "\n  ".join([describe(name, report), *notes])
        except RuntimeError as error:
            return f"failed: {error}"
        finally:
            cluster.down()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("troubles", nargs="+")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    args = parser.parse_args()
    for seed in args.seeds:
        for trouble in args.troubles:
            print(f"{trouble} #{seed}: {measure(args.binary, trouble, seed)}", flush=True)


if __name__ == "__main__":
    main()
