"""A node's name may have several addresses, of which some drop every packet."""

import socket
from contextlib import ExitStack, suppress

import pytest

from quorate import Client


@pytest.fixture
def deaf():
    """The kernel drops what is sent to a listener whose queue is full."""
    with ExitStack() as sockets:
        listener = sockets.enter_context(socket.create_server(("127.0.0.1", 0), backlog=0))
        address = listener.getsockname()
        sockets.enter_context(socket.create_connection(address))
        with suppress(TimeoutError):
            while True:
                sockets.enter_context(socket.create_connection(address, 0.5))
        yield address


def test_addresses_that_drop_packets_are_passed(cli, deaf, monkeypatch):
    resolve = socket.getaddrinfo

    def with_deaf_ones(host, port, *args, **options):
        return 2 * resolve(*deaf, *args, **options) + resolve(host, port, *args, **options)

    monkeypatch.setattr(socket, "getaddrinfo", with_deaf_ones)
    with Client(cli.cluster, timeout=30) as client:
        assert client.committee("fleet").name == "fleet"
