"""Hands signed requests to the core, which sends them and judges the answers."""

from __future__ import annotations

from collections.abc import Iterable, Iterator

from msgspec import Raw, Struct

from .core import Session, decode
from .encoding import to_json
from .errors import ErrorBody, Failure, Unknown
from .guard import guard_of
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
from .views import LiveEpoch, Opened, ProposalView, Reply, Reports, Tally

# Well under the service's limits, so that a batch is answered within the transport's patience.
BATCH_REQUESTS = 512
BATCH_BYTES = 1 << 20

_KINDS: dict[type, tuple[str, type[Reply]]] = {
    Genesis: ("found", LiveEpoch),
    SignedOpen: ("open", Opened),
    SignedProposal: ("propose", ProposalView),
    Report: ("report", Reports),
    Approved: ("enact", ProposalView),
    Vote: ("vote", ProposalView),
}


class _Sent(Struct):
    in_doubt: bool
    reply: Raw
    failure: ErrorBody | None

    def result(self, request: Request) -> Reply | Failure:
        if not self.in_doubt:
            unsent(request)
        if self.failure:
            failure = self.failure.failure()
            return Unknown.about(request, failure) if isinstance(failure, Unknown) else failure
        if isinstance(request, Vote) and request.subject == "decision":
            return decode(self.reply, Tally)
        return decode(self.reply, _KINDS[type(request)][1])


def submit_all(core: Session, requests: Iterable[Request]) -> list[Reply | Failure]:
    results: list[Reply | Failure] = []
    for batch in _batches(requests):
        writes = [
            {"write": write, "is_only_copy": begin_sending(it), "guard": guard_of(it)}
            for it, write in batch
        ]
        sent = core.run("submit", list[_Sent], writes=writes)
        results += (each.result(it) for each, (it, _) in zip(sent, batch, strict=True))
    return results


def _batches(requests: Iterable[Request]) -> Iterator[list[tuple[Request, Raw]]]:
    batch: list[tuple[Request, Raw]] = []
    size = 0
    for it in requests:
        write = to_json({_KINDS[type(it)][0]: Link(it) if isinstance(it, Genesis) else it})
        batch.append((it, Raw(write)))
        size += len(write)
        if len(batch) == BATCH_REQUESTS or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
