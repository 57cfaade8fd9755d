"""An event loop on which gRPC keeps up with HTTP while the client is busy.

gRPC's thread announces each finished operation with one byte on a socket, and its reader takes
one byte in each turn of the loop. Once the socket is full, that thread blocks, so all channels
together advance by one operation in a turn. See journal/testing/the-audit-on-level-9.md.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any, TypeVarTuple

MOST_BYTES = 1 << 16
Args = TypeVarTuple("Args")


class Loop(asyncio.SelectorEventLoop):
    def add_reader(self, fd: Any, callback: Callable[[*Args], object], *args: *Args) -> None:  # noqa: ANN401
        """Only gRPC calls this. Its callback handles every finished operation, and takes a byte."""

        def take_all_bytes() -> None:
            with suppress(BlockingIOError):
                waiting = fd.recv(MOST_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
                fd.recv(len(waiting[1:]))
            callback(*args)

        super().add_reader(fd, take_all_bytes)
