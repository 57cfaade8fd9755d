"""HTTP as proxies and dying nodes speak it."""

import os
import socket
import threading
from contextlib import contextmanager, suppress

import pytest

from quorate.connections import Node, NotConnected

OK = b"HTTP/1.1 200 OK\r\n"
PLAIN = OK + b"Content-Length: 2\r\n\r\n{}"
CHUNKS = OK + b"Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n"


@contextmanager
def serving(*connections):
    """Each connection gives its answers, one to a request's head, and then closes."""
    closed = threading.Semaphore(0)

    def serve():
        for answers in connections:
            with suppress(OSError), listener.accept()[0] as peer, peer.makefile("rb") as lines:
                for answer in answers:
                    while lines.readline().strip():
                        pass
                    peer.sendall(answer)
            closed.release()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield Node(f"127.0.0.1:{listener.getsockname()[1]}", None, {}), closed


def ask(node, body=None, timeout=30):
    parts = list(node.exchange("/", body, timeout))
    return parts[0][0], b"".join(part for _, part in parts)


@pytest.mark.parametrize(
    "answer",
    [CHUNKS + b"0\r\n\r\n", b"HTTP/1.0 200 OK\r\n\r\n{}", b"HTTP/1.1 100 Continue\r\n\r\n" + PLAIN],
)
def test_each_framing_is_read(answer):
    with serving([PLAIN, answer]) as (node, _):
        assert ask(node) == ask(node) == (200, b"{}")


@pytest.mark.parametrize("answer", [b"", OK, PLAIN[:-1], CHUNKS, PLAIN + PLAIN, b"SSH-2.0\r\n"])
def test_an_answer_that_is_cut_or_garbled_leaves_doubt_and_spoils_no_other(answer):
    with serving([answer], [PLAIN]) as (node, _):
        with pytest.raises(ConnectionError):
            ask(node)
        assert ask(node) == (200, b"{}")


def test_nothing_is_sent_on_a_connection_that_the_node_has_closed():
    with serving([PLAIN], [PLAIN]) as (node, closed):
        ask(node)
        closed.acquire()
        assert ask(node) == (200, b"{}")


def test_a_late_answer_is_not_taken_for_that_of_the_next_request():
    with serving([b"", PLAIN.replace(b"{}", b"[]")], [PLAIN]) as (node, _):
        with pytest.raises(TimeoutError):
            ask(node, timeout=1)
        assert ask(node) == (200, b"{}")


def test_a_stream_that_is_left_closes_its_connection():
    with serving([CHUNKS, b"0\r\n\r\n"], [PLAIN]) as (node, _):
        stream = node.exchange("/", None, 30)
        next(stream)
        stream.close()
        assert ask(node) == (200, b"{}")


def test_a_forked_process_uses_none_of_its_parents_connections(monkeypatch):
    with serving([PLAIN, PLAIN.replace(b"{}", b"[]")], [PLAIN]) as (node, _):
        ask(node)
        monkeypatch.setattr(os, "getpid", os.getppid)
        assert ask(node) == (200, b"{}")


def test_a_refusal_is_read_although_the_body_was_not():
    with serving([PLAIN.replace(b"200", b"413")]) as (node, _):
        assert ask(node, bytes(32 << 20)) == (413, b"{}")


def test_a_refused_connection_leaves_no_doubt():
    with socket.socket() as deaf, pytest.raises(NotConnected):
        deaf.bind(("127.0.0.1", 0))
        ask(Node(f"127.0.0.1:{deaf.getsockname()[1]}", None, {}))
