"""Runs Quorate clusters under faults and checks every promise. Exits with 1 if one is broken."""

import argparse
import asyncio
import gc
import secrets
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from . import checks, faults, report, trial
from .checks.rules import Findings, Rule
from .record import Record


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    parser.add_argument("--binary", type=Path, required=True, help="the quorate to check")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="[random]")
    parser.add_argument("--keep", action="store_true", help="keep the records of a clean run too")
    parser.add_argument("--recheck", type=Path, metavar="DIR", help="only judge kept records")
    names = sorted({fault.__name__ for plan in faults.PLANS.values() for fault in plan})
    parser.add_argument(
        "--only", nargs="+", choices=names, metavar="FAULT", help=f"some of: {', '.join(names)}"
    )
    options = parser.parse_args()

    out = options.recheck or Path(tempfile.mkdtemp(prefix=f"quorate-audit-seed-{options.seed}-"))
    if not options.recheck:
        print(f"Seed {options.seed}. Records go to {out}", file=sys.stderr)
        try:
            asyncio.run(
                _run_trials(options.binary.resolve(), options.seed, options.only or names, out)
            )
        except (KeyboardInterrupt, asyncio.CancelledError):
            shutil.rmtree(out)
            return 130
    held = _judge(out, partial=bool(options.only))
    if held and not (options.keep or options.recheck):
        shutil.rmtree(out)
    return 0 if held else 1


async def _run_trials(binary: Path, seed: int, names: list[str], out: Path) -> None:
    task = asyncio.current_task()
    assert task
    for ending in (signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(ending, task.cancel)
    for shape, plan in faults.PLANS.items():
        if chosen := [fault for fault in plan if fault.__name__ in names]:
            directory = out / f"{shape.nodes}-nodes"
            directory.mkdir()
            await trial.run(binary, shape, chosen, seed, directory)


def _judge(out: Path, partial: bool) -> bool:
    gc.disable()  # A record is millions of objects without cycles.
    findings, tried, calls = Findings(), [], 0
    for path in sorted(out.glob(f"*/{trial.RECORD_FILE}")):
        record = Record.load(path)
        checks.check(record, findings)
        tried += record.faults
        calls += len(record.calls)
    print(report.table(findings, tried))
    due = [rule for rule in Rule if findings.checked_at[rule] or not partial]
    held = all(report.verdict(findings, rule) == "held" for rule in due)
    print(f"\n{'PASSED' if held else 'FAILED'}: {calls:,} calls under {len(tried)} faults.")
    if not held:
        report.write_evidence(findings, out / "evidence.json")
        print(f"The evidence, the records and the nodes' logs are in {out}")
    return held


if __name__ == "__main__":
    sys.exit(main())
