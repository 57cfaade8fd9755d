"""Calls into the Rust core, which hashes and verifies everything, and has the rules of safe use.

`crates/client-core/src/surface/` lists its operations. It does no I/O: a session sends its reads.
"""

from __future__ import annotations

import weakref
from typing import TYPE_CHECKING, Any, TypeVar

from msgspec import Raw, Struct, json

from . import _core
from .errors import CursorExpired, Failure, Invalid, QuorateError, Unrecognized

if TYPE_CHECKING:
    from .transport import Transport

T = TypeVar("T")

GLANCE_S = 3.0
"""As long as one node is waited for, so that a thaw is seen over a slow link too."""


class _Error(Struct):
    kind: str
    message: str
    details: dict[str, Any]


class _Get(Struct):
    path: str
    query: dict[str, Any]
    wait_ms: int
    elsewhere: bool
    is_glance: bool


def _encode(arguments: object) -> bytes:
    try:
        return json.encode(arguments)
    except UnicodeError as error:
        raise Invalid(f"that is not text: {error.args[-1]}") from None


def _raised(error: _core.CoreError, last: Failure | None = None) -> QuorateError:
    it = json.decode(error.args[0], type=_Error)
    if it.kind == "gap":
        return CursorExpired("cursor_expired", f"{it.message}; allow_gaps=True goes on", it.details)
    if it.kind == "failure" and last:
        return last
    return (Unrecognized if it.kind == "unrecognized" else Invalid)(it.message)


def call(operation: str, kind: type[T], /, **arguments: object) -> T:
    """An operation that needs no read. A check gives `True`, or raises `Invalid`."""
    try:
        result = _core.call(operation, _encode(arguments))
    except _core.CoreError as error:
        raise _raised(error) from None
    return decode(result, kind)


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
        self._transport = transport
        try:
            self._session = _core.Session(_encode(trust))
        except _core.CoreError as error:
            raise _raised(error) from None

    def run(self, operation: str, kind: type[T], /, **arguments: object) -> T:
        task, last = self._session.start(operation, _encode(arguments)), None
        try:
            is_done, output = task.step()
            while not is_done:
                try:
                    body = self._get(json.decode(output, type=_Get))
                except Failure as failure:
                    last = failure
                    is_done, output = task.step(failure=_encode(failure.body()))
                else:
                    is_done, output = task.step(body=body)
        except _core.CoreError as error:
            raise _raised(error, last) from None
        return decode(output, kind)

    def tie(self, handle: int, owner: object) -> int:
        """The core keeps a committee or a feed for as long as its owner lives."""
        weakref.finalize(owner, self.run, "release", int, handles=[handle])
        return handle

    def _get(self, it: _Get) -> bytes:
        if it.elsewhere:
            self._transport.move_on()
        wait, within = it.wait_ms / 1000, GLANCE_S if it.is_glance else None
        return bytes(self._transport.get(it.path, Raw, wait, within=within, **it.query))
