"""The failures in docs/api.md, less those that no request of the load deserves."""

from typing import NamedTuple


class Code(NamedTuple):
    http: int
    grpc: str
    can_clear: bool = False


_CONFLICT = Code(409, "FAILED_PRECONDITION")
_CONFLICT_FOR_NOW = Code(409, "FAILED_PRECONDITION", can_clear=True)
_UNKNOWNS = (
    "busy unsettled no_leader waiting_for_witnesses waiting_for_replicas disk_full timed_out "
    "disconnected not_admitted waiting_for_clocks"
)

CODES = {
    "invalid": Code(400, "INVALID_ARGUMENT"),
    "bad_signature": Code(400, "INVALID_ARGUMENT"),
    "too_far_ahead": Code(400, "INVALID_ARGUMENT", can_clear=True),
    "unauthenticated": Code(401, "UNAUTHENTICATED", can_clear=True),
    "forbidden": Code(403, "PERMISSION_DENIED", can_clear=True),
    "not_an_opener": Code(403, "PERMISSION_DENIED", can_clear=True),
    "not_a_voter": Code(403, "PERMISSION_DENIED"),
    "not_the_author": Code(403, "PERMISSION_DENIED"),
    "no_such_committee": Code(404, "NOT_FOUND", can_clear=True),
    "no_such_item": Code(404, "NOT_FOUND", can_clear=True),
    "stale": Code(409, "ABORTED"),
    "proposal_ended": _CONFLICT,
    "decision_ended": _CONFLICT,
    "already_voted": _CONFLICT,
    "already_approved": _CONFLICT,
    "wrong_rule": Code(409, "FAILED_PRECONDITION", can_clear=True),
    "reference_taken": _CONFLICT,
    "wrong_epoch": _CONFLICT,
    "too_late": _CONFLICT,
    "wrong_parent": _CONFLICT_FOR_NOW,
    "reported": _CONFLICT,
    "frozen": _CONFLICT_FOR_NOW,
    "on_hold": _CONFLICT_FOR_NOW,
    "wrong_generation": _CONFLICT_FOR_NOW,
    "interrupted": Code(410, "OUT_OF_RANGE"),
    "cursor_expired": Code(410, "OUT_OF_RANGE"),
    "past_retention": Code(410, "OUT_OF_RANGE", can_clear=True),
    "limit_reached": Code(429, "RESOURCE_EXHAUSTED", can_clear=True),
} | dict.fromkeys(_UNKNOWNS.split(), Code(503, "UNAVAILABLE"))
