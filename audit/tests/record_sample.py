"""Records samples anew: PYTHONPATH=. python tests/record_sample.py PATH/TO/quorate [NAME...]"""

import asyncio
import gzip
import lzma
import re
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from quorate_audit import (
    backups,
    disks,
    excuses,
    faults,
    foundings,
    holds,
    late_watches,
    locks,
    overloads,
    programs,
    regions,
    reports,
    seals,
    shelves,
    tenants,
    thefts,
    trial,
)
from quorate_audit.cluster import Shape

SAMPLES = [
    (
        Shape("crashes", nodes=5),
        1,
        [
            faults.kill_minority,
            faults.kill_all,
            locks.kill_during_locks,
            programs.export_after_crashes,
        ],
    ),
    (Shape("safeguards", nodes=5), 2, [faults.kill_minority, faults.shifting_cuts] * 2),
    (Shape("thefts", nodes=5), 3, [thefts.revoke_amid_crashes, late_watches.watch_too_late]),
    (Shape("reports", nodes=5), 1, [reports.report_amid_crashes]),
    (Shape("rules", nodes=5, rules=True), 2, [faults.kill_minority]),
    (Shape("backups", nodes=5), 3, [programs.kill_the_executor, backups.restore_a_backup]),
    (
        Shape("operations", nodes=6, references=True),
        2,
        [
            programs.freeze_before_the_executor,
            disks.power_cut_with_lost_and_absent,
        ],
    ),
    (
        Shape("tenants", nodes=5, tenants=True, tls=True),
        2,
        [tenants.change_scopes, tenants.exceed_quotas, tenants.crowd_a_shard],
    ),
    (Shape("seals", nodes=7, replicas=3), 1, [seals.kill_sealing_leader]),
    (Shape("stops", nodes=5, references=True, stoppers=True), 2, [faults.late_copies] * 3),
    (
        Shape("holds", nodes=7, replicas=3),
        1,
        [holds.hold_through_losses, foundings.found_across_generations],
    ),
    (Shape("excuses", nodes=9, heal_after_s=3), 1, [excuses.power_cut_past_the_excuses]),
    (
        Shape("regions", nodes=5, zones=3),
        1,
        [regions.spread_over_regions, faults.power_cut_with_one_good_copy],
    ),
    (Shape("overloads", nodes=5, proxies=False), 1, [overloads.overload]),
    (Shape("shelf", nodes=5, shelf=True), 1, [shelves.order_a_shelf]),
]
BULKY = dict.fromkeys(
    ["backups", "reports", "rules", "tenants", "thefts", "stops"],
    r"pending|inbox|\w*events|epochs|notices|alarms",
)
"""By sample, the reads of the load that its lies do not need."""
BULKY["operations"] = r"inbox\w*|epochs|certificate"
BULKY |= dict.fromkeys(
    ["seals", "holds", "excuses", "overloads", "shelf"],
    r"pending|inbox|\w*events|epochs|notices|alarms|outcomes|metrics|fleet",
)

tenants.TIGHT_LIMITS.update(open_per_member=100, decisions_per_shard=1000)
for shape, committees, plan in SAMPLES:
    if shape.name in (sys.argv[2:] or [shape.name]):
        with TemporaryDirectory() as scratch:
            binary, out = Path(sys.argv[1]).resolve(), Path(scratch)
            asyncio.run(trial.run(binary, shape, plan, 1, out, committees=committees))
            lines = gzip.decompress((out / trial.RECORD_FILE).read_bytes()).splitlines(True)
            if bulky := BULKY.get(shape.name):
                pattern = re.compile(rf'\["Call", {{"kind": "({bulky})".*"credential": ""'.encode())
                lines = [line for line in lines if not pattern.match(line)]
            sample = Path(__file__).with_name("samples") / f"{shape.name}.jsonl.xz"
            sample.write_bytes(lzma.compress(b"".join(lines)))
