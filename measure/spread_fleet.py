"""A throwaway fleet over the regions of a `Wan`, with etcd beside it, and HTTP to both."""

import asyncio
import json
import os
import random
import re
import socket
import subprocess
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from signed_requests import Json, shard_of
from wan import REGIONS, Wan, address

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Group:
    """Servers that are spread over the regions, and that speak HTTP on one port."""

    def __init__(self, wan: Wan, root: Path, counts: Iterable[int], first: int, port: int) -> None:
        self.wan, self.root, self.port = wan, root, port
        places = [(region, first + at) for region, n in enumerate(counts) for at in range(n)]
        self.regions = [region for region, _ in places]
        self.hosts = [address(*place) for place in places]
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.children: list[subprocess.Popen[bytes]] = []
        self.retries = Counter[str]()
        self._pools = defaultdict[int, list[Connection]](list)

    def spawn(self, region: int, command: list[str], log: str) -> subprocess.Popen[bytes]:
        self.wan.enter(region)
        environment = os.environ | {"QUORATE_HOME": "home", "NO_COLOR": "1"}
        with (self.root / f"{log}.log").open("a") as file:
            child = subprocess.Popen(
                command,
                cwd=self.root,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=file,
                stderr=file,
            )
        self.children.append(child)
        return child

    def kill(self, server: int) -> None:
        child = self.running.pop(server)
        child.kill()
        child.wait()

    def close(self) -> None:
        for child in self.children:
            child.kill()
            child.wait()

    def floor_ms(self, region: int, servers: Iterable[int]) -> float:
        """One round trip from `region` to the nearest three of these servers that run."""
        regions = (self.regions[it] for it in servers if it in self.running)
        trips = sorted(
            self.wan.links.trip_ms(region, it) for it in regions if not self.wan.lost[it]
        )
        return trips[2] if len(trips) > 2 else 0

    async def _connect(self, server: int) -> Connection:
        self.wan.enter(self.regions[server])
        line = socket.socket()
        line.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_connect(line, (self.hosts[server], self.port))
        except BaseException:
            line.close()
            raise
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return await asyncio.open_connection(sock=line, limit=1 << 22)

    async def http(
        self, server: int, path: str, body: Json | None = None, patience_s: float = 8
    ) -> tuple[int, Json]:
        """From the server's own region, on a kept connection. With no answer the status is 0."""
        pool, writer = self._pools[server], None
        data = b"" if body is None else json.dumps(body).encode()
        head = f"{'POST' if data else 'GET'} {path} HTTP/1.1\r\nHost: localhost\r\n"
        head += f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n\r\n"
        try:
            async with asyncio.timeout(patience_s):
                while pool and pool[-1][0].at_eof():
                    pool.pop()[1].close()
                reader, writer = pool.pop() if pool else await self._connect(server)
                writer.write(head.encode() + data)
                top, raw = (await reader.readuntil(b"\r\n\r\n")).lower(), b""
                if length := re.search(rb"content-length: (\d+)", top):
                    raw = await reader.readexactly(int(length[1]))
                else:
                    while size := int(await reader.readline(), 16):
                        raw += (await reader.readexactly(size + 2))[:-2]
                    await reader.readline()
            pool.append((reader, writer))
            return int(top[9:12]), json.loads(raw) if raw[:1] == b"{" else {"text": raw.decode()}
        except (OSError, EOFError, ValueError) as error:
            if writer:
                writer.close()
            return 0, {"code": type(error).__name__}

    async def ask(
        self, region: int, path: str, body: Json | None = None, patience_s: float = 8
    ) -> Json:
        """Asks any running server of the region, and again while the answer is unknown."""
        end = time.monotonic() + 90
        while True:
            server = random.choice([it for it in self.running if self.regions[it] == region])
            status, reply = await self.http(server, path, body, patience_s)
            if 0 < status < 500 or time.monotonic() > end:
                return reply
            if not self.wan.lost[region]:
                self.retries[str(reply.get("code"))] += 1
            await asyncio.sleep(0.05)


