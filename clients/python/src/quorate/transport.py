"""HTTP with failover.

It stays with one node while that answers. The core says what each failure means, and unless one is
final the same bytes go to the next node.
"""

from __future__ import annotations

import random
import time
from collections.abc import Callable, Generator, Iterator
from contextlib import closing, suppress
from typing import Any, TypeVar
from urllib.parse import urlencode

from msgspec import Raw, Struct

from .cluster import Cluster
from .connections import Node, NotConnected
from .core import Sent, call
from .encoding import from_json
from .errors import ErrorBody, Failure, Invalid, Refused, Unknown
from .nodes import Nodes
from .views import Network

T = TypeVar("T")

PATIENCE_S = 3.0
"""A node answers within about 2 s, plus any wait that was asked for, unless its disks are slow."""
FIRST_PAUSE_S = 0.02
LONGEST_PAUSE_S = 1.0
LONG_POLL_S = 10.0
FOLLOW_NODES_EVERY_S = 20.0
SILENCE_S = 2.5
"""A node sends something on a stream each second."""
MAX_ANSWER_BYTES = 256 << 20


class Unreached(Unknown):
    """No connection opened, so nothing was sent."""


class _Verdict(Struct):
    is_final: bool
    leaves_doubt: bool
    replaces_earlier: bool


def _judge(failure: Failure, is_write: bool = False, earlier: Failure | None = None) -> _Verdict:
    attempt = {"failure": failure.body(), "earlier": earlier and earlier.body()}
    return call("failed", _Verdict, attempt={**attempt, "is_write": is_write})


def is_final(failure: Failure) -> bool:
    """Whether no other node need be asked."""
    return _judge(failure).is_final


