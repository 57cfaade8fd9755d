"""What the service reports. None of it is signed, and fields added later are ignored."""

from __future__ import annotations

from typing import Literal

from msgspec import Struct

from .encoding import Hash, Id, Name, PublicKey
from .epochs import Epoch
from .messages import Choice, DecisionOutcome, ProposalOutcome, SignedProposal, Subject


class LiveEpoch(Struct, frozen=True):
    committee: Name
    epoch: int
    hash: Hash
    genesis: Hash
    generation: int


class Tally(Struct, frozen=True):
    """A decision's count, in weights of the epoch that it captured."""

    epoch: int
    outcome: DecisionOutcome
    approvals: int
    rejections: int
    threshold: int


class Opened(Struct, frozen=True):
    epoch_hash: Hash
    tally: Tally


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


class JointTally(Struct, frozen=True):
    old_weight: int
    old_needed: int
    new_weight: int
    new_needed: int
    consents_missing: int


class ProposalView(Struct, frozen=True):
    id: Id
    proposal: SignedProposal
    outcome: ProposalOutcome
    tally: JointTally
    votes: tuple[Cast, ...]

    @property
    def committee(self) -> str:
        return self.proposal.body.next.committee


class Cursor(Struct, frozen=True):
    generation: int
    sequence: int


class ItemChange(Struct, frozen=True):
    subject: Subject
    id: Id
    outcome: DecisionOutcome | ProposalOutcome


class _Changed(Struct, frozen=True):
    item: ItemChange


class Event(Struct, frozen=True):
    cursor: Cursor
    committee: Name
    epoch: int
    epoch_hash: Hash
    change: Literal["epoch_activated"] | _Changed

    @property
    def item(self) -> ItemChange | None:
        """The decision or proposal that opened or ended; `None` if `epoch` became live."""
        return self.change.item if isinstance(self.change, _Changed) else None


class EventPage(Struct, frozen=True):
    events: tuple[Event, ...]
    cursor: Cursor


class ItemPage(Struct, frozen=True):
    decisions: tuple[DecisionView, ...]
    proposals: tuple[ProposalView, ...]
    cursor: Cursor
    next: Id | None = None


class CommitteePage(Struct, frozen=True):
    epochs: tuple[Epoch, ...]
    unreachable: tuple[int, ...]
    next: Name | None = None


class Limits(Struct, frozen=True):
    max_life_ms: int


class Shard(Struct, frozen=True):
    replicas: tuple[int, ...]


class Network(Struct, frozen=True):
    network: Hash
    limits: Limits
    shards: tuple[Shard, ...]


Reply = LiveEpoch | Opened | ProposalView | Tally
