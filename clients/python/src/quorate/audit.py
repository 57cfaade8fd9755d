"""Verifies what `quorate audit export` writes, one line at a time."""

from __future__ import annotations

import os
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Raw, Struct

from .encoding import from_json
from .errors import Invalid
from .messages import Certificate, Chain
from .verify import Trust, VerifiedChain, verify_certificate, verify_chain


@dataclass
class Audit:
    chain: VerifiedChain
    outcomes: Counter[str] = field(default_factory=Counter)
    """How many verified decisions have each outcome."""
    unverified: Counter[str] = field(default_factory=Counter)
    """How many `proposal` and `unproven` lines there are. They carry no proof."""


class _Export(Struct):
    version: Literal[1]
    committee: str


class Header(Struct):
    export: _Export


class _Count(Struct):
    lines: int


class Trailer(Struct):
    end: _Count


def verify_audit(
    path: str | os.PathLike[str],
    trust: Trust,
    *,
    genesis: str | None = None,
    on_certificate: Callable[[Certificate], object] = lambda _: None,
) -> Audit:
    """Checks the chain and every certificate. No check can show that none was left out."""
    number = 0

    def lines() -> Iterator[bytes]:
        nonlocal number
        with open(path, "rb") as file:
            for line in file:
                number += 1
                if line.strip():
                    yield line

    try:
        return _verify(lines(), trust, genesis, on_certificate)
    except Invalid as error:
        raise Invalid(f"{path}, line {number}: {error}") from None


def _verify(
    lines: Iterator[bytes],
    trust: Trust,
    genesis: str | None,
    on_certificate: Callable[[Certificate], object],
) -> Audit:
    header = from_json(next(lines, b""), Header)
    chain = verify_chain(from_json(next(lines, b""), Chain), trust, genesis=genesis)
    if chain.head.committee != header.export.committee:
        raise Invalid("the chain is not that of the committee in the header")
    audit = Audit(chain)
    seen: set[str] = set()
    for count, line in enumerate(lines, start=2):
        fields = list(from_json(line, dict[str, Raw]))
        if fields == ["end"]:
            if from_json(line, Trailer).end.lines != count or next(lines, None):
                raise Invalid("lines were added or removed")
            return audit
        if fields in (["proposal"], ["unproven"]):
            audit.unverified.update(fields)
            continue
        certificate = from_json(line, Certificate)
        verify_certificate(certificate, chain, trust)
        if certificate.id in seen:
            raise Invalid("a decision appears twice")
        seen.add(certificate.id)
        audit.outcomes[certificate.outcome] += 1
        on_certificate(certificate)
    raise Invalid("the export is cut short")
