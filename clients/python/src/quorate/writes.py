"""Sends signed requests, alone or in batches, and never reports a refusal that may not hold.

An open is delayed in the network, its retry is refused because the committee is frozen, the
committee thaws, and the first copy arrives. A caller who was told "refused" would pay twice. So
once a copy has gone unanswered, only a refusal that can never clear is reported as one.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from msgspec import Raw, Struct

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
    Vote,
    begin_sending,
    unsent,
)
from .novel import read
from .transport import NOT_ADMITTED, ErrorBody, Transport, attempts, most_telling
from .views import LiveEpoch, Opened, ProposalView, Reply, Reports, Tally

# Well under the service's limits, so that a batch is answered within the transport's patience.
BATCH_REQUESTS = 512
BATCH_BYTES = 1 << 20

# Any other code may clear, HTTP's own and those of a later version included.
_FINAL = {
    "already_approved",
    "already_voted",
    "bad_signature",
    "cursor_expired",
    "decision_ended",
    "interrupted",
    "invalid",
    "name_taken",
    "not_a_voter",
    "not_the_author",
    "proposal_ended",
    "reference_taken",
    "reported",
    "stale",
    "too_late",
    "wrong_epoch",
}

_in_doubt: set[tuple[str, ...]] = set()
"""To sign again gives the same vote, report or founding, though maybe with another signature."""


def can_clear(code: str, request: Request) -> bool:
    """Whether `request` could take effect later, though it was refused with this code now."""
    if code == "past_retention":
        # A proposal that is yet to come looks like one that has been dropped.
        is_vote_on_proposal = isinstance(request, Vote) and request.subject == "proposal"
        return is_vote_on_proposal or isinstance(request, SignedProposal | Approved)
    if isinstance(request, Report) and code in ("not_a_voter", "wrong_epoch"):
        # A report names no one epoch, so its key may yet get a seat.
        return True
    return code not in _FINAL


@dataclass
class _Write:
    request: Request
    path: str
    batch_field: bytes
    body: bytes
    reply: type[Reply]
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
    def identity(self) -> set[tuple[str, ...]]:
        """Empty for a request with a nonce, which is another if it is signed again."""
        it = self.request
        if isinstance(it, Genesis):
            return {(it.epoch.hash, *sorted(each.key for each in it.founders))}
        if isinstance(it, Report):
            return {(it.genesis, str(it.since), it.stolen, it.reporter)}
        return {(it.id, it.voter, it.choice)} if isinstance(it, Vote) else set()

    def begin(self) -> None:
        self.in_doubt = not begin_sending(self.request) or bool(self.identity & _in_doubt)

    def doubt(self) -> None:
        self.in_doubt = True

    def record(self, answer: Reply | Failure) -> None:
        if isinstance(answer, Refused) and self.in_doubt and can_clear(answer.code, self.request):
            reason = "an earlier try has no answer and may yet take effect; the latest was refused"
            answer = Unknown("unsettled", f"{reason}: {answer.message}", {"reason": answer.message})
        if isinstance(answer, Unknown):
            self.in_doubt |= answer.code != NOT_ADMITTED
            self.unknown = most_telling(self.unknown, answer)
            return
        assert isinstance(answer, Refused) or not isinstance(answer, Failure)
        self.settled = answer
        self.forget()

    def forget(self) -> None:
        _in_doubt.difference_update(self.identity)
        if not self.in_doubt:
            unsent(self.request)

    def result(self) -> Reply | Failure:
        if self.settled is not None:
            return self.settled
        assert self.unknown
        if self.in_doubt and self.unknown.code == NOT_ADMITTED:
            return Unknown.about(self.request, Unknown("busy", "busy, retry"))
        return Unknown.about(self.request, self.unknown)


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
    for write, objection in zip(writes, objections([it.request for it in writes]), strict=True):
        write.begin()
        if objection:
            write.record(objection)
        else:
            _in_doubt.update(write.identity)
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

    body = b"[%b]" % b",".join(b'{"%b":%b}' % (write.batch_field, write.body) for write in writes)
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
