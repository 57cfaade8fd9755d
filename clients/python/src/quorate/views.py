"""What the service reports. None of it is signed, and fields added later are ignored."""

from __future__ import annotations

from itertools import compress
from typing import Any, Literal, get_args

from msgspec import Struct

from .encoding import Address, GenerationId, Hash, Id, Name, PublicKey, Suspect
from .epochs import Clearance, Epoch
from .errors import Invalid
from .messages import Choice, DecisionOutcome, ProposalOutcome, SignedProposal, Subject


class LiveEpoch(Struct, frozen=True):
    committee: Name
    epoch: int
    hash: Hash
    genesis: Hash
    generation: int
    generation_id: GenerationId | None = None


class Tally(Struct, frozen=True):
    """A decision's count, in weights of the epoch that it captured."""

    epoch: int
    outcome: DecisionOutcome
    approvals: int
    rejections: int
    threshold: int
    clearance: Clearance | None = None
    """Whether it is held. This is unsigned, so pay only after `Decision.wait`."""


class Opened(Struct, frozen=True):
    epoch_hash: Hash
    tally: Tally
    id: Id | None = None
    """With a reference: the decision that has it, which may be an earlier one."""


class Cast(Struct, frozen=True):
    voter: Name
    key: PublicKey
    choice: Choice


class DecisionView(Struct, frozen=True):
    committee: Name
    id: Id
    epoch_hash: Hash
    tally: Tally
    opener: Name
    opened_ms: int
    deadline_ms: int
    votes: tuple[Cast, ...]
    reference: str | None = None
    rule: Name | None = None

    @property
    def outcome(self) -> DecisionOutcome:
        return self.tally.outcome


class JointTally(Struct, frozen=True):
    old_weight: int
    old_needed: int
    new_weight: int
    new_needed: int
    consents_missing: int


class LockView(Struct, frozen=True):
    """The wait of a rotation under a time lock, or of a recovery."""

    recovery: bool
    delay_ms: int
    approved_ms: int | None
    """When the wait began. The proposal stays `open` while it waits."""
    veto_weight: int
    veto_needed: int


AlarmCause = Literal["recovery", "waiting", "veto", "interrupted"]


class Alarm(Struct, frozen=True):
    """News of a proposal: it is a recovery, its delay has begun, it has a new veto, or it
    was interrupted and will not execute."""

    cause: AlarmCause
    lock: LockView


class ProposalView(Struct, frozen=True):
    id: Id
    proposal: SignedProposal
    outcome: ProposalOutcome
    tally: JointTally
    votes: tuple[Cast, ...]
    lock: LockView | None = None

    @property
    def committee(self) -> str:
        return self.proposal.body.next.committee

    @property
    def deadline_ms(self) -> int:
        return self.proposal.body.terms.deadline_ms

    @property
    def alarms(self) -> list[Alarm]:
        """All that it has raised, even if it has ended since, with one for all its vetoes."""
        if not (lock := self.lock):
            return []
        raised = (lock.recovery, lock.approved_ms, lock.veto_weight, self.outcome == "interrupted")
        causes = get_args(AlarmCause)
        return [Alarm(cause, lock) for cause in compress(causes, raised)]


ItemView = DecisionView | ProposalView


class ReportedKey(Struct, frozen=True):
    key: Suspect
    weight: int
    by: tuple[PublicKey, ...]
    implied_by: tuple[PublicKey, ...]
    """Those who only made or approved a proposal that would revoke the key. They have no weight."""


class Reports(Struct, frozen=True):
    """A thaw must revoke or pardon each of `keys`, or revoke all who reported it."""

    epoch: Epoch
    stop_threshold: int
    keys: tuple[ReportedKey, ...]


class Cursor(Struct, frozen=True, omit_defaults=True):
    generation: int
    sequence: int
    hash: int = 0
    """Of the shard's events up to here. With 0, the shard compares only the count."""


class ItemChange(Struct, frozen=True):
    subject: Subject
    id: Id
    outcome: DecisionOutcome | ProposalOutcome


class NewReport(Struct, frozen=True):
    stolen: PublicKey
    reporter: PublicKey


class Changed(Struct, frozen=True, omit_defaults=True):
    """Exactly one field is set."""

    item: ItemChange | None = None
    reported: NewReport | None = None

    def __post_init__(self) -> None:
        if (self.item is None) == (self.reported is None):
            raise Invalid("a change is either an item's or a report")


class Event(Struct, frozen=True):
    cursor: Cursor
    committee: Name
    epoch: int
    epoch_hash: Hash
    change: Literal["epoch_activated", "unrecognized"] | Changed
    alarm: Alarm | None = None
    """Present if this is not the opening of the proposal in `item`, but an alarm about it."""

    @property
    def item(self) -> ItemChange | None:
        """The decision or proposal that opened or ended; `None` for any other `change`."""
        return self.change.item if isinstance(self.change, Changed) else None

    @property
    def reported(self) -> NewReport | None:
        """The report of a stolen key that was taken; `None` for any other `change`."""
        return self.change.reported if isinstance(self.change, Changed) else None


class Gap(Struct, frozen=True):
    """Items that opened from `from_ms` to `until_ms`, both included, may be missing."""

    from_ms: int
    until_ms: int
    cause: Literal["retention", "loss", "restart"]

    @property
    def is_certain(self) -> bool:
        """A restart loses nothing unless most of the shard's disks were rolled back."""
        return self.cause != "restart"


class ItemPage(Struct, frozen=True):
    decisions: tuple[DecisionView, ...]
    proposals: tuple[ProposalView, ...]
    cursor: Cursor
    next: Id | None = None
    gaps: tuple[Gap, ...] = ()
    dating: dict[str, Any] | None = None
    """Only the core reads it."""

    @property
    def items(self) -> tuple[ItemView, ...]:
        return (*self.decisions, *self.proposals)


class ProposalPage(Struct, frozen=True):
    proposals: tuple[ProposalView, ...]
    unreachable: tuple[int, ...]
    next: Id | None = None


class CommitteePage(Struct, frozen=True):
    epochs: tuple[Epoch, ...]
    unreachable: tuple[int, ...]
    next: Name | None = None


class Limits(Struct, frozen=True):
    max_life_ms: int


class Shard(Struct, frozen=True):
    replicas: tuple[int, ...]


class ListedNode(Struct, frozen=True):
    id: int
    client_address: Address


class Network(Struct, frozen=True):
    network: Hash
    limits: Limits
    shards: tuple[Shard, ...]
    roster_version: int
    next_node: int
    nodes: tuple[ListedNode, ...]


Reply = LiveEpoch | Opened | ProposalView | Reports | Tally
