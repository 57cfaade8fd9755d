"""Members, configurations and epochs. Each checks itself when built, so none can exist invalid."""

from __future__ import annotations

from collections.abc import Iterable
from datetime import timedelta
from functools import cached_property
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import asdict, force_setattr, replace

from .encoding import (
    ZERO_HASH,
    Hash,
    check_key,
    check_name,
    check_suspect,
    digest,
    fixed,
    key_bytes,
    listed,
    sized,
    suspect_bytes,
    tag,
    u64,
)
from .errors import Invalid

MAX_MEMBERS = 1_000
MAX_REVOKED = 1_000
MAX_PARDONED = 1_000
MAX_WEIGHT = 65_535
MAX_EXACT_NUMBER = 2**53 - 1
MAX_DELAY_MS = 365 * 86_400_000
MILLISECOND = timedelta(milliseconds=1)

Clearance = Literal["clear", "frozen", "revoked"]
"""Whether an approval may be acted on: now, after a thaw, or never."""


class Signable(Struct, frozen=True, forbid_unknown_fields=True):
    """Part of a request or a proof, in which an unknown field could pass for a signed one."""


class Member(Signable, frozen=True):
    name: str
    key: str
    weight: int
    may_open: bool

    def __post_init__(self) -> None:
        check_name(self.name)
        check_key(self.key)
        if not 0 <= self.weight <= MAX_WEIGHT:
            raise Invalid(f"the weight of {self.name} is not from 0 to {MAX_WEIGHT}")
        if not (self.weight or self.may_open):
            raise Invalid(f"{self.name} can neither vote nor open")

    @classmethod
    def voter(cls, name: str, key: str, weight: int = 1, may_open: bool = True) -> Member:
        return cls(name, key, weight, may_open)

    @classmethod
    def opener(cls, name: str, key: str) -> Member:
        """A member who opens decisions and has no vote."""
        return cls(name, key, 0, True)

    def encode(self) -> bytes:
        name = sized(self.name.encode())
        return name + key_bytes(self.key) + u64(self.weight) + u64(self.may_open)


class Guardian(Signable, frozen=True):
    name: str
    key: str

    def __post_init__(self) -> None:
        check_name(self.name)
        check_key(self.key)


