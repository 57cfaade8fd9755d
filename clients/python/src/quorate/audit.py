"""Verifies what `quorate audit export` writes, one line at a time."""

from __future__ import annotations

import os
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Raw, Struct

from .encoding import BOM, from_json
from .errors import Invalid
from .proofs import Certificate, Chain
from .roster import RosterHistory
from .verify import Trust, VerifiedChain, verify_certificate, verify_chain
from .views import Gap


class Coverage(Struct, frozen=True):
    """The opening times of which an export claims to hold every decision. It is not verified."""

    complete_from_ms: int
    complete_until_ms: int
    """Not included."""
    gaps: tuple[Gap, ...]
    """The history's gaps within the period that was asked for."""


@dataclass
class Audit:
    chain: VerifiedChain
    outcomes: Counter[str] = field(default_factory=Counter)
    """How many verified decisions have each outcome."""
    unverified: Counter[str] = field(default_factory=Counter)
    """How many `proposal` and `unproven` lines there are. They carry no proof."""
    coverage: Coverage | None = None
    """`None` for an export by version 0.1.0, which does not say what it lacks."""


class _Export(Struct):
    version: Literal[1]
    committee: str


class Header(Struct):
    export: _Export


class _Count(Struct):
    lines: int
    coverage: Coverage | None = None


class Trailer(Struct):
    end: _Count


def verify_audit(
    path: str | os.PathLike[str],
    trust: Trust,
    *,
    committee: str | None = None,
    genesis: str | None = None,
    on_certificate: Callable[[Certificate], object] = lambda _: None,
) -> Audit:
    """Checks the chain and every certificate. In an export of many, name the `committee`.

    It needs a `genesis`, as `verify_chain` does. It takes receipts by nodes that have left.
    Whoever holds the file can cut a decision out of it, so the result's `coverage` is only a claim.
    """
    number = 0

    def lines() -> Iterator[bytes]:
        nonlocal number
        is_wanted = was_found = committee is None
        with open(path, "rb") as file:
            for line in file:
                number += 1
                if committee and line.removeprefix(BOM).startswith(b'{"export"'):
                    is_wanted = from_json(line, Header).export.committee == committee
                    was_found |= is_wanted
                if is_wanted and line.strip():
                    yield line
        if not was_found:
            raise Invalid(f"the export does not hold {committee}")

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
    audit: Audit | None = None
    seen: set[str] = set()
    for count, line in enumerate(lines, start=1):
        fields = list(from_json(line, dict[str, Raw]))
        if "charter" in fields:
            trust = trust.extended(from_json(line, RosterHistory))
        elif audit is None:
            audit = Audit(verify_chain(from_json(line, Chain), trust, genesis=genesis))
            if audit.chain.head.committee != header.export.committee:
                raise Invalid("the chain is not that of the committee in the header")
        elif fields == ["end"]:
            end = from_json(line, Trailer).end
            if (more := next(lines, b"")).startswith(b'{"export"'):
                raise Invalid("another export follows; name one `committee`")
            if end.lines != count or more:
                raise Invalid("lines were added or removed")
            audit.coverage = end.coverage
            return audit
        elif fields in (["proposal"], ["unproven"]):
            audit.unverified.update(fields)
        else:
            certificate = from_json(line, Certificate)
            verify_certificate(
                certificate, audit.chain, trust, allow_departed=True, allow_held=True
            )
            if certificate.id in seen:
                raise Invalid("a decision appears twice")
            seen.add(certificate.id)
            audit.outcomes[certificate.outcome] += 1
            on_certificate(certificate)
    raise Invalid("the export is cut short")
