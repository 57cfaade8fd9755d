"""The ways to reach a node. Each writes its answer into the call, in the form of the HTTP API."""

import asyncio
import json
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import quote

import aiohttp
import grpc

from .codes import CODES
from .protobuf import Messages
from .record import WRITES, Call
from .wire import Json

ANSWER_TIMEOUT_S = 15.0
"""Outlasts a pause, so that what a node says on waking is recorded."""
GATHER_S = 0.004
WRONG_NETWORK = 421

_WRITES = {
    "found": "committees",
    "open": "decisions",
    "propose": "proposals",
    "vote": "votes",
    "report": "reports",
    "enact": "rotations",
}
_READS = {
    "epochs": "committees",
    "epoch": "committees/{committee}",
    "attestation": "attestation",
    "founding": "committees/{committee}/founding",
    "chain": "committees/{committee}/chain",
    "decision": "committees/{committee}/decisions/{item}",
    "certificate": "committees/{committee}/decisions/{item}/certificate",
    "proposal": "committees/{committee}/proposals/{item}",
    "reference": "committees/{committee}/references/{reference}",
    "alarms": "committees/{committee}/proposals",
    "reports": "committees/{committee}/reports",
    "pending": "committees/{committee}/pending",
    "history": "committees/{committee}/history",
    "events": "committees/{committee}/events",
    "inbox": "inbox/{key}/{shard}",
    "inbox_events": "inbox/{key}/{shard}/events",
    "outcomes": "outcomes/{shard}",
    "fleet": "fleet",
    "network": "network",
    "roster": "roster",
    "metrics": "../metrics",
}
_CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 300),
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
]


@dataclass
class Access:
    """What lets a client in. A cluster without TLS needs only its id."""

    network: str
    authority: str | None = None
    token: str | None = None
    named: dict[str, str] = field(default_factory=dict)
    """The tokens of other credentials."""
    restore: str | None = None
    """The id by which a restored fleet goes."""


def surfaces_for(kind: str) -> list[str]:
    if kind in ("fleet", "network", "roster", "metrics", "alarms", "founding"):
        return ["http"]
    if kind == "notices":
        return ["http", "grpc"]
    return ["http", "grpc", "stream", *(["batch"] if kind in WRITES else [])]


