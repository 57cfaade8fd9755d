"""The bytes that are hashed and signed, as docs/signed-bytes.md gives them."""

from collections.abc import Iterable
from hashlib import sha256
from typing import Any

Json = Any
"""A parsed JSON value. The record keeps requests and replies exactly as they travelled."""

ZERO_HASH = "00" * 32
_ALGORITHMS = {
    "fingerprint": b"\x00",
    "ed25519": b"\x01",
    "p256": b"\x02",
    "passkey": b"\x03",
    "ethereum": b"\x04",
}
_SUBJECTS = {"decision": 1, "proposal": 2}
_CHOICES = {"approve": 1, "reject": 2, "withdraw": 3, "veto": 4}
_OUTCOMES = {
    "open": 0,
    "approved": 1,
    "rejected": 2,
    "withdrawn": 3,
    "expired": 4,
    "interrupted": 7,
}
_CAUSES = (
    "origin",
    "founding",
    "restart",
    "time_set_back",
    "salvage",
    "rebuild",
    "wipe",
    "restore",
)
_CONFIG_NUMBERS = ("threshold", "rotation_threshold", "max_life_ms", "frozen")
_CONFIG_FLAGS = {
    "safeguards": 2,
    "revoked": 4,
    "stop_threshold": 8,
    "reported": 16,
    "pardon": 32,
    "rules": 64,
}
_CONFIG_FIELDS = ("members", *_CONFIG_NUMBERS, *_CONFIG_FLAGS)


def _tag(name: str) -> bytes:
    return f"quorate/1/{name}\0".encode()


def _u64(number: int) -> bytes:
    return number.to_bytes(8, "big")


def _sized(data: bytes) -> bytes:
    return _u64(len(data)) + data


def _key(key: str) -> bytes:
    algorithm, point = key.split(":")
    return _ALGORITHMS[algorithm] + bytes.fromhex(point)


def _member(member: Json) -> bytes:
    name = _sized(member["name"].encode())
    return name + _key(member["key"]) + _u64(member["weight"]) + _u64(member["may_open"])


def _list(items: list[bytes]) -> bytes:
    return _u64(len(items)) + b"".join(items)


def in_order(keys: Iterable[str]) -> list[str]:
    """As an epoch lists a set of keys."""
    return sorted(keys, key=_key)


def _key_set(keys: list[str]) -> bytes:
    return _list(sorted(set(map(_key, keys))))


def _safeguards(safeguards: Json) -> bytes:
    recoveries = []
    if recovery := safeguards.get("recovery"):
        named = [
            _sized(each["name"].encode()) + _key(each["key"]) for each in recovery["guardians"]
        ]
        recoveries = [_list(named) + _u64(recovery["threshold"]) + _u64(recovery["delay_ms"])]
    lock = _u64(safeguards["rotation_delay_ms"]) + _u64(safeguards["veto_threshold"])
    return lock + _list(recoveries)


def _clause(clause: Json) -> bytes:
    names = _list([_sized(name.encode()) for name in clause["members"]])
    return _u64(clause["need"]) + names + _u64(clause.get("except_opener", False))


def _rule(rule: Json) -> bytes:
    return _sized(rule["name"].encode()) + _list(list(map(_clause, rule["clauses"])))


def _terms(terms: Json) -> bytes:
    times = _u64(terms["submit_by_ms"]) + _u64(terms["deadline_ms"])
    named = bytes.fromhex(terms.get("generation_id") or "")
    generation = _u64(terms["generation"] + (65536 if named else 0)) + named
    return generation + bytes.fromhex(terms["nonce"]) + times


def _id(body: bytes, terms: Json) -> str:
    stamp = terms["submit_by_ms"] * 65536 + terms["generation"]
    return (sha256(body).digest() + _u64(stamp)).hex()


def generation_in(read: Json) -> Json:
    """What terms take from a read of the committee."""
    return {name: read[name] for name in ("generation", "generation_id") if name in read}


def generation_id(birth: Json) -> str:
    parent, salt = bytes.fromhex(birth["parent"]), bytes.fromhex(birth["salt"])
    cause = _u64(_CAUSES.index(birth["cause"]) + 1)
    return sha256(_tag("generation") + parent + cause + salt).hexdigest()[:32]


def generation_of(item_id: str) -> int:
    return int(item_id[-4:], 16)


def submit_by_ms_of(item_id: str) -> int:
    return int(item_id[-16:-4], 16)


def epoch_hash(epoch: Json) -> str:
    config, safeguards = epoch["config"], epoch["config"].get("safeguards")
    reported, pardon = config.get("reported"), config.get("pardon")
    flags = sum(flag for field, flag in _CONFIG_FLAGS.items() if config.get(field))
    fields = [
        _tag("epoch"),
        bytes.fromhex(epoch["network"]),
        _sized(epoch["committee"].encode()),
        bytes.fromhex(epoch["genesis"]),
        _u64(epoch["number"]),
        bytes.fromhex(epoch["parent"]),
        _list(list(map(_member, config["members"]))),
        *(_u64(config[field]) for field in _CONFIG_NUMBERS[:-1]),
        _u64(config["frozen"] + flags),
        _safeguards(safeguards) if safeguards else b"",
        _key_set(revoked(epoch)) if revoked(epoch) else b"",
        _u64(config["stop_threshold"]) if config.get("stop_threshold") else b"",
        _key(reported["key"]) + _key_set(reported["by"]) if reported else b"",
        _u64(pardon["epoch"]) + _key_set(pardon["keys"]) if pardon else b"",
        _list(list(map(_rule, config["rules"]))) if config.get("rules") else b"",
    ]
    return sha256(b"".join(fields)).hexdigest()


