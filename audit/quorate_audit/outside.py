"""A running fleet that somebody else upsets, as by cutting the power of its machines.

The check learns of an outage as any client would: a node takes no connections.
"""

import asyncio
import sys
import tomllib
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import urlsplit

from .cluster import Cluster, Shape
from .protobuf import Messages
from .proxy import Network
from .record import Trust, Wait, now
from .stage import POLL_S, Stage, until
from .surfaces import open_session

CONNECT_S = 2.0


@dataclass(frozen=True)
class Given:
    """A running fleet's `cluster.toml`, and how far its clocks are ahead of this machine's."""

    file: Path
    clock_lead_s: float


class GivenCluster(Cluster):
    """Known only by its `cluster.toml`. It must have no committees from an earlier check."""

    def __init__(self, binary: Path, directory: Path, shape: Shape, given: Given) -> None:
        super().__init__(binary, directory, shape)
        self.file, self.clock_lead_s = given.file, given.clock_lead_s

    async def found(self, network: Network) -> Messages:
        given, access = tomllib.loads(self.file.read_text()), self.access
        access.network, access.token = given["network"], given.get("token")
        access.restore = given.get("restore")
        if name := given.get("ca_file"):
            access.authority = (self.file.parent / name).read_text()
        if name := given.get("token_file"):
            access.token = (self.file.parent / name).read_text().split()[0]
        scheme = "https://" if access.authority else "http://"
        self.urls |= {node["id"]: scheme + node["address"] for node in given["nodes"]}
        self._node_keys |= {node["key"] for node in given["nodes"]}
        async with open_session(access) as session:
            url, bearer = next(iter(self.urls.values())), f"Bearer {access.token}"
            async with session.get(f"{url}/v1/network", headers={"authorization": bearer}) as reply:
                reply.raise_for_status()
                self._status |= {
                    "network": access.network,
                    "shards": len((await reply.json())["shards"]),
                }
        self.killed = set(self.urls)  # Its past is unknown.
        return Messages(given["nodes"][0]["address"], access.authority, access.token)

    def trust(self) -> Trust:
        return replace(super().trust(), clock_lead_s=self.clock_lead_s)

    async def destroy(self, keep_logs_in: Path) -> None:
        """It is not the check's to stop."""


async def _down(stage: Stage) -> set[int]:
    async def is_down(url: str) -> bool:
        address = urlsplit(url)
        try:
            async with asyncio.timeout(CONNECT_S):
                _, writer = await asyncio.open_connection(address.hostname, address.port)
        except OSError:
            return True
        writer.close()
        return False

    await asyncio.sleep(POLL_S)
    urls = stage.cluster.urls
    verdicts = await asyncio.gather(*map(is_down, urls.values()))
    return {node for node, down in zip(urls, verdicts, strict=True) if down}


async def _all_progress(stage: Stage, since: float) -> None:
    committees = stage.load.committees
    await until(lambda: all(min(c.rotated_since, c.decided_since) > since for c in committees))


async def outage(stage: Stage) -> None:
    """An outage from outside.

    That of a minority must last ten seconds or so, for the rest to show that they go on.
    """
    cluster = stage.cluster
    print("Ready for an outage", file=sys.stderr)
    while True:
        asked = now()
        if down := await _down(stage):
            break
        cluster.last_whole = asked
    progress = stage.client.spawn(_all_progress(stage, since=now()))
    while down:
        cluster.killed |= down
        down = await _down(stage)
    if not stage.mostly_on(cluster.killed) and 2 * len(cluster.killed) < len(stage.nodes):
        stage.recorder.add(Wait("committees go on meanwhile", asked, now(), progress.done()))
    progress.cancel()
    print(f"Nodes {sorted(cluster.killed)} were down for {now() - asked:.0f} s", file=sys.stderr)
