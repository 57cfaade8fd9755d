"""Verifies what `quorate audit export` writes, one line at a time."""

from __future__ import annotations

import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Literal

from msgspec import Raw, Struct

from .core import call
from .encoding import BOM, from_json
from .errors import Invalid
from .proofs import Certificate, Chain
from .roster import RosterHistory
from .verify import Trust, VerifiedChain, verify_certificate, verify_chain
from .views import Gap


class Coverage(Struct, frozen=True):
    """The opening times of which an export claims to hold every decision."""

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
    """How many `proposal`, `payment` and `unproven` lines there are. They carry no proof."""
    coverage: Coverage | None = None
    """`None` for an export by version 0.1.0, which does not say what it lacks."""
    complete_ms: range | None = None
    """The opening times for which a node's signed list shows that no decision was cut out."""
    vouched: int = 0
    """How many references have a verified voucher of the vault's gate."""


class _Period(Struct):
    from_ms: int
    until_ms: int


class _Completeness(Struct):
    verified: _Period | None = None
    unknown: str | None = None


class _Export(Struct):
    version: Literal[1]
    committee: str


class Header(Struct):
    export: _Export


class _Named(Struct):
    id: str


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
    allow_unlisted: bool = False,
    policies: Iterable[str] = (),
) -> Audit:
    """Checks the chain, certificates and vouchers. In an export of many, name the `committee`.

    It needs a `genesis`, as `verify_chain` does. It takes receipts by nodes that have left.
    It raises `Invalid` unless a node's signed list shows that no decision was cut out.

    `allow_unlisted` takes an export that cannot show this, such as one by a release before 0.10.0.
    It is off because whoever removes a decision can remove the list too. Turn it on for a file
    that you know to be old. See journal/clients/signed-lists.md.

    `policies` has the texts of a vault's policies, if its export lacks one that names its gate.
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
        return _verify(lines(), trust, genesis, on_certificate, allow_unlisted, list(policies))
    except Invalid as error:
        raise Invalid(f"{path}, line {number}: {error}") from None


def _verify(
    lines: Iterator[bytes],
    trust: Trust,
    genesis: str | None,
    on_certificate: Callable[[Certificate], object],
    allow_unlisted: bool,
    policies: list[str],
) -> Audit:
    header = from_json(next(lines, b""), Header)
    audit: Audit | None = None
    decisions: dict[str, str | None] = {}
    listings: list[Raw] = []
    vouchers: list[Raw] = []
    for count, line in enumerate(lines, start=1):
        values = from_json(line, dict[str, Raw])
        fields = list(values)
        if "charter" in fields:
            trust = trust.extended(from_json(line, RosterHistory))
        elif audit is None:
            chain = from_json(line, Chain)
            audit = Audit(verify_chain(chain, trust, genesis=genesis))
            if audit.chain.head.committee != header.export.committee:
                raise Invalid("the chain is not that of the committee in the header")
        elif fields == ["end"]:
            end = from_json(line, Trailer).end
            if (more := next(lines, b"")).startswith(b'{"export"'):
                raise Invalid("another export follows; name one `committee`")
            if end.lines != count or more:
                raise Invalid("lines were added or removed")
            if vouchers:
                paid = {"chain": chain, "vouchers": vouchers, "policies": policies}
                audit.vouched = call("check_vouchers", int, **paid)
            audit.coverage = end.coverage
            claim = end.coverage and (end.coverage.complete_from_ms, end.coverage.complete_until_ms)
            section = {"last": audit.chain.head, "listings": listings, "decisions": decisions}
            found = call("check_completeness", _Completeness, claimed=claim, trust=trust, **section)
            if found.verified:
                audit.complete_ms = range(found.verified.from_ms, found.verified.until_ms)
            elif not allow_unlisted:
                raise Invalid(f"a decision may have been cut out: {found.unknown}")
            return audit
        elif fields == ["listing"]:
            listings.append(values["listing"])
        elif fields == ["voucher"]:
            vouchers.append(values["voucher"])
        elif fields == ["policy"]:
            policies.append(from_json(bytes(values["policy"]), str))
        elif fields in (["proposal"], ["payment"], ["unproven"]):
            audit.unverified.update(fields)
            if "unproven" in values:
                decisions.setdefault(from_json(bytes(values["unproven"]), _Named).id)
        else:
            certificate = from_json(line, Certificate)
            verify_certificate(
                certificate, audit.chain, trust, allow_departed=True, allow_held=True
            )
            if decisions.get(certificate.id):
                raise Invalid("a decision appears twice")
            decisions[certificate.id] = certificate.outcome
            audit.outcomes[certificate.outcome] += 1
            on_certificate(certificate)
    raise Invalid("the export is cut short")