def revoked(epoch: Json) -> list[str]:
    return list(epoch["config"].get("revoked", []))


def genesis_hash(epoch: Json) -> str:
    return epoch_hash(epoch) if epoch["number"] == 1 else str(epoch["genesis"])


def without_nulls(value: Json) -> Json:
    """A missing field means null, so one epoch has several spellings."""
    if not isinstance(value, dict):
        return value
    return {name: without_nulls(each) for name, each in value.items() if each is not None}


def epoch_of_read(live: Json) -> Json:
    """Rebuilds the signed form of an epoch from the flat form that a read returns."""
    return {
        "network": live["network"],
        "committee": live["committee"],
        "genesis": ZERO_HASH if live["epoch"] == 1 else live["genesis"],
        "number": live["epoch"],
        "parent": live["parent"],
        "config": {field: live[field] for field in _CONFIG_FIELDS if field in live},
    }


def read_of_epoch(epoch: Json) -> Json:
    named = {field: epoch[field] for field in ("network", "committee", "parent")}
    hashes = {"hash": epoch_hash(epoch), "genesis": genesis_hash(epoch)}
    return named | hashes | epoch["config"] | {"epoch": epoch["number"]}


def epoch_of_link(link: Json) -> Json:
    [fields] = link.values()
    return fields["proposal"]["body"]["next"] if "rotation" in link else fields["epoch"]


def weights(epoch: Json) -> dict[str, int]:
    return {member["key"]: member["weight"] for member in epoch["config"]["members"]}


def voters(epoch: Json) -> list[str]:
    return [key for key, each in weights(epoch).items() if each > 0]


def weight(epoch: Json, keys: set[str]) -> int:
    return sum(each for key, each in weights(epoch).items() if key in keys)


def added(parent: Json, proposed: Json) -> set[str]:
    return set(holders(proposed)) - set(holders(parent))


def named_guardians(epoch: Json) -> list[Json]:
    recovery = (epoch["config"].get("safeguards") or {}).get("recovery")
    return list(recovery["guardians"]) if recovery else []


def guardians(epoch: Json) -> list[str]:
    return [each["key"] for each in named_guardians(epoch)]


def holders(epoch: Json) -> list[str]:
    return [*weights(epoch), *guardians(epoch)]


def author(body: Json) -> str:
    return str(body.get("opener") or body["proposer"])


def decision_id(body: Json) -> str:
    return _id(open_bytes(body), body["terms"])


def open_bytes(body: Json) -> bytes:
    rule = body.get("rule")
    fields = [
        _tag("ruled-decision") + _sized(rule.encode()) if rule else _tag("decision"),
        _sized(body["committee"].encode()),
        bytes.fromhex(body["genesis"]),
        _key(body["opener"]),
        _terms(body["terms"]),
        _sized(bytes.fromhex(body["payload"])),
        _sized(body["reference"].encode()) if body.get("reference") else b"",
    ]
    return b"".join(fields)


def proposal_id(body: Json) -> str:
    proposed = bytes.fromhex(epoch_hash(body["next"]))
    fields = _tag("proposal") + proposed + _key(body["proposer"]) + _terms(body["terms"])
    return _id(fields, body["terms"])


def message(tag: str, subject_hex: str) -> bytes:
    """The message for `found`, `open`, `propose` and `epoch-receipt`: a tag, then a hash or id."""
    return _tag(tag) + bytes.fromhex(subject_hex)


def vote_message(subject: str, judge_hash: str, item_id: str, choice: str) -> bytes:
    named = bytes.fromhex(judge_hash + item_id)
    return _tag("vote") + bytes([_SUBJECTS[subject]]) + named + bytes([_CHOICES[choice]])


def reports_since(live: Json) -> int:
    return int((live["config"].get("pardon") or {"epoch": 1})["epoch"])


def report_message(live: Json, stolen: str) -> bytes:
    return message("report", genesis_hash(live)) + _u64(reports_since(live)) + _key(stolen)


def decision_receipt_message(judge_hash: str, item_id: str, opened_ms: int, outcome: str) -> bytes:
    named = message("decision-receipt", judge_hash + item_id)
    return named + _u64(opened_ms) + _u64(_OUTCOMES[outcome])


def vote_times(keys: list[str], times: list[int]) -> bytes:
    voters = _list(list(map(_key, keys)))
    return sha256(_tag("vote-times") + voters + _list(list(map(_u64, times)))).digest()


def time_receipt_message(links: list[Json]) -> bytes:
    times = []
    for link in links:
        [fields] = link.values()
        activated = [_u64(fields["activated_ms"])] if fields.get("activated_ms") else []
        waits = [
            _u64(wait["approved_ms"]) + _list([_key(veto["key"]) for veto in wait["vetoes"]])
            for wait in filter(None, [fields.get("wait")])
        ]
        times.append(
            bytes.fromhex(epoch_hash(epoch_of_link(link))) + _list(activated) + _list(waits)
        )
    return _tag("time-receipt") + sha256(_tag("times") + _list(times)).digest()


def shard_of(committee: str, shards: int) -> int:
    return int.from_bytes(sha256(committee.encode()).digest()[:4], "big") * shards >> 32
