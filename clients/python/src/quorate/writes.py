"""Sends signed requests, alone or in batches."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import Raw, Struct

from .encoding import from_json, to_json
from .errors import Failure, Invalid, Refused, Unknown
from .messages import Genesis, Link, Request, SignedOpen, SignedProposal
from .transport import ErrorBody, Transport, attempts
from .views import LiveEpoch, Opened, ProposalView, Reply, Tally

# Well under the service's limits, so that a batch is answered within the transport's patience.
BATCH_REQUESTS = 512
BATCH_BYTES = 1 << 20


class _Write(NamedTuple):
    request: Request
    path: str
    batch_field: bytes
    body: bytes
    reply: type[Reply]

    @classmethod
    def of(cls, request: Request) -> _Write:
        if isinstance(request, Genesis):
            return cls(request, "/committees", b"found", to_json(Link(request)), LiveEpoch)
        if isinstance(request, SignedOpen):
            return cls(request, "/decisions", b"open", to_json(request), Opened)
        if isinstance(request, SignedProposal):
            return cls(request, "/proposals", b"propose", to_json(request), ProposalView)
        reply = Tally if request.subject == "decision" else ProposalView
        return cls(request, "/votes", b"vote", to_json(request), reply)


class Answer(Struct):
    reply: Raw = Raw()


def submit(transport: Transport, request: Request) -> Reply:
    write = _Write.of(request)
    try:
        return transport.post(write.path, write.body, write.reply, transport.deadline())
    except Unknown as unknown:
        raise Unknown.about(request, unknown) from None


def submit_all(transport: Transport, requests: Iterable[Request]) -> list[Reply | Failure]:
    return [
        Unknown.about(write.request, answer) if isinstance(answer, Unknown) else answer
        for batch in _batches(map(_Write.of, requests))
        for write, answer in zip(batch, _settle(transport, batch), strict=True)
    ]


def _batches(writes: Iterable[_Write]) -> Iterator[list[_Write]]:
    batch: list[_Write] = []
    size = 0
    for write in writes:
        batch.append(write)
        size += len(write.body)
        if len(batch) == BATCH_REQUESTS or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def _settle(transport: Transport, batch: list[_Write]) -> list[Reply | Failure]:
    """Resends whatever is still unknown, until the deadline."""
    answers: dict[int, Reply | Failure] = {}
    unsettled = list(range(len(batch)))
    deadline = transport.deadline()
    for _ in attempts(deadline):
        items = (b'{"%b":%b}' % (batch[i].batch_field, batch[i].body) for i in unsettled)
        try:
            raws = transport.post("/batch", b"[%b]" % b",".join(items), list[Raw], deadline)
            if len(raws) != len(unsettled):
                raise Unknown("bad_answer", "the batch has the wrong number of answers")
        except Failure as failure:
            # Refusing a resent batch says nothing of the first, so those answers stay unknown.
            if not (answers and isinstance(failure, Refused)):
                answers.update(dict.fromkeys(unsettled, failure))
            break
        for i, raw in zip(unsettled, raws, strict=True):
            answers[i] = _decode(bytes(raw), batch[i].reply)
        unsettled = [i for i in unsettled if isinstance(answers[i], Unknown)]
        if not unsettled:
            break
        transport.move_on()
    return [answers[i] for i in range(len(batch))]


def _decode(answer: bytes, kind: type[Reply]) -> Reply | Failure:
    try:
        reply = from_json(answer, Answer).reply
        return from_json(bytes(reply), kind) if reply else from_json(answer, ErrorBody).failure()
    except Invalid as error:
        return Unknown("bad_answer", str(error))
