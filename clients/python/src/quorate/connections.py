"""HTTP/1.1 on persistent connections to one node, with llhttp as the parser.

A payer makes one request for each approval, and urllib3 took as long over it as the cluster did.
`journal/clients/python-feed.md` has the measurements.
"""

from __future__ import annotations

import os
import socket
import ssl
import weakref
from collections import deque
from collections.abc import Callable, Generator, Mapping
from contextlib import suppress
from urllib.parse import urlsplit

from httptools import HttpParserError, HttpParserUpgrade, HttpResponseParser

from .dialing import race

IDLE_CONNECTIONS = 64
CONNECT_WITHIN_S = 3.0
READ_BYTES = 1 << 16


class NotConnected(OSError):
    """Nothing was sent."""


class _Answer:
    """The parser calls these methods."""

    def __init__(self) -> None:
        self.parts: list[bytes] = []
        self.status, self.connection = 0, ""
        self.has_length = self.is_whole = self.keeps_alive = False
        self.parser = HttpResponseParser(self)

    def on_message_begin(self) -> None:
        if self.is_whole:
            raise ValueError("a second answer follows")

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"connection":
            self.connection += value.decode("latin-1")
        self.has_length |= name.lower() in (b"content-length", b"transfer-encoding")

    def on_headers_complete(self) -> None:
        # A proxy may first send an interim answer, such as 100.
        if (status := self.parser.get_status_code()) >= 200:
            self.status, self.keeps_alive = status, self.parser.should_keep_alive()

    def on_body(self, part: bytes) -> None:
        self.parts.append(part)

    def on_message_complete(self) -> None:
        self.is_whole = self.status != 0

    def take(self, data: bytes) -> bytes:
        """Gives the part of the body that is in `data`, which is empty once the peer has closed."""
        if not data:
            if self.has_length or not self.status:
                raise ConnectionError("the connection closed before the answer was whole")
            self.is_whole, self.keeps_alive = True, False
        try:
            self.parser.feed_data(data)
        except (HttpParserError, HttpParserUpgrade) as error:
            raise ConnectionError(f"the answer is not HTTP: {error.__context__ or error}") from None
        parts, self.parts = self.parts, []
        return b"".join(parts)


class Node:
    """Threads may share it. It makes no connection until it is used."""

    def __init__(
        self, address: str, tls: ssl.SSLContext | None, headers: Mapping[str, str]
    ) -> None:
        self.address, self.scheme = address.lower(), "https" if tls else "http"
        self.use(tls, headers)
        self._idle: deque[socket.socket] = deque()
        self._process = os.getpid()
        self._closing = weakref.finalize(self, _close_all, self._idle)

    def use(self, tls: ssl.SSLContext | None, headers: Mapping[str, str]) -> None:
        """Sets the authorities of new connections, and the headers of new requests."""
        self._tls = tls
        self._headers = "".join(f"{name}: {value}\r\n" for name, value in headers.items())

    def close(self) -> None:
        self._closing()

    def hang_up(self) -> None:
        """Closes its idle connections. Behind a balancer, a new one may reach another node."""
        _close_all(self._idle)

    def exchange(
        self,
        target: str,
        body: bytes | None,
        timeout: float,
        on_answer: Callable[[str], None] = lambda _: None,
    ) -> Generator[tuple[int, bytes], None, None]:
        """The status with each part of the answer. Any that takes `timeout` raises `OSError`.

        `on_answer` is given the header `Connection` of an answer that is whole.
        """
        method, length = ("POST", f"Content-Length: {len(body)}\r\n") if body else ("GET", "")
        head = f"{method} {target} HTTP/1.1\r\nHost: {self.address}\r\n{self._headers}{length}\r\n"
        connection, answer = self._reuse() or self._connect(timeout), _Answer()
        is_reusable = False
        try:
            connection.settimeout(timeout)
            # A node may refuse a request by its head and close, so its answer is read all the same.
            with suppress(BrokenPipeError, ConnectionResetError):
                connection.sendall(head.encode() + (body or b""))
            while not answer.is_whole:
                part = answer.take(connection.recv(READ_BYTES))
                if part or answer.is_whole:
                    yield answer.status, part
            on_answer(answer.connection)
            is_reusable = answer.keeps_alive
        finally:
            del answer.parser  # Each refers to the other.
            if is_reusable and self._closing.alive and len(self._idle) < IDLE_CONNECTIONS:
                self._idle.append(connection)
            else:
                connection.close()

    def _reuse(self) -> socket.socket | None:
        """A write on a connection that the node has closed would be in doubt for no reason."""
        if self._process != os.getpid():
            # After a fork, either process could read the other's answer.
            _close_all(self._idle)
            self._process = os.getpid()
        with suppress(IndexError):
            while connection := self._idle.pop():
                try:
                    connection.setblocking(False)
                    connection.recv(1)
                except (BlockingIOError, ssl.SSLWantReadError):
                    return connection
                except OSError:
                    pass
                connection.close()
        return None

    def _connect(self, timeout: float) -> socket.socket:
        try:
            url, timeout = urlsplit(f"//{self.address}"), min(timeout, CONNECT_WITHIN_S)
            host = url.hostname or ""
            plain = race(host, url.port or 0, timeout)
            plain.settimeout(timeout)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if not self._tls:
                return plain
            return self._tls.wrap_socket(plain, server_hostname=host.rstrip("."))
        except (OSError, ValueError) as error:
            raise NotConnected(f"cannot connect: {error}") from error


def _close_all(idle: deque[socket.socket]) -> None:
    with suppress(IndexError):
        while True:
            idle.pop().close()
