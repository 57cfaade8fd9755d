"""Three regions on one machine, each a network namespace of its own with addresses in 127/8.

A child process carries IP packets between them and delays each one, so TCP's handshakes, windows
and retransmissions are real. Nothing can reach the machine's own network.
"""

import ctypes
import fcntl
import heapq
import itertools
import mmap
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

REGIONS = "ABC"
CLONE_NEWNET, TUNSETIFF, IFF_TUN_NO_PI = 0x40000000, 0x400454CA, 0x1001
LIBC = ctypes.CDLL(None, use_errno=True)


@dataclass(frozen=True)
class Links:
    trips_ms: tuple[float, ...]
    """The round trips of A-B, A-C and B-C."""
    jitter_ms: float
    """The most that is added to a round trip at random. Packets stay in order."""
    loss: float
    """The share of packets that are lost, each way."""
    mtu: int

    def trip_ms(self, one: int, other: int) -> float:
        return 0 if one == other else self.trips_ms[one + other - 1]


def address(region: int, number: int) -> str:
    return f"127.{region + 1}.0.{number}"


def _check(result: int) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), "cannot use a network namespace; try `unshare -r`")


class Wan:
    """Once it exists, this thread is in one of its regions."""

    def __init__(self, links: Links) -> None:
        self.links = links
        self.lost = mmap.mmap(-1, len(REGIONS))
        """By region, whether it is cut off."""
        self._spaces: list[int] = []
        self._tunnels: list[int] = []
        for region in range(len(REGIONS)):
            self._make(region)
        self._carrier = multiprocessing.get_context("fork").Process(target=self._carry, daemon=True)
        self._carrier.start()

    def enter(self, region: int) -> None:
        """The sockets and processes that this thread makes next are in that region."""
        _check(LIBC.setns(self._spaces[region], CLONE_NEWNET))

    def _make(self, region: int) -> None:
        _check(LIBC.unshare(CLONE_NEWNET))
        self._spaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
        self._tunnels.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(self._tunnels[region], TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
        for name in "all", "wan":
            Path(f"/proc/sys/net/ipv4/conf/{name}/route_localnet").write_text("1")
        gate = f"127.{region + 1}.1.1"
        steps = [
            "link set lo up",
            "addr del 127.0.0.1/8 dev lo",
            "addr add 127.0.0.1/32 dev lo",
            f"addr add {address(region, 250)}/16 dev lo",
            f"link set wan up mtu {self.links.mtu} txqueuelen 10000",
            f"addr add {gate}/32 dev wan scope global",
        ]
        others = (it for it in range(len(REGIONS)) if it != region)
        steps += [f"route add {address(other, 0)}/16 dev wan src {gate}" for other in others]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(steps) + "\n", text=True, check=True)

    def _carry(self) -> None:
        with suppress(OSError):
            os.nice(-10)
        links, tunnels, lost, parent = self.links, self._tunnels, self.lost, os.getppid()
        queue: list[tuple[float, int, int, bytes]] = []
        last_due: dict[tuple[int, int], float] = {}
        numbers = itertools.count()

        def take(source: int, packet: bytes) -> None:
            target = packet[17] - 1
            is_ours = packet[0] >> 4 == 4 and packet[16] == 127 and 0 <= target < len(REGIONS)
            if is_ours and not (lost[source] or lost[target] or random.random() < links.loss):
                trip_ms = links.trip_ms(source, target) + random.random() * links.jitter_ms
                due = max(time.monotonic() + trip_ms / 2000, last_due.get((source, target), 0))
                last_due[source, target] = due
                heapq.heappush(queue, (due, next(numbers), target, packet))

        while os.getppid() == parent:
            wait = max(0, queue[0][0] - time.monotonic()) if queue else 1
            for tunnel in select.select(tunnels, [], [], wait)[0]:
                with suppress(BlockingIOError):
                    for _ in range(64):
                        take(tunnels.index(tunnel), os.read(tunnel, links.mtu))
            while queue and queue[0][0] <= time.monotonic():
                _, _, target, packet = heapq.heappop(queue)
                os.write(tunnels[target], packet)