class RecoveryQuorum(Signable, frozen=True):
    """Keys outside the committee that can replace it, unless its members veto that in time."""

    guardians: tuple[Guardian, ...]
    threshold: int
    delay_ms: int

    def __post_init__(self) -> None:
        if not 1 <= self.threshold <= len(self.guardians) <= MAX_MEMBERS:
            raise Invalid("the recovery threshold is not from 1 to the number of guardians")

    @classmethod
    def of(
        cls, guardians: Iterable[Guardian], *, threshold: int, delay: timedelta = timedelta(days=30)
    ) -> RecoveryQuorum:
        return cls(tuple(guardians), threshold, delay // MILLISECOND)

    def encode(self) -> bytes:
        guardians = [sized(each.name.encode()) + key_bytes(each.key) for each in self.guardians]
        return listed(guardians) + u64(self.threshold) + u64(self.delay_ms)


class Safeguards(Signable, frozen=True):
    """They govern the proposals that would replace their epoch."""

    rotation_delay_ms: int
    veto_threshold: int
    recovery: RecoveryQuorum | None = None

    def __post_init__(self) -> None:
        longest = self.recovery.delay_ms if self.recovery else self.rotation_delay_ms
        if not 1 <= longest <= MAX_DELAY_MS:
            raise Invalid("safeguards need a delay, of 365 days at most")
        if not 0 <= self.rotation_delay_ms <= longest:
            raise Invalid("the rotation delay is not from zero to the recovery delay")

    def without(self, keys: set[str]) -> Safeguards | None:
        """Drops the guardians who have `keys`. A threshold that was a majority stays one."""
        old = self.recovery
        if not old or keys.isdisjoint(each.key for each in old.guardians):
            return self
        left = tuple(each for each in old.guardians if each.key not in keys)
        if not left:
            return replace(self, recovery=None) if self.rotation_delay_ms else None
        is_majority = old.threshold == len(old.guardians) // 2 + 1
        threshold = len(left) // 2 + 1 if is_majority else old.threshold
        return replace(self, recovery=RecoveryQuorum(left, threshold, old.delay_ms))

    def encode(self) -> bytes:
        recovery = listed([self.recovery.encode()] if self.recovery else [])
        return u64(self.rotation_delay_ms) + u64(self.veto_threshold) + recovery


class Reported(Signable, frozen=True):
    """The reports that froze a committee. Each later epoch keeps this, until one settles them."""

    key: str
    by: tuple[str, ...]

    def __post_init__(self) -> None:
        check_key(self.key)
        force_setattr(self, "by", tuple(sorted(set(map(check_key, self.by)))))
        if not 1 <= len(self.by) <= MAX_MEMBERS:
            raise Invalid(f"a reported key has 1 to {MAX_MEMBERS} reporters")

    def encode(self) -> bytes:
        return key_bytes(self.key) + listed([key_bytes(key) for key in self.by])


class Pardon(Signable, frozen=True):
    """The word of `epoch` that some reported keys are not stolen."""

    epoch: int
    keys: tuple[str, ...]

    def __post_init__(self) -> None:
        keys = sorted(set(map(check_suspect, self.keys)), key=suspect_bytes)
        force_setattr(self, "keys", tuple(keys))
        if not 1 <= len(keys) <= MAX_PARDONED:
            raise Invalid(f"a pardon has 1 to {MAX_PARDONED} keys")

    def encode(self) -> bytes:
        return u64(self.epoch) + listed([suspect_bytes(key) for key in self.keys])


class Config(Signable, frozen=True, dict=True, omit_defaults=True):
    """Who signs, and how many must."""

    members: tuple[Member, ...]
    threshold: int
    rotation_threshold: int
    max_life_ms: int
    frozen: bool
    safeguards: Safeguards | None = None
    revoked: tuple[str, ...] = ()
    """Every key that the committee has ever revoked, in order."""
    stop_threshold: int | None = None
    """The weight of one key's reports that freezes it, if it has chosen one."""
    reported: Reported | None = None
    pardon: Pardon | None = None
    """The last that it gave. `Epoch.successor` sets this and `reported`."""

    def __post_init__(self) -> None:
        force_setattr(self, "revoked", tuple(sorted(set(map(check_key, self.revoked)))))
        if len(self.revoked) > MAX_REVOKED:
            raise Invalid(f"an epoch lists at most {MAX_REVOKED} revoked keys")
        if not self.keys.isdisjoint(self.revoked):
            raise Invalid("a revoked key can never have a seat again")
        count, total = len(self.members), self.total_weight
        if not 1 <= count <= MAX_MEMBERS:
            raise Invalid(f"an epoch has 1 to {MAX_MEMBERS} members")
        names = {each.name for each in self.members} | {each.name for each in self.guardians}
        if min(len(names), len(self.keys)) < count + len(self.guardians):
            raise Invalid("two members or guardians share a name or a key")
        if not 1 <= self.threshold <= total:
            raise Invalid(f"the threshold is not from 1 to the total weight, {total}")
        least = _least_rotation_threshold(self.members, self.threshold)
        if not least <= self.rotation_threshold <= total:
            raise Invalid(f"the rotation threshold is not from {least} to {total}")
        stop = self.stop_threshold
        if stop is not None and not 1 <= stop <= self.rotation_threshold:
            raise Invalid("the stop threshold is not from 1 to the rotation threshold")
        if self.reported and not self.frozen:
            raise Invalid(f"{self.reported.key} is reported, so a thaw must revoke or pardon it")
        if self.max_life_ms <= 0:
            raise Invalid("the longest life is not above zero")
        if self.safeguards and not 1 <= self.safeguards.veto_threshold <= total:
            raise Invalid(f"the veto threshold is not from 1 to the total weight, {total}")

    @classmethod
    def of(
        cls,
        members: Iterable[Member],
        *,
        threshold: int,
        rotation_threshold: int | None = None,
        stop_threshold: int | None = None,
        max_life: timedelta = timedelta(days=7),
        frozen: bool | None = None,
    ) -> Config:
        """The rotation threshold defaults to the least that is allowed.

        Unless `frozen` is given, `Epoch.successor` leaves a frozen committee frozen.
        """
        members = tuple(members)
        if rotation_threshold is None:
            rotation_threshold = _least_rotation_threshold(members, threshold)
        rules = (threshold, rotation_threshold, max_life // MILLISECOND, bool(frozen))
        config = cls(members, *rules, stop_threshold=stop_threshold)
        return config._meaning(frozenset(), keeps_freeze=frozen is None)

    def changed(
        self,
        *,
        add: Iterable[Member] = (),
        remove: Iterable[str] = (),
        revoke: Iterable[str] = (),
        threshold: int | None = None,
        rotation_threshold: int | None = None,
        stop_threshold: int | None = None,
        max_life: timedelta | None = None,
        frozen: bool | None = None,
        routine: bool = False,
    ) -> Config:
        """Removes by name, then adds. A threshold that was the default follows the default.

        `revoke` marks keys as stolen, for good, and takes their seats. `routine` says that the
        members who leave in this call were not robbed, which `Epoch.successor` asks in a freeze.
        """
        stolen = set(revoke) - set(self.revoked)
        removed = {*remove, *(self.by_key[key].name for key in self.by_key.keys() & stolen)}
        if strangers := removed - {member.name for member in self.members}:
            raise Invalid(f"not members: {sorted(strangers)}")
        members = (*(member for member in self.members if member.name not in removed), *add)
        if threshold is None:
            threshold = self.threshold
        if rotation_threshold is None:
            rotation_threshold = self.rotation_threshold
            if rotation_threshold == _least_rotation_threshold(self.members, self.threshold):
                rotation_threshold = _least_rotation_threshold(members, threshold)
        if stop_threshold is None and self.stop_threshold:
            stop_threshold = min(self.stop_threshold, rotation_threshold)
        safeguards = self.safeguards.without(stolen) if self.safeguards else None
        if safeguards and safeguards.veto_threshold == _default_veto_threshold(self.members):
            safeguards = replace(safeguards, veto_threshold=_default_veto_threshold(members))
        config = Config(
            members,
            threshold,
            rotation_threshold,
            self.max_life_ms if max_life is None else max_life // MILLISECOND,
            self.frozen if frozen is None else frozen,
            safeguards,
            (*self.revoked, *sorted(stolen))[:MAX_REVOKED],
            stop_threshold,
        )
        excused = self._excused | self.keys if routine else self._excused
        return config._meaning(excused, self._keeps_freeze and frozen is None)

    def safeguarded(
        self,
        *,
        rotation_delay: timedelta = timedelta(0),
        recovery: RecoveryQuorum | None = None,
        veto_threshold: int | None = None,
    ) -> Config:
        """Replaces all safeguards. By default, a veto takes more weight than any one member has."""
        if not (rotation_delay or recovery) and veto_threshold is None:
            return replace(self, safeguards=None)._meaning(self._excused, self._keeps_freeze)
        if veto_threshold is None:
            veto_threshold = _default_veto_threshold(self.members)
        safeguards = Safeguards(rotation_delay // MILLISECOND, veto_threshold, recovery)
        return self._with(safeguards=safeguards)._meaning(self._excused, self._keeps_freeze)

    def _with(self, **fields: Any) -> Config:
        """Unlike `replace`, it checks the result."""
        return Config(**{**asdict(self), **fields})

    @property
    def _excused(self) -> frozenset[str]:
        """The keys that `changed` dropped as `routine`. This is neither signed nor saved."""
        return frozenset(vars(self).get("excused", ()))

    @property
    def _keeps_freeze(self) -> bool:
        """Whether its maker said nothing of `frozen`. This is neither signed nor saved."""
        return bool(vars(self).get("keeps_freeze"))

    def _meaning(self, excused: frozenset[str], keeps_freeze: bool) -> Config:
        vars(self).update(excused=excused - self.keys, keeps_freeze=keeps_freeze)
        return self

    @property
    def recovery(self) -> RecoveryQuorum | None:
        return self.safeguards.recovery if self.safeguards else None

    @property
    def guardians(self) -> tuple[Guardian, ...]:
        return self.recovery.guardians if self.recovery else ()

    @cached_property
    def keys(self) -> frozenset[str]:
        """Those of the members and of the guardians."""
        return frozenset(self.by_key) | {guardian.key for guardian in self.guardians}

    @cached_property
    def by_key(self) -> dict[str, Member]:
        return {member.key: member for member in self.members}

    @property
    def total_weight(self) -> int:
        return sum(member.weight for member in self.members)

    def has_revoked(self, key: str) -> bool:
        """A full list stands for every key that has no seat."""
        return key in self.revoked or (len(self.revoked) == MAX_REVOKED and key not in self.keys)

    def weight_of(self, keys: Iterable[str]) -> int:
        """A repeated key counts once, and a stranger's counts nothing."""
        return sum(self.by_key[key].weight for key in self.by_key.keys() & keys)

    @property
    def default_stop_threshold(self) -> int:
        """The weight that could block every decision anyway, and at most the rotation threshold."""
        return min(self.total_weight - self.threshold + 1, self.rotation_threshold)

    def encode(self) -> bytes:
        optional = (
            self.safeguards.encode() if self.safeguards else b"",
            listed([key_bytes(key) for key in self.revoked]) if self.revoked else b"",
            u64(self.stop_threshold) if self.stop_threshold else b"",
            self.reported.encode() if self.reported else b"",
            self.pardon.encode() if self.pardon else b"",
        )
        flags = self.frozen + sum(2 << bit for bit, part in enumerate(optional) if part)
        numbers = (self.threshold, self.rotation_threshold, self.max_life_ms, flags)
        plain = listed([member.encode() for member in self.members]) + b"".join(map(u64, numbers))
        return plain + b"".join(optional)

    def check_new(self) -> None:
        """Raises `Invalid` unless a new epoch may hold this. An old one that does stays valid."""
        if self.max_life_ms > MAX_EXACT_NUMBER:
            raise Invalid(
                f"the longest life is above {MAX_EXACT_NUMBER} ms, which JSON readers round; "
                "choose a shorter `max_life`"
            )


class Epoch(Signable, frozen=True, dict=True):
    """A configuration at one place in one committee's chain."""

    network: Hash
    committee: str
    genesis: Hash
    """All zeroes in epoch 1; `genesis_hash` is right in every epoch."""
    number: int
    parent: Hash
    config: Config

    def __post_init__(self) -> None:
        check_name(self.committee)
        if self.number < 1:
            raise Invalid("epochs are numbered from 1")
        if not (self.number == 1) == (self.genesis == ZERO_HASH) == (self.parent == ZERO_HASH):
            raise Invalid("genesis and parent are zeroes in epoch 1, and only there")
        pardon = self.config.pardon
        if pardon and not 2 <= pardon.epoch <= self.number:
            raise Invalid("a pardon names an epoch from 2 to its own")
        if self.config.reported and self.number == 1:
            raise Invalid("epoch 1 has no reported key")

    @classmethod
    def first(cls, network: str, committee: str, config: Config) -> Epoch:
        return cls(network, committee, ZERO_HASH, 1, ZERO_HASH, config)

    def successor(
        self, config: Config, *, pardon: Iterable[str] = (), routine: bool = False
    ) -> Epoch:
        """What is revoked, reported or pardoned is carried on, whether or not `config` lists it.

        `pardon` names reported keys that were not stolen. A key that leaves with or during a freeze
        must be revoked, unless that is `routine`: only people know whether it was stolen.
        """
        old, pardoned = self.config, tuple(pardon)
        frozen = config.frozen or (old.frozen and config._keeps_freeze)
        given = Pardon(self.number + 1, pardoned) if pardoned else old.pardon
        revoked = (*config.revoked, *old.revoked)
        new = config._with(revoked=revoked, frozen=frozen, pardon=given, reported=None)
        if (old.frozen or frozen) and not routine:
            for key in sorted(old.keys - new.keys - config._excused):
                if not new.has_revoked(key):
                    raise Invalid(f"{key} leaves in a freeze: revoke it, or pass `routine=True`")
        if (it := old.reported) and not (
            it.key in pardoned or new.has_revoked(it.key) or all(map(new.has_revoked, it.by))
        ):
            if pardoned:
                raise Invalid(f"{it.key} is reported, so a pardon must name it or revoke it")
            new = new._with(reported=it)
        return self._child(new)

    def stopped(self, reported: Reported) -> Epoch:
        """The epoch that these reports would make of this one."""
        return self._child(self.config._with(frozen=True, reported=reported))

    def _child(self, config: Config) -> Epoch:
        place = (self.network, self.committee, self.genesis_hash, self.number + 1, self.hash)
        return Epoch(*place, config)

    @property
    def pardoned(self) -> tuple[str, ...]:
        """The keys that this very epoch pardons."""
        pardon = self.config.pardon
        return pardon.keys if pardon and pardon.epoch == self.number else ()

    @property
    def reports_since(self) -> int:
        """What a report must name: the epoch of the last pardon, or else the first."""
        return self.config.pardon.epoch if self.config.pardon else 1

    @cached_property
    def hash(self) -> str:
        return digest(
            tag("epoch"),
            fixed(self.network),
            sized(self.committee.encode()),
            fixed(self.genesis),
            u64(self.number),
            fixed(self.parent),
            self.config.encode(),
        ).hex()

    @property
    def genesis_hash(self) -> str:
        """The committee's identity."""
        return self.hash if self.number == 1 else self.genesis

    @property
    def founding_message(self) -> bytes:
        return tag("found") + fixed(self.hash)


def _default_veto_threshold(members: Iterable[Member]) -> int:
    weights = [member.weight for member in members]
    return min(max(weights, default=0) + 1, sum(weights))


def _least_rotation_threshold(members: Iterable[Member], threshold: int) -> int:
    return max(threshold, sum(member.weight for member in members) // 2 + 1)
