"""The roster's history: the charter, and the fleet committee's orders that changed it since."""

from __future__ import annotations

from .encoding import Hash, Nonce, PublicKey
from .epochs import Config, Signable
from .messages import Endorsement, Link


class RosterNode(Signable, frozen=True):
    id: int
    key: PublicKey
    peer_address: str
    client_address: str
    zone: str


class CharterLimits(Signable, frozen=True):
    max_life_ms: int
    open_per_member: int
    proposals_per_member: int
    decisions_per_shard: int
    foundings_per_min: int
    rotations_per_min: int


class Charter(Signable, frozen=True, omit_defaults=True):
    """The founding document of a network."""

    nonce: Nonce
    shards: int
    replicas: int
    limits: CharterLimits
    fleet: Config
    nodes: tuple[RosterNode, ...]
    retention_ms: int | None = None
    leading_zones: tuple[str, ...] = ()


class ChangeRoster(Signable, frozen=True):
    from_version: int
    put: tuple[RosterNode, ...]
    remove: tuple[int, ...]


class SetRetention(Signable, frozen=True):
    from_version: int
    retention_ms: int | None = None


class SetLimits(Signable, frozen=True):
    from_version: int
    limits: CharterLimits


class ShelfTerms(Signable, frozen=True):
    stores: tuple[str, ...]
    key_hash: Hash
    window_ms: int
    has_one_store: bool


class SetShelf(Signable, frozen=True):
    from_version: int
    shelf: ShelfTerms


class SetLeadingZones(Signable, frozen=True):
    from_version: int
    zones: tuple[str, ...]


class Order(Signable, frozen=True, omit_defaults=True):
    """An order that makes a version of the roster. Exactly one field is set."""

    change_roster: ChangeRoster | None = None
    set_retention: SetRetention | None = None
    set_limits: SetLimits | None = None
    set_shelf: SetShelf | None = None
    set_leading_zones: SetLeadingZones | None = None


class SignedOrder(Signable, frozen=True, omit_defaults=True):
    order: Order
    epoch_hash: Hash
    deadline_ms: int
    approvals: tuple[Endorsement, ...]
    restore: Hash | None = None
    """The id of the restore that made the fleet which took it."""


class RosterReceipt(Signable, frozen=True):
    """A node's word that the orders up to `version` ran."""

    version: int
    receipt: Endorsement


class RosterHistory(Signable, frozen=True):
    charter: Charter
    fleet: tuple[Link, ...]
    """The fleet committee's rotations, up to the epoch that gave the last order."""
    orders: tuple[SignedOrder, ...]
    """The first made version 1."""
    receipts: tuple[RosterReceipt, ...]
