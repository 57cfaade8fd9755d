"""The shipped clients at work: opens that a proxy delays, duplicates or silences, and a watch."""

import asyncio
import json
import re
import sys
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from .cluster import CommandFailed
from .record import Errand, Watch, now
from .stage import Stage
from .wire import Json

PAYLOAD = "pay the errand boy"
PYTHON_CLIENT = Path(__file__).with_name("python_open.py")
TIMEOUT_S = 6
_VERDICTS: dict[int | None, str] = {3: "refused", 4: "refused", 5: "refused", 6: "unknown"}

_BARS = {
    "frozen": (["--freeze"], ["--unfreeze"]),
    "not_an_opener": (["--deny-open", "opener"], ["--allow-open", "opener"]),
}
"""By the refusal that it earns, a rotation that bars the open, and one that allows it again."""


@dataclass
class _Trap:
    """Stands between one client and every node, and springs on the bytes of the open."""

    plot: str
    """`delay` holds the first copies, `silence` delivers them and drops the replies, and `bar`
    delivers nothing until the open is barred, but loses nothing."""
    sprung: asyncio.Event = field(default_factory=asyncio.Event)
    barred: asyncio.Event = field(default_factory=asyncio.Event)
    released: asyncio.Event = field(default_factory=asyncio.Event)
    copies: list[asyncio.Task[None]] = field(default_factory=list)

    async def relay(
        self, address: str, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter
    ) -> None:
        host, port = address.split(":")
        from_node, to_node = await asyncio.open_connection(host, port)
        replies = asyncio.create_task(_copy(from_node, to_client))
        said = b""
        with suppress(OSError):
            while chunk := await from_client.read(1 << 16):
                said += chunk
                is_open = PAYLOAD.encode() in chunk or PAYLOAD.encode().hex().encode() in chunk
                if is_open and not self.barred.is_set():
                    self.sprung.set()
                    if self.plot != "bar":
                        replies.cancel()
                        self.copies.append(asyncio.create_task(self._replay(host, port, said)))
                    if self.plot == "silence":
                        to_node.write(chunk)
                    await self.barred.wait()
                    if self.plot != "bar":
                        break
                to_node.write(chunk)
        replies.cancel()
        to_client.close()
        to_node.close()

    async def _replay(self, host: str, port: str, said: bytes) -> None:
        """Delivers all that the client said on one connection, late and twice."""
        await self.released.wait()
        for _ in range(2):
            _, to_node = await asyncio.open_connection(host, port)
            to_node.write(said)
            await asyncio.sleep(0.7)
            to_node.close()


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(OSError):
        while chunk := await reader.read(1 << 16):
            writer.write(chunk)


async def trick_shipped_clients(stage: Stage) -> None:
    """Hold back a shipped client's open, bar its retries, lift the bar, and deliver it twice."""
    plots = [("delay", "frozen"), ("delay", "not_an_opener"), ("silence", "frozen")]
    errands = (
        _run_errand(stage, client, plot, bar)
        for client in ("cli", "python")
        for plot, bar in [*plots, ("bar", "frozen")]
    )
    await stage.expect("each errand springs its trap and ends", asyncio.gather(*errands))


async def _run_errand(stage: Stage, client: str, plot: str, bar: str) -> None:
    cluster, start, trap = stage.cluster, now(), _Trap(plot)
    name = f"errand-{client}-{plot}-{bar}"
    folder = cluster.beside(name)
    folder.mkdir()
    quorate = partial(cluster.quorate, QUORATE_HOME=str(folder))
    options = ("--cluster", cluster.file, "--yes", "--json")
    for who in ("boss", "opener"):
        await quorate("key", "generate", folder / f"{who}.key")
    boss, opener = ("--key", folder / "boss.key"), ("--key", folder / "opener.key")
    members = (folder / "boss.pub", folder / "opener.pub", "--weight", "boss=2", "--threshold", 2)
    await quorate("committee", "found", name, *members, *boss, *opener, *options)
    rotate = partial(quorate, "rotation", "propose", name, "--approve", *boss, *options)

    async with AsyncExitStack() as cleanup:
        proxied = cluster.file.read_text()
        for address in re.findall(r'(?m)^address = "(.*)"', proxied):
            server = await asyncio.start_server(partial(trap.relay, address), "127.0.0.1", 0)
            cleanup.callback(server.close)
            proxy = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
            proxied = proxied.replace(f'"{address}"', f'"{proxy}"')
        (file := folder / "cluster.toml").write_text(proxied)
        if client == "cli":
            rest = ("--cluster", file, "--yes", "--json", "--timeout", f"{TIMEOUT_S}s")
            command = quorate("decision", "open", "--no-reference", name, PAYLOAD, *opener, *rest)
        else:
            script = (sys.executable, "-P", PYTHON_CLIENT)
            command = cluster.run(*script, file, name, opener[1], PAYLOAD, TIMEOUT_S)
        opening = asyncio.create_task(command)
        cleanup.callback(opening.cancel)
        await trap.sprung.wait()
        await rotate(*_BARS[bar][0])
        trap.barred.set()
        try:
            said, output = "done", await opening
        except CommandFailed as failure:
            if failure.exit_code not in _VERDICTS:
                raise
            said, output = _VERDICTS[failure.exit_code], str(failure)
        await rotate(*_BARS[bar][1])
        trap.released.set()
        await asyncio.gather(*trap.copies)
    listed = json.loads(await quorate("decision", "list", name, "--all", *options))
    plot = f"{plot}, {bar}"
    stage.recorder.add(Errand(client, plot, start, said, len(listed["decisions"]), output))


async def watch_through_restarts(stage: Stage) -> None:
    """Stop `quorate watch`, restart every node twice, and let it resume from its saved state."""
    cluster, committee = stage.cluster, stage.any_committee()
    state = cluster.beside("watch.json")
    events: list[Json] = []

    async def catch_up() -> None:
        """Watches until an epoch that is yet to come."""
        live, options = committee.live["number"], ("--json", "--state", state, "-c", cluster.file)
        while not any(e.get("epoch", 0) > live + 1 and not e.get("recovered") for e in events):
            output = await cluster.quorate("watch", committee.name, "--count", 10, *options)
            events.extend(map(json.loads, output.splitlines()))

    await stage.expect("the watch prints", catch_up())
    start = now()
    for _ in range(2):
        await stage.progress()
        await cluster.kill(stage.nodes)
        await cluster.start(stage.nodes)
        await stage.recovery()
    end = now()
    await stage.expect("the watch resumes", catch_up())
    stage.recorder.add(Watch(committee.name, start, end, events))
