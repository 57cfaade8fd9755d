"""The roster's history: the charter, and the fleet committee's orders that changed it since."""

from __future__ import annotations

from collections.abc import Iterable

from .encoding import Hash, Nonce, PublicKey, digest, fixed, key_bytes, listed, sized, tag, u64
from .epochs import Config, Epoch, Signable
from .errors import Invalid
from .messages import Endorsement, Link


class RosterNode(Signable, frozen=True):
    id: int
    key: PublicKey
    peer_address: str
    client_address: str
    zone: str

    def encode(self) -> bytes:
        texts = (self.peer_address, self.client_address, self.zone)
        return u64(self.id) + key_bytes(self.key) + b"".join(sized(it.encode()) for it in texts)


class CharterLimits(Signable, frozen=True):
    max_life_ms: int
    open_per_member: int
    proposals_per_member: int
    decisions_per_shard: int
    foundings_per_min: int
    rotations_per_min: int

    def encode(self) -> bytes:
        return b"".join(u64(getattr(self, name)) for name in self.__struct_fields__)


class Charter(Signable, frozen=True, omit_defaults=True):
    """The founding document of a network."""

    nonce: Nonce
    shards: int
    replicas: int
    limits: CharterLimits
    fleet: Config
    nodes: tuple[RosterNode, ...]
    retention_ms: int | None = None

    @property
    def network(self) -> str:
        return digest(
            tag("charter"),
            fixed(self.nonce, 16),
            u64(self.shards),
            u64(self.replicas),
            self.limits.encode(),
            self.fleet.encode(),
            listed([node.encode() for node in self.nodes]),
            b"" if self.retention_ms is None else u64(self.retention_ms),
        ).hex()

    @property
    def fleet_genesis(self) -> Epoch:
        return Epoch.first(self.network, "fleet", self.fleet)


class ChangeRoster(Signable, frozen=True):
    from_version: int
    put: tuple[RosterNode, ...]
    remove: tuple[int, ...]

    def encode(self) -> bytes:
        put = listed([node.encode() for node in self.put])
        return u64(1) + u64(self.from_version) + put + listed([u64(id) for id in self.remove])


class SetRetention(Signable, frozen=True):
    from_version: int
    retention_ms: int | None = None

    def encode(self) -> bytes:
        return u64(4) + u64(self.from_version) + u64(self.retention_ms or 0)


class SetLimits(Signable, frozen=True):
    from_version: int
    limits: CharterLimits

    def encode(self) -> bytes:
        return u64(5) + u64(self.from_version) + self.limits.encode()


class Order(Signable, frozen=True, omit_defaults=True):
    """An order that makes a version of the roster. Exactly one field is set."""

    change_roster: ChangeRoster | None = None
    set_retention: SetRetention | None = None
    set_limits: SetLimits | None = None

    def __post_init__(self) -> None:
        if (self.change_roster, self.set_retention, self.set_limits).count(None) != 2:
            raise Invalid("an order changes one of the roster, the retention and the limits")

    @property
    def body(self) -> ChangeRoster | SetRetention | SetLimits:
        body = self.change_roster or self.set_retention or self.set_limits
        assert body
        return body


class SignedOrder(Signable, frozen=True, omit_defaults=True):
    order: Order
    epoch_hash: Hash
    deadline_ms: int
    approvals: tuple[Endorsement, ...]
    restore: Hash | None = None
    """The id of the restore that made the fleet which took it."""

    @property
    def message(self) -> bytes:
        terms = fixed(self.epoch_hash) + u64(self.deadline_ms)
        restore = b"" if self.restore is None else fixed(self.restore)
        return tag("order") + digest(tag("order-body"), terms, self.order.body.encode(), restore)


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

    def receipt_messages(self) -> list[bytes]:
        """What a node signs for each version, from 0."""
        hashes = [fixed(self.charter.network)]
        for signed in self.orders:
            order = digest(tag("order-digest"), signed.order.body.encode())
            hashes.append(digest(tag("roster"), hashes[-1], order))
        return [tag("roster-receipt") + roster_hash for roster_hash in hashes]

    @property
    def founders(self) -> frozenset[str]:
        return frozenset(node.key for node in self.charter.nodes)


def keys_put_by(orders: Iterable[SignedOrder]) -> set[str]:
    changes = (signed.order.change_roster for signed in orders)
    return {node.key for change in changes if change for node in change.put}
