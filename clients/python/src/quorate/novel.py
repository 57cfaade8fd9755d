"""Answers from a newer release, which may hold values that this one does not know.

What a member would sign is never read in part: such an item is left out of its list with a warning,
and cannot be read alone. Any other value becomes the most cautious one that this release has.
"""

from __future__ import annotations

import warnings
from typing import Any, TypeVar, get_args

import msgspec

from .encoding import from_json, to_json
from .epochs import Clearance, Epoch
from .errors import Invalid, Unrecognized, UnrecognizedWarning
from .messages import DecisionOutcome, ProposalOutcome
from .views import DecisionView, Event, ProposalView

T = TypeVar("T")

_OUTCOMES = (*get_args(DecisionOutcome), *get_args(ProposalOutcome))
_GAP_CAUSES = (None, "retention", "loss", "restart")
_LISTS = {"decisions": DecisionView, "proposals": ProposalView, "epochs": Epoch}
_SIGNS_OF_NOVELTY = ("unknown field", "Invalid enum value", "is not a public key", "ed25519:")


def read(data: bytes, kind: type[T]) -> T:
    """Decodes an answer of the service. Raises `Unrecognized` if it is too new to be read."""
    try:
        return from_json(data, kind)
    except Invalid:
        return _salvage(data, kind)


def _salvage(data: bytes, kind: type[T]) -> T:
    try:
        answer = msgspec.json.decode(data)
        _soften(answer)
        if isinstance(answer, dict):
            _sift(answer)
        return from_json(to_json(answer), kind)
    except (
        msgspec.DecodeError,
        Invalid,
        UnicodeError,
        RecursionError,
        TypeError,
        AttributeError,
    ) as error:
        if not any(sign in str(error) for sign in _SIGNS_OF_NOVELTY):
            raise Invalid(str(error)) from None
        raise Unrecognized(f"this needs a newer release of the client: {error}") from None


def warn_of(what: str, why: object) -> None:
    warnings.warn(UnrecognizedWarning(f"{what} is left out: {str(why)!a}"), stacklevel=2)


def _soften(value: Any) -> None:
    """An outcome becomes `unrecognized`, a clearance `frozen`, and the cause of a gap `loss`."""
    if isinstance(value, dict):
        if value.get("clearance") not in (None, *get_args(Clearance)):
            value["clearance"] = "frozen"
        if value.get("outcome", "open") not in _OUTCOMES:
            value["outcome"] = "unrecognized"
        if value.get("gap") not in _GAP_CAUSES:
            value["gap"] = "loss"
        if "until_ms" in value and value.get("cause") not in _GAP_CAUSES:
            value["cause"] = "loss"
        value = list(value.values())
    for part in value if isinstance(value, list) else ():
        _soften(part)


def _sift(page: dict[str, Any]) -> None:
    for field, kind in _LISTS.items():
        if field in page:
            page[field] = [each for each in page[field] if _is_kept(each, kind)]
    for event in (*page.get("events", ()), *page.get("alarms", ())):
        if _flaw(event, Event):
            event.update(change="unrecognized", alarm=None)


def _is_kept(element: dict[str, Any], kind: type) -> bool:
    if flaw := _flaw(element, kind):
        name = ascii(element.get("id") or element.get("committee"))
        warn_of(name, f"it needs a newer release of the client: {flaw}")
    return not flaw


def _flaw(element: object, kind: type) -> Invalid | None:
    try:
        from_json(to_json(element), kind)
    except Invalid as invalid:
        return invalid
    return None
