"""Sends signed requests, alone or in batches, and never reports a refusal that may not hold.

An open is delayed in the network, its retry is refused because the committee is frozen, the
committee thaws, and the first copy arrives. A caller who was told "refused" would pay twice. So
once a copy has gone unanswered, only a refusal that can never clear is reported as one.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from msgspec import Raw, Struct

from .core import call, decode
from .encoding import from_json, to_json
from .errors import Failure, Invalid, Refused, Unknown
from .guard import objections
from .messages import (
    Approved,
    Genesis,
    Link,
    Report,
    Request,
    SignedOpen,
    SignedProposal,
    begin_sending,
    unsent,
)
from .novel import read
from .transport import NOT_ADMITTED, ErrorBody, Transport, attempts, most_telling
from .views import LiveEpoch, Opened, ProposalView, Reply, Reports, Tally

# Well under the service's limits, so that a batch is answered within the transport's patience.
BATCH_REQUESTS = 512
BATCH_BYTES = 1 << 20

_in_doubt: set[str] = set()
"""The identities of writes. One that is signed again may be another object, and yet a copy."""


def with_copy_in_flight(failure: Failure, request: Request) -> Failure:
    """What to report while another copy of `request` has no answer."""
    write = Raw(_Write.of(request).in_a_batch)
    told = call("with_copy_in_flight", Raw, write=write, failure=failure.body())
    return failure if bytes(told) == b"null" else decode(told, ErrorBody).failure()


@dataclass
class _Write:
    request: Request
    path: str
    batch_field: bytes
    body: bytes
    reply: type[Reply]
    identity: str = ""
    in_doubt: bool = False
    """Some copy has had no answer, and may yet take effect."""
    unknown: Unknown | None = None
    settled: Reply | Refused | None = None

    @classmethod
    def of(cls, request: Request) -> _Write:
        if isinstance(request, Genesis):
            return cls(request, "/committees", b"found", to_json(Link(request)), LiveEpoch)
        if isinstance(request, SignedOpen):
            return cls(request, "/decisions", b"open", to_json(request), Opened)
        if isinstance(request, SignedProposal):
            return cls(request, "/proposals", b"propose", to_json(request), ProposalView)
        if isinstance(request, Report):
            return cls(request, "/reports", b"report", to_json(request), Reports)
        if isinstance(request, Approved):
            return cls(request, "/rotations", b"enact", to_json(request), ProposalView)
        reply = Tally if request.subject == "decision" else ProposalView
        return cls(request, "/votes", b"vote", to_json(request), reply)

    @property
    def in_a_batch(self) -> bytes:
        return b'{"%b":%b}' % (self.batch_field, self.body)

    def begin(self, identity: str) -> None:
        self.identity = identity
        self.in_doubt = not begin_sending(self.request) or identity in _in_doubt

    def doubt(self) -> None:
        self.in_doubt = True

    def record(self, answer: Reply | Failure) -> None:
        if isinstance(answer, Refused) and self.in_doubt:
            answer = with_copy_in_flight(answer, self.request)
        if isinstance(answer, Unknown):
            self.in_doubt |= answer.code != NOT_ADMITTED
            self.unknown = most_telling(self.unknown, answer)
            return
        assert isinstance(answer, Refused) or not isinstance(answer, Failure)
        self.settled = answer
        self.forget()

    def forget(self) -> None:
        _in_doubt.discard(self.identity)
        if not self.in_doubt:
            unsent(self.request)

    def result(self) -> Reply | Failure:
        if self.settled is not None:
            return self.settled
        assert self.unknown
        cause = with_copy_in_flight(self.unknown, self.request) if self.in_doubt else self.unknown
        return Unknown.about(self.request, cause)


class Answer(Struct):
    reply: Raw = Raw()


_Send = Callable[[Transport, list[_Write], float], list[Reply | Failure]]


def submit(transport: Transport, request: Request) -> Reply:
    [result] = _settle(transport, [_Write.of(request)], _send_alone)
    if isinstance(result, Failure):
        raise result
    return result


def submit_all(transport: Transport, requests: Iterable[Request]) -> list[Reply | Failure]:
    batches = _batches(map(_Write.of, requests))
    return [result for batch in batches for result in _settle(transport, batch, _send_together)]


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


def _settle(transport: Transport, writes: list[_Write], send: _Send) -> list[Reply | Failure]:
    """Resends whatever is still unknown, until the deadline."""
    unsettled = []
    identities = call("identities", list, writes=[Raw(it.in_a_batch) for it in writes])
    objected = objections([it.request for it in writes])
    for write, identity, objection in zip(writes, identities, objected, strict=True):
        write.begin(identity)
        if objection:
            write.record(objection)
        else:
            _in_doubt.add(write.identity)
            unsettled.append(write)
    deadline = transport.deadline()
    for _ in attempts(deadline) if unsettled else ():
        try:
            answers = send(transport, unsettled, deadline)
        except Failure as failure:
            answers = [failure] * len(unsettled)
        for write, answer in zip(unsettled, answers, strict=True):
            write.record(answer)
        if not (unsettled := [write for write in unsettled if write.settled is None]):
            break
        transport.move_on()
    for write in unsettled:
        if not write.in_doubt:
            write.forget()
    return [write.result() for write in writes]


def _send_alone(
    transport: Transport, writes: list[_Write], deadline: float
) -> list[Reply | Failure]:
    [write] = writes
    return [transport.post(write.path, write.body, write.reply, deadline, write.doubt)]


def _send_together(
    transport: Transport, writes: list[_Write], deadline: float
) -> list[Reply | Failure]:
    def doubt() -> None:
        for write in writes:
            write.doubt()

    body = b"[%b]" % b",".join(write.in_a_batch for write in writes)
    try:
        answers = transport.post("/batch", body, list[Raw], deadline, doubt)
    except Refused as refused:
        # This is about the batch as a whole, and says nothing of a request that was sent before.
        unread = Unknown("unsettled", refused.message, {"reason": refused.message})
        return [unread if write.in_doubt else refused for write in writes]
    if len(answers) != len(writes):
        raise Unknown("bad_answer", "the batch has the wrong number of answers")
    return [_decode(bytes(raw), write.reply) for raw, write in zip(answers, writes, strict=True)]


def _decode(answer: bytes, kind: type[Reply]) -> Reply | Failure:
    try:
        reply = from_json(answer, Answer).reply
        return read(bytes(reply), kind) if reply else from_json(answer, ErrorBody).failure()
    except Invalid as error:
        return Unknown("bad_answer", str(error))
