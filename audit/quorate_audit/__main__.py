"""Runs Quorate clusters under faults and checks every promise. Exits with 1 if one is broken."""

import argparse
import asyncio
import gc
import secrets
import shutil
import sys
import tempfile
from multiprocessing import get_context
from pathlib import Path

from . import checks, outside, report, trial
from .checks.rules import Findings, Rule
from .cluster import Shape
from .faults import Fault
from .plans import PLANS
from .record import Record


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the quorate to check")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="[random]")
    parser.add_argument("--keep", action="store_true", help="keep the records of a clean run too")
    parser.add_argument("--recheck", type=Path, metavar="DIR", help="only judge kept records")
    parser.add_argument("--jobs", type=int, default=2, help="clusters to run at once [2]")
    parser.add_argument("--rounds", type=int, default=1, help="times to run each cluster [1]")
    names = sorted({fault.__name__ for plan in PLANS.values() for fault in plan})
    parser.add_argument(
        "--only", nargs="+", choices=names, metavar="FAULT", help=f"some of: {', '.join(names)}"
    )
    shapes = [shape.name for shape in PLANS]
    parser.add_argument(
        "--shapes", nargs="+", choices=shapes, metavar="SHAPE", help=f"some of: {', '.join(shapes)}"
    )
    parser.add_argument(
        "--cluster",
        type=Path,
        metavar="FILE",
        help="check this new, running fleet while you upset it",
    )
    parser.add_argument(
        "--outages", type=int, default=3, help="with --cluster: how many to await [3]"
    )
    parser.add_argument(
        "--clock-lead-ms",
        type=int,
        default=0,
        choices=range(101),
        metavar="MS",
        help="with --cluster: how far its clocks are ahead of this one, up to 100 [0]",
    )
    options = parser.parse_args()

    out = options.recheck or Path(tempfile.mkdtemp(prefix=f"quorate-audit-seed-{options.seed}-"))
    if not options.recheck:
        print(f"Seed {options.seed}. Records go to {out}", file=sys.stderr)
        try:
            asyncio.run(_run_trials(options, options.only or names, out))
        except (KeyboardInterrupt, asyncio.CancelledError):
            shutil.rmtree(out)
            return 130
    partial = options.only or options.shapes or options.cluster or options.recheck
    held = _judge(out, options.jobs, bool(partial))
    if held and not (options.keep or options.recheck):
        shutil.rmtree(out)
    return 0 if held else 1


async def _run_trials(options: argparse.Namespace, names: list[str], out: Path) -> None:
    """Each trial has a process of its own, since its load takes most of a core."""
    trial.cancel_on_signals()
    given = options.cluster and outside.Given(options.cluster, options.clock_lead_ms / 1000)
    slots = asyncio.Semaphore(options.jobs)

    async def run(shape: Shape, chosen: list[Fault], seed: int) -> None:
        arguments = options.binary.resolve(), shape, chosen, seed, out / f"{shape.name}-{seed}"
        async with slots:
            process = get_context("spawn").Process(target=trial.run_alone, args=(*arguments, given))
            process.start()
            try:
                while process.is_alive():
                    await asyncio.sleep(0.2)
            finally:
                process.terminate()
                process.join()
        if process.exitcode:
            crashed.append(shape.name)

    crashed: list[str] = []
    async with asyncio.TaskGroup() as trials:
        if options.cluster:
            trials.create_task(
                run(Shape("given", 0), [outside.outage] * options.outages, options.seed)
            )
        for seed in [] if options.cluster else range(options.seed, options.seed + options.rounds):
            for shape, plan in PLANS.items():
                chosen = [fault for fault in plan if fault.__name__ in names]
                if chosen and shape.name in (options.shapes or [shape.name]):
                    trials.create_task(run(shape, chosen, seed))
    if crashed:
        sys.exit(f"The check itself failed on {', '.join(crashed)}. The records are in {out}")


def _judge_one(path: Path) -> tuple[Findings, int, int]:
    """Also counts the record's faults and calls."""
    gc.disable()  # A record is millions of objects without cycles.
    record, findings = Record.load(path), Findings()
    checks.check(record, findings)
    return findings, len(record.faults), len(record.calls)


def _judge(out: Path, jobs: int, partial: bool) -> bool:
    findings, tried, calls = Findings(), 0, 0
    with get_context("fork").Pool(jobs, maxtasksperchild=1) as pool:
        for more, faults, made in pool.imap(_judge_one, sorted(out.glob(f"*/{trial.RECORD_FILE}"))):
            findings.add(more)
            tried += faults
            calls += made
    print(report.table(findings))
    due = [rule for rule in Rule if findings.checks_made[rule] or not partial]
    held = all(report.verdict(findings, rule) == "held" for rule in due)
    print(f"\n{'PASSED' if held else 'FAILED'}: {calls:,} calls under {tried} faults.")
    if unchecked := len(Rule) - len(due):
        print(f"{unchecked} of {len(Rule)} rules were NOT CHECKED, since no call bore on them.")
    if not held:
        report.write_evidence(findings, out / "evidence.json")
        print(f"The evidence, the records and the nodes' logs are in {out}")
    return held


if __name__ == "__main__":
    sys.exit(main())
