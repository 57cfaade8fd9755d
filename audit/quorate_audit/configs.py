"""Random configurations. Each differs from its parent, so a mix of two epochs would show."""

import secrets
from collections.abc import Collection
from random import Random

from . import wire
from .signing import Keyring
from .wire import Json

WEEK_MS = 604_800_000
DELAYS_MS = (100, 600)
RULE_NAMES = ("small", "large", "urgent")
LOST = "fingerprint:" + "0" * 16


def genesis(network: str, committee: str, keys: Keyring, rng: Random) -> Json:
    members = [_newcomer(keys, rng) for _ in range(4)]
    return {
        "network": network,
        "committee": committee,
        "genesis": wire.ZERO_HASH,
        "number": 1,
        "parent": wire.ZERO_HASH,
        "config": _config(members, rng, frozen=False),
    }


def of_equals(network: str, committee: str, keys: Keyring) -> Json:
    """A genesis of four members, of whom two decide and three rotate."""
    epoch = genesis(network, committee, keys, Random(committee))
    members = [member | {"weight": 1} for member in epoch["config"]["members"]]
    epoch["config"] |= {"members": members, "threshold": 2, "rotation_threshold": 3}
    return epoch


def locked(network: str, committee: str, keys: Keyring, delay_ms: int) -> Json:
    """A genesis of four equal members, with a time lock and two guardians."""
    epoch = of_equals(network, committee, keys)
    guardians = [{"name": f"guardian{number}", "key": keys.new_key()} for number in range(2)]
    recovery = {"guardians": guardians, "threshold": 2, "delay_ms": delay_ms + 1000}
    safeguards = {"rotation_delay_ms": delay_ms, "veto_threshold": 2, "recovery": recovery}
    epoch["config"]["safeguards"] = safeguards
    return epoch


def leavers(parent: Json, rng: Random) -> set[str]:
    return set(rng.sample(list(wire.weights(parent)), rng.randint(1, 2)))


def successor(
    parent: Json,
    keys: Keyring,
    rng: Random,
    frozen: bool,
    gone: Collection[str] = (),
    are_stolen: bool = False,
) -> Json:
    """Replaces the members who are `gone`, or one or two, and redraws the weights and thresholds.

    Those keys are revoked if they `are_stolen`, and with or during a freeze.
    """
    gone = gone or leavers(parent, rng)
    has_a_freeze = frozen or parent["config"]["frozen"]
    staying = [member for member in parent["config"]["members"] if member["key"] not in gone]
    rng.shuffle(staying)
    members = [member | {"weight": rng.randint(1, 3), "may_open": True} for member in staying]
    members += [_newcomer(keys, rng) for _ in range(max(1, rng.randint(3, 5) - len(members)))]
    # In a freeze, only a key that is revoked may lose a power.
    if rng.random() < 0.3 and not has_a_freeze:
        members[0] |= rng.choice([{"weight": 0}, {"may_open": False}])
    is_incident = has_a_freeze or are_stolen
    revoked = wire.in_order({*wire.revoked(parent), *(gone if is_incident else ())})
    return _child(parent, _config(members, rng, frozen) | ({"revoked": revoked} if revoked else {}))


