"""TCP proxies between nodes, in a process of their own so that they do not slow the client.

Each ordered pair of nodes has a loopback port, which goes into the first one's `[dial]` table.
A cut holds bytes back in silence and delivers them late, as a real partition does to TCP.
The process takes one JSON command on each line, answers each, and ends with its input.
"""

import asyncio
import json
import random
import sys
from contextlib import suppress
from functools import partial

from .wire import Json

CHUNK_BYTES = 1 << 16
Direction = tuple[int, int]


class Network:
    """The parent's handle on the proxy process."""

    def __init__(self, process: asyncio.subprocess.Process) -> None:
        self._process = process

    @staticmethod
    async def start() -> "Network":
        pipe = asyncio.subprocess.PIPE
        command = (sys.executable, "-m", __name__)
        return Network(await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe))

    async def link(self, source: int, target: int, address: str) -> str:
        """Returns the address at which `source` should dial `target`."""
        return str(await self._ask({"link": [source, target, address]}))

    async def cut(self, directions: list[Direction]) -> None:
        """Replaces the set of directions in which nothing flows."""
        await self._ask({"cut": directions})

    async def slow(self, most_s: float) -> None:
        """Holds each chunk on every link for a random time up to this."""
        await self._ask({"slow": most_s})

    async def lengthen(self, directions: list[Direction], delay_s: float) -> None:
        """Replaces the set of directions in which each chunk takes this long."""
        await self._ask({"far": directions, "delay_s": delay_s})

    async def stop(self) -> None:
        with suppress(ProcessLookupError):
            self._process.kill()
        await self._process.wait()

    async def _ask(self, command: Json) -> Json:
        assert self._process.stdin and self._process.stdout
        self._process.stdin.write(json.dumps(command).encode() + b"\n")
        return json.loads(await self._process.stdout.readline())


class _Proxies:
    def __init__(self) -> None:
        self._flowing: dict[Direction, asyncio.Event] = {}
        self._most_delay_s = 0.0
        self._delays_s: dict[Direction, float] = {}

    async def serve(self) -> None:
        while line := await asyncio.to_thread(sys.stdin.readline):
            command = json.loads(line)
            answer = None
            if "link" in command:
                answer = await self._link(*command["link"])
            elif "slow" in command:
                self._most_delay_s = command["slow"]
            elif "far" in command:
                self._delays_s = {(a, b): command["delay_s"] for a, b in command["far"]}
            else:
                self._cut({(source, target) for source, target in command["cut"]})
            print(json.dumps(answer), flush=True)

    def _cut(self, directions: set[Direction]) -> None:
        for direction, flowing in self._flowing.items():
            if direction in directions:
                flowing.clear()
            else:
                flowing.set()

    async def _link(self, source: int, target: int, address: str) -> str:
        self._flowing[source, target] = asyncio.Event()
        self._flowing[source, target].set()
        relay = partial(self._relay, source, target, address)
        server = await asyncio.start_server(relay, "127.0.0.1", 0)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _relay(
        self,
        source: int,
        target: int,
        address: str,
        from_source: asyncio.StreamReader,
        to_source: asyncio.StreamWriter,
    ) -> None:
        host, port = address.split(":")
        await self._flowing[source, target].wait()
        try:
            from_target, to_target = await asyncio.open_connection(host, port)
        except OSError:
            to_source.close()
            return
        await asyncio.gather(
            self._pump(from_source, to_target, (source, target)),
            self._pump(from_target, to_source, (target, source)),
        )

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: Direction
    ) -> None:
        flowing = self._flowing[direction]
        with suppress(OSError):
            while chunk := await reader.read(CHUNK_BYTES):
                if self._most_delay_s:
                    await asyncio.sleep(random.uniform(0, self._most_delay_s))
                if delay_s := self._delays_s.get(direction):
                    await asyncio.sleep(delay_s)
                await flowing.wait()
                writer.write(chunk)
                await writer.drain()
        await flowing.wait()
        writer.close()


if __name__ == "__main__":
    with suppress(KeyboardInterrupt):
        asyncio.run(_Proxies().serve())