class Fleet(Group):
    """Its zones are a, b and c. Peers speak TLS, and clients do not."""

    def __init__(self, wan: Wan, root: Path, binary: str, counts: list[int], leading: str) -> None:
        super().__init__(wan, root, counts, first=1, port=7401)
        self.binary = binary
        self.replicas: list[list[int]] = []
        lines = [f"leading_zones = {json.dumps(leading.split(','))}"] if leading else []
        lines += ["replicas = 5"]
        for region, host in zip(self.regions, self.hosts, strict=True):
            lines += ["[[machine]]", f'host = "{host}"', f'zone = "{REGIONS[region].lower()}"']
        (root / "fleet.toml").write_text("\n".join(lines))
        if self.spawn(
            0, [binary, "cluster", "found", "fleet.toml", "--out", "net"], "found"
        ).wait():
            raise RuntimeError((root / "found.log").read_text())
        for path in [root / "net/cluster.toml", *root.glob("net/machines/*/nodes/*/node.toml")]:
            plain = path.read_text().split("[tls]")[0]
            path.write_text(re.sub(r"(?m)^(token_file|ca_file) .*\n", "", plain))
        self.network: str = tomllib.loads((root / "net/cluster.toml").read_text())["network"]

    def start(self, node: int) -> None:
        config = f"net/machines/{self.hosts[node]}/nodes/{node}/node.toml"
        command = [self.binary, "node", "--config", config]
        self.running[node] = self.spawn(self.regions[node], command, f"node{node}")

    def run(self, verb: str, *arguments: str) -> subprocess.Popen[bytes]:
        """Starts a command of a client in region A."""
        return self.spawn(0, [self.binary, verb, "--cluster", "net/cluster.toml", *arguments], verb)

    async def become_ready(self) -> None:
        async with asyncio.timeout(90):
            for node in list(self.running):
                while (await self.http(node, "/readyz"))[0] != 200:
                    await asyncio.sleep(0.1)
        self.replicas = [it["replicas"] for it in (await self.ask(0, "/v1/network"))["shards"]]

    def floor_of(self, region: int, committee: str) -> float:
        return self.floor_ms(region, self.replicas[shard_of(committee, len(self.replicas))])

    async def look(self) -> tuple[dict[int, int], list[int]]:
        """The leader of each shard, and the nodes that call themselves slow."""
        nodes = [it for it in self.running if not self.wan.lost[self.regions[it]]]
        texts = {it: (await self.http(it, "/metrics"))[1].get("text", "") for it in nodes}
        reports = (await self.ask(self.regions[nodes[0]], "/v1/fleet"))["reports"]
        replicas = ((it["node"], replica) for it in reports for replica in it["replicas"])
        leaders = {replica["shard"]: node for node, replica in replicas if replica["leads"]}
        return leaders, [it for it in nodes if re.search(r"(?m)^quorate_slow 1", texts[it])]

    def elections(self) -> int:
        return sum(log.read_text().count("elected") for log in self.root.glob("node*.log"))


class Etcd(Group):
    """Two members in A, two in B and one in C."""

    def __init__(self, wan: Wan, root: Path, binary: str) -> None:
        super().__init__(wan, root, [2, 2, 1], first=101, port=2379)
        self.binary = binary

    def start(self, member: int) -> None:
        peers = [f"http://{host}:2380" for host in self.hosts]
        clients = f"http://{self.hosts[member]}:{self.port}"
        flags = {
            "name": f"m{member}",
            "data-dir": f"etcd{member}",
            "listen-peer-urls": peers[member],
            "initial-advertise-peer-urls": peers[member],
            "listen-client-urls": clients,
            "advertise-client-urls": clients,
            "initial-cluster": ",".join(f"m{at}={url}" for at, url in enumerate(peers)),
            "election-timeout": max(1000, int(10 * max(self.wan.links.trips_ms))),
            "pre-vote": "true",
        }
        command = [self.binary, *(f"--{name}={value}" for name, value in flags.items())]
        self.running[member] = self.spawn(self.regions[member], command, f"etcd{member}")

    async def lead_from_a(self) -> None:
        """Moves its leader there, as its operator would."""
        async with asyncio.timeout(60):
            while True:
                views = [await self.http(it, "/v3/maintenance/status", {}) for it in range(5)]
                ids = [view.get("header", {}).get("member_id") for _, view in views]
                leader = views[0][1].get("leader")
                if leader and leader == ids[0]:
                    return
                if leader and leader in ids:
                    path = "/v3/maintenance/transfer-leadership"
                    await self.http(ids.index(leader), path, {"targetID": ids[0]})
                await asyncio.sleep(0.5)
