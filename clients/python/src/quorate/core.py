"""Calls into the Rust core, which hashes and verifies everything, and has the rules of safe use.

`crates/client-core/src/surface/` lists its operations. It does no I/O: a task sends its requests.
"""

from __future__ import annotations

import math
import queue
import threading
import time
import weakref
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec import Raw, Struct, json

from . import _core
from .errors import ErrorBody, Failure, Invalid

if TYPE_CHECKING:
    from .transport import Transport

T = TypeVar("T")

GLANCE_S = 3.0
"""As long as one node is waited for, so that a thaw is seen over a slow link too."""


class Sent(Struct):
    """What the attempts of one POST have shown."""

    has_doubt: bool = False
    """One of them may yet take effect."""
    connections: list[str] = []
    """The header `Connection` of each answer."""
    reply: str | None = None
    failure: Any = None


class _Ask(Struct):
    path: str
    query: dict[str, Any]
    wait_ms: int
    elsewhere: bool
    is_glance: bool
    wants_token: bool
    body: str | None
    permit: dict[str, int] | None


def _check_finite(name: str, value: object) -> None:
    """JSON would have `null` in its place, which means that it was not given."""
    if isinstance(value, float) and not math.isfinite(value):
        raise Invalid(f"`{name}` cannot be {value}")
    if isinstance(value, dict):
        for field, each in value.items():
            _check_finite(field, each)


def _encode(arguments: object) -> bytes:
    _check_finite("the value", arguments)
    try:
        return json.encode(arguments)
    except UnicodeError as error:
        raise Invalid(f"that is not text: {error.args[-1]}") from None


def call(operation: str, kind: type[T], /, **arguments: object) -> T:
    """An operation that needs no read. A check gives `True`, or raises `Invalid`."""
    return decode(_core.call(operation, _encode(arguments)), kind)


def decode(result: bytes | Raw, kind: type[T]) -> T:
    try:
        return json.decode(result, type=kind)
    except ValueError as error:
        raise Invalid(str(error)) from None


def message(operation: str, /, **arguments: object) -> bytes:
    return bytes.fromhex(call(operation, str, **arguments))


class Session:
    """What one client has verified of its network. Threads may share it."""

    def __init__(self, transport: Transport, trust: object) -> None:
        self.transport = transport
        self._session = _core.Session(_encode((trust, transport.fleet)))

    def run(self, operation: str, kind: type[T], /, **arguments: object) -> T:
        return decode(Task(self, operation, arguments).finish(), kind)

    def poll(self, operation: str, kind: type[T], /, **arguments: object) -> T | None:
        """Runs an operation that may have nothing to give."""
        result = Task(self, operation, arguments).finish()
        return None if result == b"null" else decode(result, kind)

    def tie(self, handle: int, owner: object) -> int:
        """The core keeps what a handle names for as long as its owner lives."""
        weakref.finalize(owner, self.run, "release", bool, handle=handle)
        return handle


class Task:
    """An operation under way. If it has several requests at once, each gets a thread."""

    def __init__(self, session: Session, operation: str, arguments: object) -> None:
        self._session, self._transport = session, session.transport
        self._task = session._session.start(operation, _encode(arguments))
        self._answers: queue.SimpleQueue[tuple[int, bytes | Exception]] = queue.SimpleQueue()
        self._under_way, self._may_block = 0, False
        self._posts: Iterator[float] | None = None
        self._unused_s: float | None = None

    def finish(self) -> bytes:
        self._may_block = True
        result = self._step()
        while result is None:
            result = self._resume(*self._answers.get())
        return result

    def advance(self, timeout: float) -> bool:
        """Gives an endless task the answers that have come. Says whether any came in that time."""
        if not self._under_way:
            self._step()
        try:
            self._resume(*self._answers.get(timeout=max(timeout, 0)))
        except queue.Empty:
            return False
        for _ in range(self._answers.qsize()):
            self._resume(*self._answers.get())
        return True

    def _resume(self, id: int, answer: bytes | Exception) -> bytes | None:
        self._under_way -= 1
        if isinstance(answer, Failure):
            return self._step(id, _encode(answer.body()), True)
        if isinstance(answer, Exception):
            raise answer
        return self._step(id, answer)

    def _step(self, *answer: Any) -> bytes | None:
        kind, output = self._task.step(*answer)
        if kind == "failed":
            raise decode(output, ErrorBody).failure()
        if kind == "done":
            return output
        asks = decode(output, list[tuple[int, _Ask]])
        self._under_way += len(asks)
        for ask in asks:
            if self._under_way == 1 and self._may_block:
                self._answer(*ask)
            else:
                threading.Thread(target=self._answer, args=ask, daemon=True).start()
        return None

    def _answer(self, id: int, ask: _Ask) -> None:
        try:
            if ask.elsewhere:
                self._transport.move_on()
            self._answers.put((id, self._post(ask, ask.body) if ask.body else self._get(ask)))
        except Exception as error:  # `_resume` deals with it, on the caller's thread.
            self._answers.put((id, error))

    def _get(self, it: _Ask) -> bytes:
        if it.wants_token:
            return self._transport.token.encode()
        if not it.path:
            time.sleep(it.wait_ms / 1000)
            return b""
        wait, within = it.wait_ms / 1000, GLANCE_S if it.is_glance else None
        return bytes(self._transport.get(it.path, Raw, wait, within=within, **it.query))

    def _post(self, it: _Ask, body: str) -> bytes:
        def may_send() -> bool:
            return not it.permit or self._session.run("is_good", bool, permit=it.permit)

        self._posts = self._posts or self._transport.attempts()
        left_s, self._unused_s = self._unused_s or next(self._posts, None), None
        if left_s is None:
            return b"null"
        posted = Sent()
        if not may_send():
            # To pause again could spend the next permit too.
            self._unused_s = left_s
            return _encode(posted)
        try:
            reply = self._transport.post(it.path, body, left_s, posted, may_send)
            posted.reply = reply.decode(errors="replace")
        except Failure as failure:
            posted.failure = failure.body()
        return _encode(posted)
