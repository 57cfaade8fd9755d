"""A client that records every attempt, and sends each over a surface drawn at random."""

import asyncio
from collections.abc import Coroutine
from contextlib import suppress
from dataclasses import dataclass, replace
from random import Random
from typing import Any, TypeVar

from .record import WRITES, Call, Recorder, now
from .surfaces import Surfaces, surfaces_for
from .wire import Json, stamp, submit_by_ms_of, with_stamps

HEDGE_AFTER_S = 0.7
RETRY_PAUSE_S = 0.25
LATE_COPY_MEAN_S = 3.0
_READS_BY_ID = ("decision", "proposal", "certificate")

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    kind: str
    committee: str = ""
    item: str = ""
    content: Json = None
    """The body of a write, or the parameters of a read."""
    token: str | None = None
    """To present in place of the valid one."""
    credential: str = ""
    reader: str = ""


def attestation_of(committee: str, rng: Random) -> Request:
    query = {"nonce": rng.randbytes(16).hex(), "committees": committee}
    return Request("attestation", committee, "", query)


class Client:
    def __init__(
        self, surfaces: Surfaces, urls: dict[int, str], recorder: Recorder, rng: Random
    ) -> None:
        self.urls = urls
        """The nodes to talk to. The cluster changes it as nodes join and leave."""
        self.read_only: set[int] = set()
        """Nodes to which writes are dropped unsent."""
        self.may_send = asyncio.Event()
        """While it is clear, every request but for metrics waits unsent."""
        self.may_send.set()
        self.late_copy_share = 0.05
        """Of writes, how many arrive once more, seconds later."""
        self.is_restored = False
        """Whether the fleet may have come from a backup, so that a thaw must pardon the loss."""
        self._recorder = recorder
        self._rng = rng
        self._generation_ids: dict[str, str | None] = {}
        self._troubled: set[int] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._crash: BaseException | None = None
        self._surfaces = surfaces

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
        await self._surfaces.close()
        if self._crash:
            raise self._crash

    async def attempt(
        self,
        request: Request,
        node: int,
        surface: str | None = None,
        patience_s: float | None = None,
    ) -> Call:
        """Sends once. Even a cancelled attempt is recorded, since it may have had an effect."""
        if request.kind != "metrics":
            await self.may_send.wait()
        call = self._call(request, node, surface)
        try:
            if node in self.urls and not (node in self.read_only and request.kind in WRITES):
                with suppress(TimeoutError):
                    async with asyncio.timeout(patience_s):
                        await self._surfaces.exchange(call)
        finally:
            call.received = now()
            self._recorder.add(call)
        if call.settled:
            self._troubled.discard(node)
        return call

    async def follow(
        self, request: Request, node: int, seconds: float | None, surface: str | None = None
    ) -> Json:
        """Holds a stream open, and returns its last reply. Each is recorded as a call."""
        await self.may_send.wait()
        call, reply = self._call(request, node, surface), None
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                async for reply in self._surfaces.replies(call):
                    self._recorder.add(replace(call, received=now(), status=200, reply=reply))
        if call.status:
            self._recorder.add(replace(call, received=now()))
        return reply

    def _call(self, request: Request, node: int, surface: str | None) -> Call:
        content = request.content
        if request.kind in ("open", "propose"):
            self._generation_ids[request.item] = content["body"]["terms"].get("generation_id")
        elif request.kind in _READS_BY_ID and (named := self._generation_ids.get(request.item)):
            # Without it, a shard may be unable to say that the item never ran.
            content = (content or {}) | {"generation_id": named}
        call = Call(request.kind, request.committee, request.item, content, node, now())
        call.surface = surface or self._rng.choice(surfaces_for(request.kind))
        call.token, call.credential, call.reader = request.token, request.credential, request.reader
        return call

    async def settle(self, request: Request) -> Call:
        """Sends the same bytes to one node after another until it is done or refused.

        A slow attempt is not abandoned, so duplicates race with each other and arrive late. Its
        answer still counts, or a client that has fallen behind would never catch up.
        """
        if request.kind in WRITES and self._rng.random() < self.late_copy_share:
            self.spawn(self._send_late(request))
        attempts: list[asyncio.Task[Call]] = []

        def answer() -> Call | None:
            calls = (each.result() for each in reversed(attempts) if each.done())
            return next(filter(_is_answered, calls), None)

        while not (call := answer()):
            await self.may_send.wait()
            node = self.pick_node()
            attempts.append(self.spawn(self.attempt(request, node)))
            await asyncio.wait(attempts[-1:], timeout=HEDGE_AFTER_S)
            if not answer():
                self._troubled.add(node)
                await asyncio.sleep(RETRY_PAUSE_S)
        return call

    async def stamped(self, genesis: Json) -> Json:
        """The same first epoch, for the generation that its shard is in."""
        read = await self.settle(Request("founding", genesis["committee"]))
        return with_stamps(genesis, [stamp(read.reply["generation_id"])])

    async def _send_late(self, request: Request) -> None:
        await asyncio.sleep(self._rng.expovariate(1 / LATE_COPY_MEAN_S))
        await self.attempt(request, self.pick_node())

    def pick_node(self) -> int:
        """Mostly a node that answers, to keep up the load; sometimes any, to catch one out."""
        answering = [node for node in self.urls if node not in self._troubled]
        if answering and self._rng.random() < 0.95:
            return self._rng.choice(answering)
        return self._rng.choice(list(self.urls))


def _is_answered(call: Call) -> bool:
    """A vote, or a read that names no generation, is rightly unsettled while its item may come."""
    if call.settled or not isinstance(call.reply, dict) or call.reply.get("code") != "unsettled":
        return call.settled
    if call.is_deferred:
        return True
    is_bare = call.kind in _READS_BY_ID and "generation_id" not in (call.request or {})
    is_early = call.kind == "vote" and call.is_not_on_record
    return (is_bare or is_early) and call.sent * 1000 < submit_by_ms_of(call.item)