class Surfaces:
    def __init__(self, access: Access, urls: dict[int, str], messages: Messages) -> None:
        self._access = access
        self._urls = urls
        self._messages = messages
        self._channels: dict[str, grpc.aio.Channel] = {}
        self._gathering: dict[tuple[int, str, str], tuple[list[Call], asyncio.Task[None]]] = {}
        self._sessions: dict[str, aiohttp.ClientSession] = {}
        self._closed = False

    async def close(self) -> None:
        self._closed = True
        for session in self._sessions.values():
            await session.close()
        for channel in self._channels.values():
            await channel.close()

    async def exchange(self, call: Call) -> None:
        together = {"batch": self._batch, "stream": self._stream}.get(call.surface)
        if together and call.token is None:
            await self._with_others(call, together)
        elif together:
            await _unless_cut(together([call]))
        else:
            await _unless_cut((self._http if call.surface == "http" else self._grpc)(call))

    async def replies(self, call: Call) -> AsyncIterator[Json]:
        """Yields an inbox's batches or the feed's pages. A refusal is written into `call`."""
        with suppress(aiohttp.ClientError, TimeoutError, grpc.aio.AioRpcError):
            async for reply in (self._events if call.surface == "http" else self._inbox)(call):
                yield reply

    async def _events(self, call: Call) -> AsyncIterator[Json]:
        is_feed = call.kind == "outcomes"
        url = f"{self._urls[call.node]}/v1/{'outcomes' if is_feed else 'inbox'}"
        query = call.request["stream"] if is_feed else {"keys": ",".join(call.request["keys"])}
        if call.request.get("rejoin"):
            query["rejoin"] = "true"
        async with self._session(call).get(
            url, params=query, headers=self._headers(call), timeout=aiohttp.ClientTimeout()
        ) as response:
            if response.status != 200:
                if response.status != WRONG_NETWORK:
                    call.status, call.reply = response.status, await response.json()
                return
            async for event in _server_sent(response.content):
                if event.get("event") == "failure":
                    return
                data = json.loads(event["data"])
                yield data | {"event_id": event["id"]} if is_feed else {"notices": [data]}

    async def _inbox(self, call: Call) -> AsyncIterator[Json]:
        method: Any = self._channel(call).unary_stream("/quorate.v1.Quorate/Inbox")
        stream = method(
            self._messages.inbox_query(call), metadata=tuple(self._headers(call).items())
        )
        try:
            async for batch in stream:
                if notices := self._messages.notices(batch):
                    yield {"notices": notices}
        finally:
            stream.cancel()

    async def _with_others(self, call: Call, send: Callable[[list[Call]], Awaitable[None]]) -> None:
        way = call.node, call.surface, call.credential

        async def depart() -> None:
            await asyncio.sleep(GATHER_S)
            calls, _ = self._gathering.pop(way)
            if call.node in self._urls and not self._closed:
                await _unless_cut(send(calls))

        if way not in self._gathering:
            self._gathering[way] = [], asyncio.create_task(depart())
        calls, departure = self._gathering[way]
        calls.append(call)
        await asyncio.shield(departure)

    def _headers(self, call: Call) -> dict[str, str]:
        valid = self._access.named.get(call.credential, self._access.token)
        token = valid if call.token is None else call.token
        bearer = {"authorization": f"Bearer {token}"} if token else {}
        fleet = self._access.restore or self._access.network
        return {"quorate-network": fleet, "quorate-understands": "holds, reasons"} | bearer

    async def _http(self, call: Call) -> None:
        if call.kind in WRITES:
            await self._fetch(call, "POST", _WRITES[call.kind], json=call.request)
        else:
            asked = (call.request or {}).items()
            given = {name: "true" if value is True else value for name, value in asked}
            parts = {name: given.pop(name, None) for name in ("key", "shard")}
            parts["reference"] = quote(given.pop("reference", ""), safe="")
            path = _READS[call.kind].format(committee=call.committee, item=call.item, **parts)
            await self._fetch(call, "GET", path, params=given)

    async def _fetch(self, call: Call, method: str, path: str, **content: Any) -> None:  # noqa: ANN401
        url, headers = f"{self._urls[call.node]}/v1/{path}", self._headers(call)
        async with self._session(call).request(method, url, headers=headers, **content) as response:
            text = await response.text()
        if response.status == WRONG_NETWORK:
            return
        call.status = response.status
        call.reply = json.loads(text) if response.content_type == "application/json" else text
        if served_by := response.headers.get("Quorate-Served-By"):
            call.served_by = int(served_by)

    async def _batch(self, calls: list[Call]) -> None:
        whole = Call("batch", "", "", None, calls[0].node, 0, token=calls[0].token)
        whole.credential = calls[0].credential
        await self._fetch(whole, "POST", "batch", json=[{c.kind: c.request} for c in calls])
        answers = whole.reply if whole.done else [whole.reply] * len(calls)
        for call, answer in zip(calls, answers, strict=True):
            if not whole.done:
                call.status, call.reply = whole.status, answer
            elif "reply" in answer:
                call.status, call.reply = 200, answer["reply"]
            else:
                call.status, call.reply = _status_of(answer["code"]), answer

    async def _grpc(self, call: Call) -> None:
        method: Any = self._channel(call).unary_unary("/quorate.v1.Quorate/Call")
        try:
            response = await method(self._messages.request(call), **self._options(call))
        except grpc.aio.AioRpcError as error:
            response = error.trailing_metadata().get("quorate-response-bin")
            call.grpc_status = error.code().name
            if not isinstance(response, bytes):
                _note_if_unauthenticated([call], error)
                return
        self._note(call, self._messages.response(response))

    async def _stream(self, calls: list[Call]) -> None:
        method: Any = self._channel(calls[0]).stream_stream("/quorate.v1.Quorate/Exchange")
        stream = method(iter([self._messages.batch(calls)]), **self._options(calls[0]))
        unanswered = dict(enumerate(calls))
        try:
            async for batch in stream:
                for response in self._messages.responses(batch):
                    self._note(unanswered.pop(response["tag"]), response)
        except grpc.aio.AioRpcError as error:
            _note_if_unauthenticated(list(unanswered.values()), error)

    def _note(self, call: Call, response: Any) -> None:  # noqa: ANN401
        call.served_by, call.reply = response["served_by"], response["answer"]
        call.status = 200 if response["done"] else _status_of(call.reply["code"])

    def _options(self, call: Call) -> dict[str, object]:
        return {"metadata": tuple(self._headers(call).items()), "timeout": ANSWER_TIMEOUT_S}

    def _session(self, call: Call) -> aiohttp.ClientSession:
        """Each credential has connections of its own, as separate clients would."""
        if call.credential not in self._sessions:
            self._sessions[call.credential] = open_session(self._access)
        return self._sessions[call.credential]

    def _channel(self, call: Call) -> grpc.aio.Channel:
        address = self._urls[call.node].split("//")[1]
        if (way := f"{call.credential}@{address}") not in self._channels:
            self._channels[way] = _open_channel(address, self._access)
        return self._channels[way]


def open_session(access: Access) -> aiohttp.ClientSession:
    trust = ssl.create_default_context(cadata=access.authority)
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0, ssl=trust),
        timeout=aiohttp.ClientTimeout(total=ANSWER_TIMEOUT_S),
    )


def _open_channel(address: str, access: Access) -> grpc.aio.Channel:
    if access.authority:
        trust = grpc.ssl_channel_credentials(access.authority.encode())
        return grpc.aio.secure_channel(address, trust, _CHANNEL_OPTIONS)
    return grpc.aio.insecure_channel(address, _CHANNEL_OPTIONS)


async def _server_sent(body: aiohttp.StreamReader) -> AsyncIterator[dict[str, str]]:
    """The fields of each whole event that has data."""
    unread = b""
    async for chunk in body.iter_any():
        *events, unread = (unread + chunk).split(b"\n\n")
        for event in events:
            lines = (line.partition(":") for line in event.decode().split("\n"))
            if "data" in (fields := {name: value.strip() for name, _, value in lines}):
                yield fields


async def _unless_cut(exchange: Awaitable[None]) -> None:
    try:
        await exchange
    except (aiohttp.ClientError, TimeoutError):
        return


def _status_of(code: str) -> int:
    return CODES[code].http if code in CODES else 500


def _note_if_unauthenticated(calls: list[Call], error: grpc.aio.AioRpcError) -> None:
    """The one refusal that comes before any request is read, and so with no `Response`."""
    if error.code() == grpc.StatusCode.UNAUTHENTICATED:
        for call in calls:
            call.status = 401
            call.reply = {"error": "refused", "code": "unauthenticated", "details": {}}
