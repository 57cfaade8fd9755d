"""An HTTP client that records every attempt, and retries as docs/api.md says to."""

import asyncio
import json
from collections.abc import Coroutine
from dataclasses import dataclass
from random import Random
from typing import Any, TypeVar

import aiohttp

from .record import Call, Recorder, now
from .wire import Json

ANSWER_TIMEOUT_S = 15.0
"""Outlasts a pause, so that what a node says on waking is recorded."""
HEDGE_AFTER_S = 0.7
RETRY_PAUSE_S = 0.25
WRONG_NETWORK = 421

_WRITES = {"found": "committees", "open": "decisions", "propose": "proposals", "vote": "votes"}
_READS = {
    "epochs": "committees",
    "epoch": "committees/{committee}",
    "chain": "committees/{committee}/chain",
    "decision": "committees/{committee}/decisions/{item}",
    "certificate": "committees/{committee}/decisions/{item}/certificate",
    "proposal": "committees/{committee}/proposals/{item}",
    "pending": "committees/{committee}/pending",
    "history": "committees/{committee}/history",
    "events": "committees/{committee}/events",
    "fleet": "fleet",
}

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    kind: str
    committee: str = ""
    item: str = ""
    content: Json = None
    """The body of a write, or the parameters of a read."""


class Client:
    def __init__(self, network: str, urls: dict[int, str], recorder: Recorder, rng: Random) -> None:
        self.urls = urls
        """The nodes to talk to. The cluster changes it as nodes join and leave."""
        self.read_only: set[int] = set()
        """Nodes to which writes are dropped unsent."""
        self._recorder = recorder
        self._rng = rng
        self._troubled: set[int] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._crash: BaseException | None = None
        self._session = aiohttp.ClientSession(
            headers={"Quorate-Network": network},
            connector=aiohttp.TCPConnector(limit=0),
            timeout=aiohttp.ClientTimeout(total=ANSWER_TIMEOUT_S),
        )

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Runs `work` until it ends or the client closes. If it raises, so does `close`."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled():
            self._crash = self._crash or task.exception()

    async def close(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks)
        await self._session.close()
        if self._crash:
            raise self._crash

    async def attempt(self, request: Request, node: int) -> Call:
        """Sends once. Even a cancelled attempt is recorded, since it may have had an effect."""
        call = Call(request.kind, request.committee, request.item, request.content, node, now())
        try:
            if node in self.urls and not (node in self.read_only and request.kind in _WRITES):
                await self._exchange(call)
        except (aiohttp.ClientError, TimeoutError):
            pass
        finally:
            call.received = now()
            self._recorder.add(call)
        if call.settled:
            self._troubled.discard(node)
        return call

    async def settle(self, request: Request) -> Call:
        """Sends the same bytes to one node after another until it is done or refused.

        A slow attempt is not abandoned, so duplicates race with each other and arrive late.
        """
        while True:
            node = self._pick_node()
            attempt = self.spawn(self.attempt(request, node))
            await asyncio.wait([attempt], timeout=HEDGE_AFTER_S)
            if attempt.done() and attempt.result().settled:
                return attempt.result()
            self._troubled.add(node)
            await asyncio.sleep(RETRY_PAUSE_S)
            if attempt.done() and attempt.result().settled:
                return attempt.result()

    def _pick_node(self) -> int:
        """Mostly a node that answers, to keep up the load; sometimes any, to catch one out."""
        answering = [node for node in self.urls if node not in self._troubled]
        if answering and self._rng.random() < 0.95:
            return self._rng.choice(answering)
        return self._rng.choice(list(self.urls))

    async def _exchange(self, call: Call) -> None:
        base = f"{self.urls[call.node]}/v1/"
        if call.kind in _WRITES:
            sending = self._session.post(base + _WRITES[call.kind], json=call.request)
        else:
            path = _READS[call.kind].format(committee=call.committee, item=call.item)
            sending = self._session.get(base + path, params=call.request)
        async with sending as response:
            text = await response.text()
        if response.status == WRONG_NETWORK:
            return
        call.status = response.status
        call.reply = json.loads(text) if response.content_type == "application/json" else text
        if served_by := response.headers.get("Quorate-Served-By"):
            call.served_by = int(served_by)
