"""Exceptions. The split that matters is `Refused` (no effect) against `Unknown` (perhaps one)."""

from __future__ import annotations

import warnings
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any, Literal

from msgspec import Struct, json

if TYPE_CHECKING:
    from .messages import Request
    from .proofs import Certificate


class QuorateError(Exception):
    """The base of every exception that this package defines."""


class Invalid(QuorateError, ValueError):
    """An argument, a file or a proof is malformed, or does not verify."""


class Unrecognized(Invalid):
    """An answer holds something that a member would sign, and that only a newer release knows."""


class UnrecognizedWarning(UserWarning):
    """Something that only a newer release can read was left out of a list or a stream."""


LeftOut = tuple[str | None, str | None, str]
"""The committee and id of something that only a newer release can read, and why."""


def warn_of(what: str, why: object) -> None:
    warnings.warn(UnrecognizedWarning(f"{what} is left out: {str(why)!a}"), stacklevel=2)


def warn_of_all(left_out: Iterable[LeftOut]) -> None:
    for committee, id, why in left_out:
        warn_of(ascii(id or committee), f"it needs a newer release of the client: {why}")


class StillOpen(QuorateError, TimeoutError):
    """A wait ran out before the decision or rotation ended."""


class Held(QuorateError):
    """An approval must not be acted on: its `clearance` is `frozen` or `revoked`.

    `reason` has the `cause`, `why` and `remedy` of the hold.
    """

    def __init__(self, certificate: Certificate, clearance: str, reason: dict[str, Any]) -> None:
        super().__init__(certificate, clearance, reason)
        self.reason = reason
        self.certificate = certificate
        self.clearance = clearance

    def __str__(self) -> str:
        why = f"{self.reason['why']}. {self.reason['remedy']}"
        return f"do not act on the approval {self.certificate.id}: {why}"


class Failure(QuorateError):
    """A request was not answered with a result. `code` and `details` are the HTTP API's."""

    def __init__(self, code: str, message: str, details: Mapping[str, Any] | None = None) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.details = dict(details or {})

    def body(self) -> dict[str, Any]:
        """As the HTTP API gives it."""
        error = "refused" if isinstance(self, Refused) else "unknown"
        return {"error": error, "code": self.code, "message": self.message, "details": self.details}

    def __str__(self) -> str:
        # A server chose this text, and it is likely to reach a terminal.
        text = f"{self.code}: {self.message}"
        return text if text.isprintable() else ascii(text)


class Unknown(Failure):
    """The deadline passed, and the request may or may not have had an effect.

    For a write, pass `request` to `Client.submit`. Signing afresh would make a second request.
    The code `unsettled` means that one copy was refused, but that another may yet take effect.
    """

    request: Request | None = None

    @classmethod
    def about(cls, request: Request, cause: Failure | Invalid) -> Unknown:
        if isinstance(cause, Invalid):
            cause = cls("bad_answer", str(cause))
        unknown = cls(cause.code, cause.message, cause.details)
        unknown.request = request
        return unknown


class Refused(Failure):
    """The request does not take effect, now or later, unless it is sent again."""


class NotFound(Refused):
    """There is no such committee, decision or proposal."""


class Stale(Refused):
    """The committee has moved on from the epoch that the request names."""


class ReferenceTaken(Refused):
    """A decision with another payload or rule has the reference. `details` has its `id`."""


class Interrupted(Refused):
    """This was signed before most of its shard restarted, and the shard has no record of it.

    It will never run now, but it may have run in a part of the history that was lost.
    """


class PastRetention(Refused):
    """This is older than the network's retention. It may well have existed."""


class CursorExpired(Refused):
    """The service no longer holds all that a watch or a feed has missed.

    A watch has given what is still known, and goes on. `details` has the `gaps` in the history,
    the `ids` of items whose outcome is gone, and any epochs that have `settled` reports unseen.
    A feed stays where it is, and `details` has the `shard` and the `gap`.
    """


_REFUSALS = {
    "no_such_committee": NotFound,
    "no_such_item": NotFound,
    "stale": Stale,
    "reference_taken": ReferenceTaken,
    "cursor_expired": CursorExpired,
    "interrupted": Interrupted,
    "past_retention": PastRetention,
}


class ErrorBody(Struct):
    error: Literal["refused", "unknown"]
    code: str
    message: str
    details: dict[str, Any]

    def failure(self) -> Failure:
        kind: type[Failure] = _REFUSALS.get(self.code, Refused)
        if self.error == "unknown":
            kind = Unknown
        elif self.code == "proposal_ended" and self.details.get("outcome") == "stale":
            kind = Stale
        return kind(self.code, self.message, self.details)


def from_core(text: str) -> QuorateError:
    """The extension raises what this makes of the core's JSON."""
    it = json.decode(text)
    if it["kind"] == "gap":
        message = f"{it['message']}; allow_gaps=True goes on"
        return CursorExpired("cursor_expired", message, it["details"])
    return (Unrecognized if it["kind"] == "unrecognized" else Invalid)(it["message"])
