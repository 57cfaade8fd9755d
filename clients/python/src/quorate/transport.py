"""HTTP with failover.

Every request is safe to repeat and any node takes any request, so the whole policy is: stay with
one node while it answers, and on anything but a result or a refusal send the same bytes to the
next. `Refused` is raised only when it is known to hold for every attempt that was made.
"""

from __future__ import annotations

import random
import time
from collections.abc import Iterator
from typing import Any, Literal, TypeVar
from urllib.parse import urlencode

import urllib3
from msgspec import Struct

from .cluster import Cluster
from .encoding import from_json
from .errors import CursorExpired, Failure, Invalid, NotFound, Refused, Stale, Unknown

T = TypeVar("T")

PATIENCE_S = 3.0
"""A working node answers within about 2 s, plus any wait that was asked for."""
FIRST_PAUSE_S = 0.02
LONGEST_PAUSE_S = 1.0
IDLE_CONNECTIONS_PER_NODE = 64
MAX_ANSWER_BYTES = 256 << 20

_REFUSALS = {
    "no_such_committee": NotFound,
    "no_such_item": NotFound,
    "stale": Stale,
    "cursor_expired": CursorExpired,
}
# HTTP's own refusals come before the service sees a request, so say nothing of earlier attempts.
_TURNED_AWAY = {
    "unauthenticated",
    "foreign_origin",
    "no_such_route",
    "wrong_method",
    "too_slow",
    "too_large",
    "not_json",
    "wrong_network",
}


class ErrorBody(Struct):
    error: Literal["refused", "unknown"]
    code: str
    message: str
    details: dict[str, Any]

    def failure(self) -> Failure:
        kind: type[Failure] = _REFUSALS.get(self.code, Refused)
        if self.error == "unknown":
            kind = Unknown
        elif self.code == "proposal_ended" and self.details.get("outcome") == "stale":
            kind = Stale
        return kind(self.code, self.message, self.details)


def attempts(deadline: float) -> Iterator[float]:
    """Yields the time left before each attempt, pausing longer each time. Yields at least once."""
    pause = FIRST_PAUSE_S
    while True:
        yield max(deadline - time.monotonic(), FIRST_PAUSE_S)
        delay = random.uniform(pause / 2, pause)
        if time.monotonic() + delay >= deadline:
            return
        time.sleep(delay)
        pause = min(2 * pause, LONGEST_PAUSE_S)


class Transport:
    def __init__(self, cluster: Cluster, timeout: float, via: int | None) -> None:
        self._timeout = timeout
        self._headers = {**cluster.headers(), "Content-Type": "application/json"}
        tls = cluster.tls_context()
        scheme, options = ("https", {"ssl_context": tls}) if tls else ("http", {})
        self._pools = [
            urllib3.connection_from_url(
                f"{scheme}://{node.address}", maxsize=IDLE_CONNECTIONS_PER_NODE, **options
            )
            for node in cluster.nodes
        ]
        ids = [node.id for node in cluster.nodes]
        if via is not None and via not in ids:
            raise Invalid(f"the cluster file has no node {via}")
        self._current = random.randrange(len(ids)) if via is None else ids.index(via)
        self._closed = False

    def close(self) -> None:
        self._closed = True
        for pool in self._pools:
            pool.close()

    def deadline(self) -> float:
        return time.monotonic() + self._timeout

    def get(self, path: str, kind: type[T], wait: float = 0, **query: str | int | None) -> T:
        """The node may hold its answer back for `wait` seconds, until something changes."""
        query["wait_ms"] = round(wait * 1000) or None
        given = urlencode({name: value for name, value in query.items() if value is not None})
        target = f"{path}?{given}" if given else path
        return self._call(target, None, kind, self.deadline() + wait, wait)

    def post(self, path: str, body: bytes, kind: type[T], deadline: float) -> T:
        return self._call(path, body, kind, deadline, 0)

    def move_on(self) -> None:
        self._leave(self._current)

    def _leave(self, node: int) -> None:
        # Threads that fail on one node together must not each skip another.
        if self._current == node:
            self._current = (node + 1) % len(self._pools)

    def _call(
        self, path: str, body: bytes | None, kind: type[T], deadline: float, wait: float
    ) -> T:
        unknown: Unknown | None = None
        turned_away: dict[int, Refused] = {}
        for left in attempts(deadline):
            node = self._current
            try:
                return self._attempt(node, path, body, kind, wait + min(left, PATIENCE_S))
            except Unknown as failure:
                # A node's own account of the trouble says more than a later timeout.
                if unknown is None or failure.code != "disconnected":
                    unknown = failure
            except Refused as failure:
                if failure.code not in _TURNED_AWAY:
                    raise
                turned_away[node] = failure
            self._leave(node)
            if len(turned_away) == len(self._pools):
                break
        if unknown and (body is not None or not turned_away):
            raise unknown
        raise turned_away.popitem()[1]

    def _attempt(self, node: int, path: str, body: bytes | None, kind: type[T], limit: float) -> T:
        if self._closed:
            raise RuntimeError("the client is closed")
        pool = self._pools[node]
        try:
            response = pool.urlopen(
                "GET" if body is None else "POST",
                "/v1" + path,
                body,
                self._headers,
                retries=False,
                redirect=False,
                timeout=urllib3.Timeout(total=limit, connect=PATIENCE_S),
                preload_content=False,
            )
            data = response.read(MAX_ANSWER_BYTES)
            if len(data) == MAX_ANSWER_BYTES:
                response.close()
                raise Invalid("the answer is too large")
            if response.status == 200:
                return from_json(data, kind)
            failure = from_json(data, ErrorBody).failure()
        except urllib3.exceptions.HTTPError as error:
            failure = Unknown("disconnected", f"{pool.host}:{pool.port}: {error}")
        except Invalid as error:
            # A proxy's error page, say. The request may have run all the same.
            failure = Unknown("bad_answer", f"{pool.host}:{pool.port}: {error}")
        raise failure
