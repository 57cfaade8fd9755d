"""Connects to whichever of a name's addresses answers, as RFC 8305 describes.

`socket.create_connection` tries them in turn, so one that drops packets would use up all the time.
"""

from __future__ import annotations

import errno
import os
import selectors
import socket
import time
from collections import Counter
from contextlib import ExitStack
from typing import Any, cast

HEAD_START_S = 0.1


def race(host: str, port: int, timeout: float) -> socket.socket:
    """The first connection that is made. Each address has a head start over the next."""
    waiting = _by_turns(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    deadline = time.monotonic() + timeout
    failure = OSError("the name has no address")
    with selectors.DefaultSelector() as running, ExitStack() as sockets:
        while waiting or running.get_map():
            if waiting:
                family, kind, protocol, _, address = waiting.pop(0)
                try:
                    attempt = sockets.enter_context(socket.socket(family, kind, protocol))
                    attempt.setblocking(False)
                    _check(attempt.connect_ex(address))
                except OSError as error:
                    failure = error
                    continue
                running.register(attempt, selectors.EVENT_WRITE, attempt)
            left = deadline - time.monotonic()
            for key, _ in running.select(min(left, HEAD_START_S) if waiting else left):
                attempt = cast(socket.socket, running.unregister(key.fileobj).data)
                try:
                    _check(attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR))
                except OSError as error:
                    failure = error
                else:
                    return attempt.dup()
            if time.monotonic() >= deadline:
                raise TimeoutError("timed out")
    raise failure


def _check(code: int) -> None:
    if code not in (0, errno.EINPROGRESS, errno.EWOULDBLOCK):
        raise OSError(code, os.strerror(code))


def _by_turns(addresses: list[Any]) -> list[Any]:
    """IPv4 and IPv6 take turns, since a whole family is what usually fails."""
    seen: Counter[int] = Counter()

    def turn(address: Any) -> int:
        seen[address[0]] += 1
        return seen[address[0]]

    return sorted(addresses, key=turn)
