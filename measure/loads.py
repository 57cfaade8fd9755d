"""Plays named loads with `quorate bench`, and prints one short line of figures for each run.

    python measure/loads.py OLD NEW --loads peak signers rivals faults --rounds 3

A load is a name from `LOADS` or a file of `workloads/`. More arguments for the bench may follow it
in the same string, as in "peak --seed 7". Each build uses its own generator on a fresh cluster, so
this also compares builds that cannot share a generator, as `compare.py` needs them to.

Waits are in milliseconds. A run that is marked VOID had a late generator, so its rates and waits
are not the cluster's. The exit code is 1 if any run failed or broke a promise.
"""

import argparse
import json
import shlex
import subprocess
import sys
from pathlib import Path
from typing import Any

WORKLOADS = Path(__file__).resolve().parent.parent / "workloads"
LOADS = {
    "peak": "peak --duration 25",
    "signers": "peak --duration 25 --signers 200",
    "references": "peak --duration 25 --references",
    "faults": "peak --duration 50 --scale 0.1 --faults all",
}
# The kinds of request that a storm of proposals should not hold up.
BYSTANDERS = ("open", "outcome", "read")


def arguments(load: str) -> list[str]:
    name, *more = shlex.split(load)
    workload, *usual = LOADS.get(name, name).split()
    # Each usual flag has one value, and the bench refuses a flag that is given twice.
    flags = {"--nodes": "5"} | dict(zip(usual[::2], usual[1::2], strict=True))
    kept = [word for flag, value in flags.items() if flag not in more for word in (flag, value)]
    return [str(WORKLOADS / f"{workload}.toml"), "--json", *kept, *more]


def figures(report: dict[str, Any]) -> str:
    p50, p99, decisions = report["p50_ms"], report["p99_ms"], report["decisions"]
    waits = [f"{kind} {p99[kind]:.0f}" for kind in ("vote", "open", "rotation")]
    waits += [f"{kind} {p99[kind]:.0f}" for kind in ("notify", "deliver") if p99[kind]]
    parts = [
        f"{report['decisions_per_s']:.0f}/s {report['decisions_per_core_s'] or 0:.0f}/core",
        f"vote50 {p50['vote']:.1f} p99: {' '.join(waits)};",
        f"approved {100 * decisions['approved'] / max(1, sum(decisions.values())):.2f}%",
    ]
    if report["storm_p99_ms"]:
        worst = max(report["worst_p99_ms"][kind] for kind in BYSTANDERS)
        parts.append(f"executed {report['proposals']['executed']} bystanders {worst:.0f}")
    if report["faults_injected"]:
        parts.append(f"faults {report['faults_injected']}")
    parts.append(f"lag {report['generator']['lag_p99_ms']:.0f}" + " VOID" * report["void"])
    troubles = {name: report[name] for name in ("violations", "unanswered", "missed")}
    troubles["crashes"] = len(report["crashes"])
    parts += [f"{name.upper()} {count}" for name, count in troubles.items() if count]
    return " ".join(parts)


def play(binary: str, load: str, keep: Path | None) -> tuple[str, bool]:
    """Returns the run's figures, and whether it passed."""
    command = [binary, "bench", *arguments(load)]
    if keep:
        keep.mkdir(parents=True)
        command += ["--keep-logs", str(keep)]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    if not run.stdout:
        return f"FAILED: {run.stderr.strip()[-200:]}", False
    if keep:
        (keep / "report.json").write_text(run.stdout)
    return figures(json.loads(run.stdout)), run.returncode == 0


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--loads", nargs="+", required=True)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for each run's report and logs")
    args = parser.parse_args()
    runs = [(load, binary) for load in args.loads for binary in args.binaries] * args.rounds
    all_passed = True
    for number, (load, binary) in enumerate(runs):
        line, passed = play(binary, load, args.keep and args.keep / str(number))
        build = f"{binary} " if len(args.binaries) > 1 else ""
        print(f"{build}{load}: {line}", flush=True)
        all_passed &= passed
    sys.exit(0 if all_passed else 1)


if __name__ == "__main__":
    main()
