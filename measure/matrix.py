"""Runs one stage of paired runs of the switches in flow/src/opens.rs: matrix.py OLD NEW."""

import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

OLD, NEW = map(os.path.abspath, sys.argv[1:3])
STATE = Path("/var/tmp/overload-matrix")
STATE.mkdir(exist_ok=True)
CORES = sorted(os.sched_getaffinity(0))


def side_by_side(cores, jobs):
    width, running = len(CORES) // len(jobs), []
    for at, job in enumerate(jobs):
        words = job.split()
        env = os.environ | {"TMPDIR": "/dev/shm" if cores == 1 else "/var/tmp"}
        env |= dict(it.split("=") for it in words if it[0].isupper())
        flags = [it for it in words if it[0].islower() and it != "old" or it[0] == "-"]
        flags += [] if any(it[0].islower() for it in flags) else ["overload"]
        if "capacity" not in flags:
            flags += ["--rate", (STATE / f"rate{cores}").read_text()]
        own = ",".join(map(str, CORES[at * width : (at + 1) * width]))
        command = ["timeout", "105", "taskset", "-c", own, sys.executable, "-B"]
        command += [str(Path(__file__).with_name("overload.py")), OLD if "old" in words else NEW]
        command += [*flags, "--generator", NEW, "--cores", str(cores)]
        out = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        running.append(subprocess.Popen(command, env=env, text=True, **out))
    outs = [it.communicate()[0] for it in running]
    if "capacity" in jobs[0]:
        rates = [int(it) for it in re.findall(r"capacity: (\d+)", "".join(outs))]
        (STATE / f"rate{cores}").write_text(str(statistics.median(rates)))
        print("capacity", cores, *rates)
        return
    for job, out in zip(jobs, outs, strict=True):
        words = r"overload: |expired (?=\d)|votes (?=\d)|finished (?=\d)|normal (?=\d)|ystander "
        short = re.sub(words + r"|lections |ag |refused (?=\d)|FAILS(?!.*promises).*", "", out)
        print(f"{job}: {' '.join(short.split())[-110:]}", flush=True)


A = "CAP=1.3"
P = "TARGET=7 CROWD=1 UNREAD=0"
C = " peak bursts"
STAGES = [
    [(1, ["old capacity"] * 10)]
    + [(1, ["old", "", A, P, f"{A} CROWD=1", f"{A} FULL=25", f"{A} DOUBLING=8", f"{A} STAY=1",
            f"{A} DOUBLING=8 HEADROOM=1.1 FULL=25", f"{A} DOUBLING=8 DOWN=0.25"])],
    [(1, ["old" + C, A + C, P + C, f"{A} CROWD=1" + C, f"{A} FULL=25" + C, "old BLIND=1",
          f"{A} DOUBLING=8 BLIND=1", f"{A} DOUBLING=8 CROWD=1", f"{A} DOUBLING=8 CROWD=1 BEHIND=3",
          f"{A} DOUBLING=8 FADING=1"])],
    [(5, ["old capacity"] * 2)],
    [(5, ["old", f"{A} DOUBLING=8"])],
    [(5, [P, f"{A} DOUBLING=8 FULL=25"])],
    [(1, ["old --tenants=3", f"{A} DOUBLING=8 --tenants=3", f"{A} DOUBLING=8 --shed",
          f"{A} DOUBLING=8 FULL=25", f"{A} DOUBLING=8 FULL=15", f"{A} DOUBLING=8 STAY=1",
          f"{A} DOUBLING=8 --explain", "DOUBLING=8"][:6] + ["DOUBLING=8", f"{A} DOUBLING=8 UP=0.3"])],
]  # fmt: skip
stage = len(list(STATE.glob("stage*")))
(STATE / f"stage{stage}").touch()
for step in STAGES[stage] if stage < len(STAGES) else []:
    side_by_side(*step)
