"""Closed loops of HTTP requests, signed beforehand, each connection to a node regardless of leader.

It needs the Python client. A decision is an open and three votes, on one of 200 committees of five.
"""

import itertools
import multiprocessing
import re
import selectors
import socket
import time
from collections.abc import Iterator
from datetime import timedelta
from multiprocessing.queues import Queue
from multiprocessing.synchronize import Barrier

from local_cluster import LocalCluster

COMMITTEES, MOST_PROCESSES, SECONDS, BATCH = 200, 16, 3, 100

# A kind of request, connections, and enough decisions for them.
CASES = [
    ("write", 1, 2_000),
    ("write", 16, 10_000),
    ("write", 256, 40_000),
    ("write", 1024, 60_000),
    ("batch", 64, 100_000),
    ("read", 1, 0),
    ("read", 256, 0),
]


def post(path: str, body: bytes) -> bytes:
    head = f"POST /v1/{path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


def scripts(file: str, kind: str, part: range, count: int, decisions: int) -> list[Iterator[bytes]]:
    """What each of `count` connections sends, to the committees of `part`."""
    from quorate import Client, Config, Decision, Member, PrivateKey, to_json

    client, committees = Client(file), []
    for number in part:
        keys = [PrivateKey.generate() for _ in range(5)]
        members = (Member.voter(f"m{seat}", key.public_key) for seat, key in enumerate(keys))
        name = f"{kind}{decisions}x{count}c{number}"
        committees.append((client.found(name, Config.of(members, threshold=3), keys), keys))
    if kind == "read":
        line = "GET /v1/committees/{} HTTP/1.1\r\nHost: localhost\r\n\r\n"
        reads = [line.format(committee.name).encode() for committee, _ in committees]
        return [itertools.cycle(reads[at % len(reads) :] + reads) for at in range(count)]

    reads = [committee._read_live() for committee, _ in committees]
    turns = itertools.cycle(zip(committees, reads, strict=True))

    def decide() -> list[bytes]:
        (committee, keys), live = next(turns)
        request = committee._sign_open(bytes(32), None, keys[0], live, timedelta(minutes=5))
        decision = Decision(committee, request.body, committee.epoch.hash)
        return [to_json(request), *(to_json(decision.sign_vote("approve", it)) for it in keys[:3])]

    def script() -> Iterator[bytes]:
        signed = [decide() for _ in range(decisions // count)]
        if kind == "write":
            paths = ["decisions", "votes", "votes", "votes"]
            return iter([post(*it) for bodies in signed for it in zip(paths, bodies, strict=True)])
        batches = []
        for at in range(0, len(signed), BATCH):
            for step, field in enumerate([b"open", b"vote", b"vote", b"vote"]):
                items = (b'{"%s":%s}' % (field, it[step]) for it in signed[at : at + BATCH])
                batches.append(post("batch", b"[%s]" % b",".join(items)))
        return iter(batches)

    return [script() for _ in range(count)]


def is_whole(reply: bytes) -> bool:
    head, found, body = reply.partition(b"\r\n\r\n")
    length = re.search(rb"(?i)content-length: (\d+)", head)
    return bool(found) and (len(body) == int(length[1]) if length else body.endswith(b"0\r\n\r\n"))


def drive(connections: dict[socket.socket, Iterator[bytes]]) -> tuple[list[float], int, int]:
    """The waits, and how many requests were done and how many not."""
    selector, waits, done, failed = selectors.DefaultSelector(), [], 0, 0
    sent, replies, end = {}, {}, time.perf_counter() + SECONDS

    def send(connection: socket.socket) -> None:
        request = next(connections[connection], None)
        sent[connection], replies[connection] = time.perf_counter(), b""
        if request is None or sent[connection] > end:
            selector.unregister(connection)
        else:
            connection.sendall(request)

    for connection in connections:
        selector.register(connection, selectors.EVENT_READ, connection)
        send(connection)
    while selector.get_map():
        for key, _ in selector.select():
            if not (received := key.data.recv(1 << 16)):
                raise ConnectionError("a node closed a connection")
            replies[key.data] += received
            if is_whole(reply := replies[key.data]):
                waits.append(time.perf_counter() - sent[key.data])
                errors = reply.count(b'"error"') or int(not reply.startswith(b"HTTP/1.1 200"))
                done, failed = done + (reply.count(b'"reply"') or not errors), failed + errors
                send(key.data)
    return waits, done, failed


def work(
    cluster: LocalCluster,
    case: tuple[str, int, int],
    index: int,
    ready: Barrier,
    results: "Queue[tuple[list[float], int, int]]",
) -> None:
    (kind, count, decisions), processes = case, ready.parties - 1
    part, connections = range(index, COMMITTEES, processes), {}
    mine = scripts(str(cluster.file), kind, part, count // processes, decisions // processes)
    # A node closes a connection that stays silent, so all finish signing first.
    ready.wait()
    for at, script in enumerate(mine, index):
        host, _, port = cluster.addresses[at % len(cluster.addresses)].rpartition(":")
        connections[socket.create_connection((host, int(port)))] = script
    ready.wait()
    results.put(drive(connections))


def play_case(cluster: LocalCluster, case: tuple[str, int, int]) -> str:
    processes = min(case[1], MOST_PROCESSES)
    ready = multiprocessing.Barrier(processes + 1)
    results: Queue[tuple[list[float], int, int]] = multiprocessing.Queue()
    for index in range(processes):
        arguments = (cluster, case, index, ready, results)
        multiprocessing.Process(target=work, args=arguments, daemon=True).start()
    ready.wait(timeout=55)
    ready.wait(timeout=5)
    began, cpu = time.perf_counter(), cluster.cpu_seconds()
    parts = [results.get(timeout=60) for _ in range(processes)]
    took, cpu = time.perf_counter() - began, cluster.cpu_seconds() - cpu
    waits = sorted(1000 * wait for part in parts for wait in part[0])
    done, failed = sum(part[1] for part in parts), sum(part[2] for part in parts)
    return (
        f"{case[0]} x{case[1]} {done / took:.0f}/s {1e6 * cpu / done:.1f}us"
        f" p50 {waits[len(waits) // 2]:.1f} p99 {waits[len(waits) * 99 // 100]:.1f}"
        f" failed {failed}"
    )


def play(cluster: LocalCluster) -> str:
    return "".join(f"\n  {play_case(cluster, case)}" for case in CASES)
