"""Requests of a committee of five, written from docs/signed-bytes.md.

The Python client picks its own nodes and sockets, so a rig that places each request uses these.
"""

import hashlib
import os
import time
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

Json = dict[str, Any]

SECRETS = [Ed25519PrivateKey.generate() for _ in range(5)]
KEYS = ["ed25519:" + secret.public_key().public_bytes_raw().hex() for secret in SECRETS]
NO_HASH = "00" * 32


def _sha(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def _u64(*numbers: int) -> bytes:
    return b"".join(number.to_bytes(8, "big") for number in numbers)


def _tag(name: str) -> bytes:
    return f"quorate/1/{name}\0".encode()


def _blob(data: bytes) -> bytes:
    return _u64(len(data)) + data


def _raw(*hexes: str) -> bytes:
    return bytes.fromhex("".join(hexes))


def _key(key: str) -> bytes:
    return b"\1" + _raw(key.removeprefix("ed25519:"))


def _sign(seat: int, message: bytes) -> str:
    return SECRETS[seat].sign(message).hex()


def _hash(epoch: Json) -> str:
    config = epoch["config"]
    seats = (_blob(it["name"].encode()) + _key(it["key"]) + _u64(1, 1) for it in config["members"])
    parts = [
        _tag("epoch") + _raw(epoch["network"]) + _blob(epoch["committee"].encode()),
        _raw(epoch["genesis"]) + _u64(epoch["number"]) + _raw(epoch["parent"]),
        _u64(len(KEYS)) + b"".join(seats),
        _u64(config["threshold"], config["rotation_threshold"], config["max_life_ms"]),
        _u64(4, 1) + _key(config["revoked"][0]) if "revoked" in config else _u64(0),
    ]
    return _sha(b"".join(parts)).hex()


def _genesis(epoch: Json) -> str:
    return _hash(epoch) if epoch["number"] == 1 else str(epoch["genesis"])


def _terms(view: Json) -> tuple[Json, bytes, bytes]:
    """Fresh terms, their signed bytes, and the end of the id that they give."""
    now, nonce = int(time.time() * 1000), os.urandom(16).hex()
    generation, submit_by, deadline = view["generation"], now + 60_000, now + 3_600_000
    terms = {"nonce": nonce, "submit_by_ms": submit_by, "deadline_ms": deadline}
    terms |= {"generation": generation, "generation_id": view["generation_id"]}
    signed = _u64(65536 + generation) + _raw(view["generation_id"], nonce)
    return terms, signed + _u64(submit_by, deadline), _u64(submit_by * 65536 + generation)


def shard_of(name: str, shards: int) -> int:
    return int.from_bytes(_sha(name.encode())[:4], "big") * shards >> 32


def founding(network: str, name: str, generation_id: str | None) -> tuple[Json, Json]:
    """The first epoch, and the request that founds it."""
    members = [
        {"name": f"m{seat}", "key": key, "weight": 1, "may_open": True}
        for seat, key in enumerate(KEYS)
    ]
    config: Json = {"members": members, "threshold": 3, "rotation_threshold": 3}
    config |= {"max_life_ms": 604_800_000, "frozen": False}
    if generation_id:
        config["revoked"] = ["ed25519:" + b"quorate/founded:".hex() + generation_id]
    epoch: Json = {"network": network, "committee": name, "config": config}
    epoch |= {"genesis": NO_HASH, "number": 1, "parent": NO_HASH}
    message = _tag("found") + _raw(_hash(epoch))
    founders = [{"key": key, "signature": _sign(seat, message)} for seat, key in enumerate(KEYS)]
    return epoch, {"genesis": {"epoch": epoch, "founders": founders}}


def opening(epoch: Json, view: Json) -> tuple[str, Json]:
    """The id of a new decision, and the request that opens it."""
    (terms, signed, end), payload = _terms(view), os.urandom(100)
    head = _tag("decision") + _blob(epoch["committee"].encode()) + _raw(_genesis(epoch))
    id = _sha(head + _key(KEYS[0]) + signed + _blob(payload)) + end
    body = {"committee": epoch["committee"], "genesis": _genesis(epoch), "opener": KEYS[0]}
    body |= {"terms": terms, "payload": payload.hex()}
    return id.hex(), {"body": body, "signature": _sign(0, _tag("open") + id)}


def proposing(epoch: Json, view: Json) -> tuple[str, Json]:
    """The same for a proposal that changes the threshold."""
    terms, signed, end = _terms(view)
    config = epoch["config"] | {"threshold": 5 - epoch["config"]["threshold"]}
    next = epoch | {"config": config, "number": epoch["number"] + 1}
    next |= {"genesis": _genesis(epoch), "parent": _hash(epoch)}
    id = _sha(_tag("proposal") + _raw(_hash(next)) + _key(KEYS[0]) + signed) + end
    body = {"next": next, "proposer": KEYS[0], "terms": terms}
    return id.hex(), {"body": body, "signature": _sign(0, _tag("propose") + id)}


def approval(epoch: Json, subject: str, id: str, seat: int) -> Json:
    message = _tag("vote") + bytes([1 + (subject == "proposal")]) + _raw(_hash(epoch), id) + b"\1"
    vote = {"committee": epoch["committee"], "epoch_hash": _hash(epoch), "subject": subject}
    vote |= {"id": id, "choice": "approve", "voter": KEYS[seat]}
    return vote | {"signature": _sign(seat, message)}
