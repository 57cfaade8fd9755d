"""Records `sample.jsonl.gz` anew: PYTHONPATH=. python tests/record_sample.py PATH/TO/quorate"""

import asyncio
import gzip
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from quorate_audit import faults, locks, trial
from quorate_audit.cluster import Shape

with TemporaryDirectory() as scratch:
    binary, out = Path(sys.argv[1]).resolve(), Path(scratch)
    plan = [faults.kill_minority, faults.kill_all, locks.kill_during_locks]
    asyncio.run(trial.run(binary, Shape("sample", nodes=5), plan, 1, out, committees=1))
    lines = gzip.decompress((out / trial.RECORD_FILE).read_bytes())
    Path(__file__).with_name("sample.jsonl.gz").write_bytes(gzip.compress(lines))