def _whole(parts: Generator[tuple[int, bytes], None, None]) -> tuple[int, bytes]:
    with closing(parts):
        status, first = next(parts, (0, b""))
        body = bytearray(first)
        for _, part in parts:
            body += part
            if len(body) >= MAX_ANSWER_BYTES:
                raise Invalid("the answer is too large")
    return status, bytes(body)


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
        if not timeout >= 0:
            raise Invalid("`timeout` must be a number of seconds")
        self.fleet = {
            "id": cluster.restore or cluster.network,
            "nodes": [(node.id, node.key) for node in cluster.nodes],
            "retired": cluster.retired_keys,
        }
        """The nodes that it is to reach, whose attestations a payer takes."""
        self._timeout = timeout
        self._nodes = Nodes(cluster, via)
        self._follow_at = 0.0
        self._last_took_s = 0.0
        self._closed = False

    @property
    def token(self) -> str:
        """What it now shows the nodes, which may be nothing."""
        return self._nodes.headers.get("Authorization", "").removeprefix("Bearer ")

    def close(self) -> None:
        self._closed = True
        self._nodes.close()

    @property
    def timeout(self) -> float:
        return self._timeout

    def deadline(self) -> float:
        return time.monotonic() + self._timeout

    def get(
        self, path: str, kind: type[T], wait: float = 0, within: float | None = None, **query: Any
    ) -> T:
        """The node may hold its answer back for `wait` seconds, until something changes.

        `within` shortens the time for which it is asked again.
        """
        timeout = min(within or self._timeout, self._timeout)
        query["wait_ms"] = round(wait * 1000) or None
        given = urlencode({name: value for name, value in query.items() if value is not None})
        target = f"{path}?{given}" if given else path
        for _ in self.attempts():
            try:
                return self._call(target, None, kind, time.monotonic() + timeout + wait, wait)
            except Refused as refusal:
                if refusal.code != "limit_reached":
                    raise
                last = refusal
        raise last

    def attempts(self) -> Iterator[float]:
        return attempts(self.deadline())

    def post(
        self,
        path: str,
        body: str,
        within: float,
        sent: Sent,
        may_send: Callable[[], bool] = lambda: True,
    ) -> bytes:
        """Notes each attempt in `sent`.

        It asks `may_send` before each retry.
        """
        deadline = time.monotonic() + within
        return bytes(self._call(path, body.encode(), Raw, deadline, 0, sent, may_send))

    def events(self, path: str, **query: str) -> Generator[list[bytes], None, None]:
        """The data of one node's server-sent events, as many at a time as have come.

        It ends only by a failure, and the next stream then goes to another node.
        """
        if self._closed:
            raise RuntimeError("the client is closed")
        node, target = self._nodes.current, f"/v1{path}?{urlencode(query)}"
        failure: Failure = Unknown("disconnected", f"{node.address}: the stream ended")
        try:
            with closing(node.exchange(target, None, SILENCE_S)) as parts:
                unread = b""
                for status, part in parts:
                    if status != 200:
                        failure = from_json(part + _whole(parts)[1], ErrorBody).failure()
                    if status != 200 or not part:
                        break
                    *events, unread = (unread + part).split(b"\n\n")
                    self._follow_nodes(node)
                    data = [it.removeprefix(b"data: ") for it in events if it.startswith(b"data: ")]
                    ending = b"".join(events[-1:]).partition(b"event: failure\ndata: ")[2]
                    if ending:
                        failure = from_json(ending, ErrorBody).failure()
                    if data or not ending:
                        yield data
        except (OSError, Invalid) as error:
            failure = Unknown("disconnected", f"{node.address}: {error}")
        self._nodes.leave(node)
        raise failure

    def move_on(self) -> None:
        self._nodes.leave(self._nodes.current)

    def _call(
        self,
        path: str,
        body: bytes | None,
        kind: type[T],
        deadline: float,
        wait: float,
        sent: Sent | None = None,
        may_send: Callable[[], bool] = lambda: True,
    ) -> T:
        sent = sent or Sent()
        to_report: Failure | None = None
        turned_away: set[Node] = set()
        # A slow shard answers slowly, so an attempt that ran out of time gives the next one more.
        patience = max(PATIENCE_S, 2 * self._last_took_s)
        for left in attempts(deadline):
            if to_report and not may_send():
                break
            node, began = self._nodes.current, time.monotonic()
            shown = self._nodes.headers
            try:
                answer = self._attempt(node, path, body, kind, wait + min(left, patience), sent)
            except Failure as failure:
                verdict = _judge(failure, body is not None, to_report)
                if verdict.is_final:
                    raise
                to_report = failure if verdict.replaces_earlier else to_report
                if not isinstance(failure, Unreached):
                    patience = max(patience, 2 * (time.monotonic() - began - wait))
                    sent.has_doubt |= verdict.leaves_doubt
                if isinstance(failure, Refused):
                    turned_away.add(node)
                elif failure.code == "disconnected":
                    # It may have left the roster, so the next node to answer is asked for that.
                    self._follow_at = 0
                else:
                    self._follow_nodes(node)
            else:
                if not wait:
                    self._last_took_s = time.monotonic() - began
                self._follow_nodes(node)
                return answer
            self._nodes.leave(node)
            if shown != self._nodes.headers:
                turned_away.clear()
            if len(turned_away) >= len(self._nodes):
                break
        assert to_report, "there is at least one attempt"
        raise to_report

    def _follow_nodes(self, node: Node) -> None:
        if time.monotonic() >= self._follow_at:
            self._follow_at = time.monotonic() + FOLLOW_NODES_EVERY_S
            # The list is a hint, and the caller's own answer must not be lost for it.
            with suppress(Failure):
                view = self._attempt(node, "/network", None, Network, LONGEST_PAUSE_S, Sent())
                self._nodes.follow(view)

    def _attempt(
        self, node: Node, path: str, body: bytes | None, kind: type[T], limit: float, sent: Sent
    ) -> T:
        if self._closed:
            raise RuntimeError("the client is closed")
        try:
            status, data = _whole(node.exchange("/v1" + path, body, limit, sent.connections.append))
            if status == 200:
                return from_json(data, kind)
            failure = from_json(data, ErrorBody).failure()
        except OSError as error:
            unknown = Unreached if isinstance(error, NotConnected) else Unknown
            failure = unknown("disconnected", f"{node.address}: {error}")
        except Invalid as error:
            # A proxy's error page, say. The request may have run all the same.
            failure = Unknown("bad_answer", f"{node.address}: {error}")
        raise failure
