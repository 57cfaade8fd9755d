"""A tenant that takes all it can of each node's front. Nothing that it sends can take effect, so
none of it is recorded. It has a process of its own, so that it slows the nodes and not the client.
"""

import asyncio
import json
import os
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

import aiohttp

from .client import Request
from .cluster import Cluster
from .surfaces import Access, open_session
from .wire import Json

BATCH = 2048
BATCHES_PER_NODE = 2
STALLED_BODIES_PER_NODE = 12
STALLED_BYTES = 2 << 20
WAITS_PER_NODE = 450
"""More than the node has connections."""
PAUSE_S = 0.5


@asynccontextmanager
async def flood(cluster: Cluster, credential: str, signed_open: Request) -> AsyncIterator[None]:
    """Sends batches of forged opens, bodies that never end, and long waits."""
    access, urls = cluster.access, list(cluster.urls.values())
    plan = [urls, access.authority, access.named[credential], signed_open.content]
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_exec(sys.executable, "-m", __name__, stdin=pipe)
    assert process.stdin
    process.stdin.write(json.dumps(plan).encode() + b"\n")
    try:
        yield
        assert process.returncode is None, "the flood has failed"
    finally:
        with suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def _flood(urls: list[str], authority: str | None, token: str, signed_open: Json) -> None:
    """Ends with its input."""
    headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}
    forged = signed_open | {"body": signed_open["body"] | {"payload": "00"}}
    batch = json.dumps([{"open": forged}] * BATCH).encode()
    committee = signed_open["body"]["committee"]
    wait = f"outcomes/0?committee={committee}&from_now=true&wait_ms=30000"

    async def stalled() -> AsyncIterator[bytes]:
        yield b" " * STALLED_BYTES
        await asyncio.Event().wait()

    async def repeat(node: str, path: str, body: bytes | None = None, stall: bool = False) -> None:
        while True:
            url, data = f"{node}/v1/{path}", stalled() if stall else body
            method = "POST" if data else "GET"
            with suppress(aiohttp.ClientError, TimeoutError):
                async with session.request(method, url, headers=headers, data=data) as response:
                    reply = await response.read()
                    # Only a read with a bookmark waits.
                    if path.startswith(wait) and response.status == 200:
                        is_first = path == wait
                        path = f"{wait}&after={json.loads(reply)['bookmark']}" if is_first else wait
                        if is_first:
                            continue
            await asyncio.sleep(PAUSE_S if data else 10 * PAUSE_S)

    async with open_session(Access("", authority)) as session:
        tasks = []
        for node in urls:
            senders = [repeat(node, "batch", batch) for _ in range(BATCHES_PER_NODE)]
            senders += [repeat(node, "batch", stall=True) for _ in range(STALLED_BODIES_PER_NODE)]
            senders += [repeat(node, wait) for _ in range(WAITS_PER_NODE)]
            tasks += [asyncio.create_task(sender) for sender in senders]
        await asyncio.to_thread(sys.stdin.read)
        os._exit(0)


if __name__ == "__main__":
    asyncio.run(_flood(*json.loads(sys.stdin.readline())))
