"""Members, configurations and epochs. The core checks each `Config` and `Epoch` as it is built."""

from __future__ import annotations

import secrets
from collections.abc import Iterable
from datetime import timedelta
from functools import cached_property
from typing import Any, Literal

from msgspec import Raw, Struct
from msgspec.structs import asdict, force_setattr

from .core import call, message
from .encoding import ZERO_HASH, Hash, Nonce, PublicKey, Suspect, check_key, check_name

MAX_REVOKED = 1_000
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

    @classmethod
    def voter(cls, name: str, key: str, weight: int = 1, may_open: bool = True) -> Member:
        return cls(name, key, weight, may_open)

    @classmethod
    def opener(cls, name: str, key: str) -> Member:
        """A member who opens decisions and has no vote."""
        return cls(name, key, 0, True)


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

    @classmethod
    def of(
        cls, guardians: Iterable[Guardian], *, threshold: int, delay: timedelta = timedelta(days=30)
    ) -> RecoveryQuorum:
        return cls(tuple(guardians), threshold, delay // MILLISECOND)


class Safeguards(Signable, frozen=True):
    """They govern the proposals that would replace their epoch."""

    rotation_delay_ms: int
    veto_threshold: int
    recovery: RecoveryQuorum | None = None


class Reported(Signable, frozen=True):
    """The reports that froze a committee. Each later epoch keeps this, until one settles them."""

    key: PublicKey
    by: tuple[PublicKey, ...]


class Pardon(Signable, frozen=True, omit_defaults=True):
    """The word of `epoch` that some reported keys are not stolen."""

    epoch: int
    keys: tuple[Suspect, ...]
    nonce: Nonce | None = None


class Clause(Signable, frozen=True):
    """So many of the members of these names. Each counts once, whatever its weight."""

    need: int
    members: tuple[str, ...]
    except_opener: bool = False
    """Whether a member has no vote on a decision that it has opened."""


class Rule(Signable, frozen=True):
    """One way to approve a decision. Every clause must hold."""

    name: str
    clauses: tuple[Clause, ...]

    @classmethod
    def parse(cls, text: str) -> Rule:
        """Reads `large=2 of a,b; 1 of c,d except opener`."""
        return call("parse_rule", Rule, text=text)


class Config(Signable, frozen=True, dict=True, omit_defaults=True):
    """Who signs, and how many must."""

    members: tuple[Member, ...]
    threshold: int
    rotation_threshold: int
    max_life_ms: int
    frozen: bool
    safeguards: Safeguards | None = None
    revoked: tuple[str, ...] = ()
    """Every key that the committee has ever revoked, in order, and the stamp of its founding."""
    stop_threshold: int | None = None
    """The weight of one key's reports that freezes it, if it has chosen one."""
    reported: Reported | None = None
    pardon: Pardon | None = None
    """The last that it gave. `Epoch.successor` sets this and `reported`."""
    rules: tuple[Rule, ...] = ()
    """If there are any, `threshold` is 0 and each decision names one."""
    policy: Hash | None = None
    """The hash of the document that says what a gate may pay. `Client.add_policy` gives it."""
    stoppers: tuple[str, ...] = ()
    """The members who may stop any open decision."""

    def __post_init__(self) -> None:
        force_setattr(self, "revoked", tuple(sorted(set(map(check_key, self.revoked)))))
        call("check_config", bool, config=self)

    @classmethod
    def of(
        cls,
        members: Iterable[Member],
        *,
        threshold: int = 0,
        rules: Iterable[Rule | str] = (),
        rotation_threshold: int | None = None,
        stop_threshold: int | None = None,
        max_life: timedelta = timedelta(days=7),
        frozen: bool | None = None,
        policy: str | None = None,
        stoppers: Iterable[str] = (),
    ) -> Config:
        """Give `threshold` or `rules`. The rotation threshold defaults to the least that is safe.

        Unless `frozen` is given, `Epoch.successor` leaves a frozen committee frozen. Unless
        `policy` is given, it leaves the policy as it is.
        """
        config = _changed(
            call("new_config", Raw, members=tuple(members), threshold=threshold),
            threshold=threshold,
            rules=_rules(rules),
            rotation_threshold=rotation_threshold,
            stop_threshold=stop_threshold,
            max_life_ms=max_life // MILLISECOND,
            frozen=frozen,
            policy=policy,
            stoppers=tuple(stoppers),
        )
        return config._meaning(keeps_freeze=frozen is None)

    def changed(
        self,
        *,
        add: Iterable[Member] = (),
        remove: Iterable[str] = (),
        revoke: Iterable[str] = (),
        threshold: int | None = None,
        rules: Iterable[Rule | str] = (),
        remove_rules: Iterable[str] = (),
        rotation_threshold: int | None = None,
        stop_threshold: int | None = None,
        max_life: timedelta | None = None,
        frozen: bool | None = None,
        policy: str | None = None,
        stoppers: Iterable[str] = (),
        remove_stoppers: Iterable[str] = (),
    ) -> Config:
        """Removes by name, then adds. A threshold that was the default follows the default.

        `revoke` marks keys as stolen, for good, and takes their seats.
        Each of `rules` is added, or replaces the rule of its name.
        """
        config = _changed(
            self,
            add=tuple(add),
            remove=set(remove),
            revoke=sorted(map(check_key, revoke)),
            rules=_rules(rules),
            remove_rules=tuple(remove_rules),
            threshold=threshold,
            rotation_threshold=rotation_threshold,
            stop_threshold=stop_threshold,
            max_life_ms=None if max_life is None else max_life // MILLISECOND,
            frozen=frozen,
            policy=policy,
            stoppers=tuple(stoppers),
            remove_stoppers=tuple(remove_stoppers),
        )
        return config._meaning(self._keeps_freeze and frozen is None)

    def safeguarded(
        self,
        *,
        rotation_delay: timedelta = timedelta(0),
        recovery: RecoveryQuorum | None = None,
        veto_threshold: int | None = None,
    ) -> Config:
        """Replaces all safeguards. By default, a veto takes more weight than any one member has."""
        if not (rotation_delay or recovery) and veto_threshold is None:
            return self._with(safeguards=None)._meaning(self._keeps_freeze)
        if veto_threshold is None:
            veto_threshold = call("defaults", dict, config=self)["veto_threshold"]
        safeguards = Safeguards(rotation_delay // MILLISECOND, veto_threshold, recovery)
        return self._with(safeguards=safeguards)._meaning(self._keeps_freeze)

    def _with(self, **fields: Any) -> Config:
        """Unlike `replace`, it checks the result."""
        return Config(**{**asdict(self), **fields})

    @property
    def _keeps_freeze(self) -> bool:
        """Whether its maker said nothing of `frozen`. This is neither signed nor saved."""
        return bool(vars(self).get("keeps_freeze"))

    def _meaning(self, keeps_freeze: bool) -> Config:
        vars(self).update(keeps_freeze=keeps_freeze)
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
        return call("has_revoked", bool, config=self, key=key)

    def weight_of(self, keys: Iterable[str]) -> int:
        """A repeated key counts once, and a stranger's counts nothing."""
        return sum(self.by_key[key].weight for key in self.by_key.keys() & keys)

    @property
    def default_stop_threshold(self) -> int:
        """The weight that could block every decision anyway, and at most the rotation threshold."""
        return int(call("defaults", dict, config=self)["stop_threshold"])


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
        _ = self.hash

    @classmethod
    def first(cls, network: str, committee: str, config: Config) -> Epoch:
        """One that names no generation. To found a committee, use `Client.first_epoch`."""
        return cls(network, committee, ZERO_HASH, 1, ZERO_HASH, config)

    def successor(
        self, config: Config, *, pardon: Iterable[str] = (), end_policy: bool = False
    ) -> Epoch:
        """What is revoked, reported or pardoned is carried on, whether or not `config` lists it.

        `pardon` names reported keys that were not stolen. A key that leaves with or during a freeze
        must be revoked. If it was not stolen, replace it after the thaw.

        The policy is carried on too, unless `config` has another or `end_policy` is set.
        """
        if self.config.frozen and config._keeps_freeze and not config.frozen:
            config = config.changed(frozen=True)
        policy = None if end_policy else config.policy or self.config.policy
        if policy != config.policy:
            config = config._with(policy=policy)
        arguments = {"config": config, "pardon": tuple(pardon)}
        return call("successor", Epoch, epoch=self, nonce=secrets.token_hex(16), **arguments)

    @property
    def pardoned(self) -> tuple[str, ...]:
        """The keys that this very epoch pardons."""
        pardon = self.config.pardon
        return pardon.keys if pardon and pardon.epoch == self.number else ()

    @cached_property
    def hash(self) -> str:
        return call("epoch_hash", str, epoch=self)

    @property
    def genesis_hash(self) -> str:
        """The committee's identity."""
        return self.hash if self.number == 1 else self.genesis

    @property
    def founding_message(self) -> bytes:
        return message("founding_message", epoch=self)


def _rules(rules: Iterable[Rule | str]) -> list[Rule]:
    return [Rule.parse(rule) if isinstance(rule, str) else rule for rule in rules]


def _changed(config: Config | Raw, **changes: object) -> Config:
    return call("change", Config, config=config, changes=changes)