def guarded(epoch: Json, keys: Keyring, rng: Random, guardians: list[Json]) -> Json:
    """Mostly adds a brief time lock, or a recovery quorum with some of `guardians`, or both."""
    if rng.random() < 0.1:
        return epoch
    delay_ms = rng.randint(*DELAYS_MS)
    total = sum(wire.weights(epoch).values())
    safeguards: Json = {"rotation_delay_ms": delay_ms, "veto_threshold": rng.randint(1, total)}
    if rng.random() < 0.8:
        key = keys.new_key()
        guardians = [*guardians[-2:], {"name": "g" + key[-30:-20], "key": key}]
        safeguards["rotation_delay_ms"] = rng.choice([0, delay_ms, delay_ms // 2, delay_ms // 2])
        threshold = rng.randint(1, len(guardians))
        recovery = {"guardians": guardians, "threshold": threshold, "delay_ms": delay_ms}
        safeguards |= {"recovery": recovery}
    return epoch | {"config": epoch["config"] | {"safeguards": safeguards}}


def ruled(epoch: Json, rng: Random) -> Json:
    """Mostly puts one or two rules in place of its threshold."""

    def clause(names: list[str]) -> Json:
        need = rng.randint(1, len(names))
        except_opener = need < len(names) and rng.random() < 0.5
        return {"need": need, "members": names, "except_opener": except_opener}

    def rule(name: str) -> Json:
        names = [member["name"] for member in epoch["config"]["members"]]
        names = rng.sample(names, len(names) - rng.randint(0, 1))
        cut = rng.randint(1, len(names))
        return {"name": name, "clauses": [clause(it) for it in (names[:cut], names[cut:]) if it]}

    rules = list(map(rule, rng.sample(RULE_NAMES, rng.choice([0, 1, 2, 2]))))
    return epoch | {"config": epoch["config"] | ({"threshold": 0, "rules": rules} if rules else {})}


def with_stoppers(epoch: Json, rng: Random, policy: str | None = None) -> Json:
    """Mostly names stoppers, and keeps this `policy` or draws another."""
    names = [member["name"] for member in epoch["config"]["members"]]
    fields = {
        "stoppers": rng.sample(names, rng.choice([0, 1, 2, 2])),
        "policy": rng.choice([policy, policy, rng.randbytes(32).hex()]),
    }
    return epoch | {"config": epoch["config"] | {name: it for name, it in fields.items() if it}}


def frozen(parent: Json) -> Json:
    """The one change that never waits."""
    return _child(parent, parent["config"] | {"frozen": True})


def thawed(parent: Json) -> Json:
    return _child(parent, parent["config"] | {"frozen": False})


def _pardon(parent: Json, keys: list[str]) -> Json:
    return {"epoch": parent["number"] + 1, "keys": keys, "nonce": secrets.token_hex(16)}


def after_restore(parent: Json, epoch: Json) -> Json:
    """The first rotation and each thaw pardon the loss, and any other epoch carries that on."""
    pardon = parent["config"].get("pardon")
    if not pardon or (parent["config"]["frozen"] and not epoch["config"]["frozen"]):
        pardon = _pardon(parent, [LOST])
    return epoch | {"config": epoch["config"] | ({"pardon": pardon} if pardon else {})}


def settled(parent: Json, revoked: list[str], pardoned: list[str]) -> Json:
    """The thaw of a freeze by reports, in a committee of `of_equals`."""
    config = {field: value for field, value in parent["config"].items() if field != "reported"}
    config["members"] = [each for each in config["members"] if each["key"] not in revoked]
    if revoked:
        config["revoked"] = wire.in_order(revoked)
    if pardoned:
        config["pardon"] = _pardon(parent, wire.in_order(pardoned))
    return _child(parent, config | {"frozen": False})


def without(parent: Json, key: str) -> Json:
    members = [member for member in parent["config"]["members"] if member["key"] != key]
    return _child(parent, parent["config"] | {"members": members})


def revoking(parent: Json, key: str) -> Json:
    config = without(parent, key)["config"]
    return _child(parent, config | {"revoked": [key]})


def _child(parent: Json, config: Json) -> Json:
    child = parent | {
        "genesis": wire.genesis_hash(parent),
        "number": parent["number"] + 1,
        "parent": wire.epoch_hash(parent),
        "config": config,
    }
    return wire.with_stamps(child, set(wire.listed(parent)) - set(wire.revoked(parent)))


def _newcomer(keys: Keyring, rng: Random) -> Json:
    key = keys.new_key()
    return {"name": "m" + key[-30:-20], "key": key, "weight": rng.randint(1, 3), "may_open": True}


def _config(members: list[Json], rng: Random, frozen: bool) -> Json:
    total = sum(member["weight"] for member in members)
    threshold = rng.randint(1, total)
    return {
        "members": members,
        "threshold": threshold,
        "rotation_threshold": max(threshold, total // 2 + 1),
        "max_life_ms": WEEK_MS + rng.randrange(1000),
        "frozen": frozen,
    }
