"""Records what a local cluster's metrics and logs say during a run, to explain its slow seconds."""

import re
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from itertools import pairwise

from local_cluster import LocalCluster

EVERY_S = 0.5
LONG_WAIT_S = 0.05
LOG_LINES = 12
BUCKET = re.compile(r'wait_seconds_bucket\{(?=.*stage="([\w-]+)")(?=.*le="([\d.]+)")')
LOG_LINE = re.compile(r"(?m)^(\S+Z) +\w+ (.*)$")

Metrics = dict[str, float]


def long_waits(before: Metrics, after: Metrics) -> str:
    """For each stage that had a long wait in between, the top of that wait's bucket in ms."""
    highest: dict[str, tuple[float, float]] = {}
    for name, count in after.items():
        # A busy front's turn is long without any request waiting for it.
        if (bucket := BUCKET.search(name)) and bucket[1] != "turn":
            rank = (count - before.get(name, 0), -float(bucket[2]))
            highest[bucket[1]] = max(highest.get(bucket[1], rank), rank)
    tops = ((stage, -top) for stage, (_, top) in highest.items())
    return ",".join(f"{stage}{top * 1000:.0f}" for stage, top in tops if top >= LONG_WAIT_S)


class Recorder:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, self.ended = cluster, threading.Event()
        self.samples: list[list[tuple[float, Metrics]]] = [[] for _ in cluster.addresses]
        for node in range(len(cluster.addresses)):
            threading.Thread(target=self._sample, args=(node,), daemon=True).start()

    def _sample(self, node: int) -> None:
        while not self.ended.wait(EVERY_S - time.time() % EVERY_S):
            try:
                url = f"http://{self.cluster.addresses[node]}/metrics"
                with urllib.request.urlopen(url, timeout=5) as page:
                    lines = re.findall(r"(?m)^quorate_(\S+) (\S+)$", page.read().decode())
            except OSError:
                continue
            self.samples[node].append((time.time(), {name: float(it) for name, it in lines}))

    def explain(self, start: float, seconds: range) -> Iterator[str]:
        """Ends the recording. Times count from `start`."""
        self.ended.set()
        for node, samples in enumerate(self.samples):
            notes = []
            for (_, before), (at, after) in pairwise(samples):
                note = long_waits(before, after)
                leading = after.get("replicas_leading", 0)
                if leading != before.get("replicas_leading", 0):
                    note += f"[leads {leading:.0f}]"
                if note and int(at - start) in seconds:
                    notes.append(f"{at - start:.1f}:{note}")
            yield f"node {node}: {' '.join(notes)}"
        events = sorted(
            (datetime.fromisoformat(at).timestamp() - start, log.parent.name, text)
            for log in self.cluster.file.parent.glob("nodes/*/*.log")
            for at, text in LOG_LINE.findall(log.read_text())
        )
        events = [it for it in events if seconds.start <= it[0] < seconds.stop]
        yield from (f"{at:.3f} node {node}: {text[:110]}" for at, node, text in events[:LOG_LINES])
        if later := Counter(text[:24] for _, _, text in events[LOG_LINES:]):
            yield f"and {dict(later.most_common(5))}"
