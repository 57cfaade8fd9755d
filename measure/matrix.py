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
        print(f"{job.replace(A, 'A').replace(K, 'K')}: {' '.join(short.split())[-110:]}", flush=True)


A = "CAP=1.3 DOUBLING=6"
K = "KEEP=0.6 HARD=2.9"
P = "TARGET=7 CROWD=1 UNREAD=0"
C = " peak bursts"
STAGES = [
    [(1, ["old capacity"] * 10)]
    + [(1, ["old", "", A, P, f"{A} CROWD=1", f"{A} FULL=25", f"{A} {K}", f"{A} STAY=1",
            f"{A} PIN=1", f"{A} {K} PIN=1"])],
    [(1, ["old" + C, A + C, P + C, f"{A} CROWD=1" + C, f"{A} FULL=25" + C, f"{A} {K} FULL=25" + C,
          "old BLIND=1", f"{A} {K} BLIND=1", f"{A} {K} CROWD=1", f"{A} {K} FULL=25"])],
    [(5, ["old capacity"] * 2)],
    [(5, ["old", f"{A} {K}"])],
    [(5, [P, f"{A} FULL=25 PIN=1"])],
    [(1, ["old --tenants=3", f"{A} {K} --tenants=3", f"{A} FULL=25 PIN=1 --tenants=3",
          f"{A} FULL=25 PIN=1", f"{A} {K} FULL=25 PIN=1", f"{A} FULL=25 STAY=1",
          f"{A} FULL=25 PIN=1 CROWD=1", f"{A} FULL=15 PIN=1"]),
     (1, ["old STAY=1", f"{A} FULL=25 PIN=1 DOWN=0.25", f"{A} FULL=25 PIN=1 HEADROOM=1.1",
          f"{A} FULL=25 PIN=1 FADING=1", f"{A} FULL=25 PIN=1 BLIND=1", f"{A} FULL=25 PIN=1 --shed",
          f"{A} FULL=25 CROWD=1", f"{A} FULL=25 CROWD=1 BEHIND=3 {K}", f"{P} PIN=1", "old PIN=1"])],
]  # fmt: skip
stage = len(list(STATE.glob("stage*")))
(STATE / f"stage{stage}").touch()
for step in STAGES[stage] if stage < len(STAGES) else []:
    side_by_side(*step)
