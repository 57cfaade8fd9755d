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


def side_by_side(jobs):
    first, running = 0, []
    for job in jobs:
        cores, width = (5, 16) if 'C=5' in job else (1, 3)
        first += width
        words = job.split()
        env = os.environ | {"TMPDIR": "/dev/shm" if cores == 1 else "/var/tmp"}
        env |= dict(it.split("=") for it in words if it[0].isupper())
        flags = [it for it in words if it[0].islower() and it != "old" or it[0] == "-"]
        flags += [] if any(it[0].islower() for it in flags) else ["overload"]
        if "capacity" not in flags:
            flags += ["--rate", str(float((STATE / "rate1").read_text()) * (10 if cores == 5 else 1))]
        own = ",".join(map(str, CORES[first - width : first]))
        command = ["timeout", "105", "taskset", "-c", own, sys.executable, "-B"]
        command += [str(Path(__file__).with_name("overload.py")), OLD if "old" in words else NEW]
        command += [*flags, "--cores", str(cores)]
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
        short = re.sub(words + r"|pens (?=\d)|lections |ag |refused (?=\d)|FAILS(?!.*promises).*", "", out)
        print(f"{job}: {' '.join(short.split())[-110:]}", flush=True)


def rivals():
    script = str(Path(__file__).with_name("troubles.py"))
    for name, binary in ("old", OLD), ("new", NEW):
        command = ["timeout", "45", sys.executable, "-B", script, binary, "rivals"]
        done = subprocess.run(command, capture_output=True, text=True)
        print(name, done.stdout.strip() or done.stderr[-200:], flush=True)


T, L = "FULL=25 FIRST=50", "FULL=50 FIRST=100"
STAGES = [
    [["old capacity"] * 10],
    [["old", "", "", T, T, L, L, "FULL=25", "--tenants=3", "--shed"]],
    [[it + " peak" for it in ["old", "old", "old", "", "", "", T, T, L, L]],
     ["old C=5 peak", "C=5 peak"]],
    [["old C=5", "C=5"]],
    ["rivals"],
    [[T + " C=5", "", T, T + " --tenants=3", "old --tenants=3", "peak bursts --tenants=3"]],
]  # fmt: skip
stage = len(list(STATE.glob("stage*")))
(STATE / f"stage{stage}").touch()
for step in STAGES[stage] if stage < len(STAGES) else []:
    rivals() if step == 'rivals' else side_by_side(step)
