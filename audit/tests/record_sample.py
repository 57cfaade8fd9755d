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
    faults,
    late_watches,
    locks,
    programs,
    reports,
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
]
BULKY = dict.fromkeys(
    ["backups", "reports", "rules", "tenants", "thefts"],
    r"pending|inbox|\w*events|epochs|notices|alarms",
)
"""By sample, the reads of the load that its lies do not need."""
BULKY["operations"] = r"inbox\w*|epochs|certificate"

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
