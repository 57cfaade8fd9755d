"""What a passkey, a wallet or a batch signs in place of a message, by docs/signed-bytes.md.

Each function that reads raises `ValueError` if the envelope does not fit.
"""

import base64
import json
import re
from dataclasses import dataclass
from hashlib import sha256
from urllib.parse import urlsplit

from .wire import Json

ORIGIN = "https://approve.example.com"
_KEYS = {1: ("ed25519", 32), 2: ("p256", 33), 3: ("passkey", 41), 4: ("ethereum", 20)}
_CHOICES = {1: "approve", 2: "reject", 3: "withdraw", 4: "veto"}
_ACTIONS = {b"found": "found committee", b"propose": "propose", b"order": "order fleet"}
_GOVERNANCE = re.compile(rb"quorate/1/(found\0|propose\0|report\0|vote\0\x02)")
_ILLEGIBLE = re.compile(
    r"\A0x|[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\xad\u061c\u200b\u200e\u200f"
    r"\u2028-\u202e\u2060-\u206f\ufeff\udc80-\udcff]"
)


@dataclass
class Reader:
    rest: bytes

    def skip(self, prefix: bytes) -> bool:
        return self.rest.startswith(prefix) and bool(self.raw(len(prefix)))

    def raw(self, length: int) -> bytes:
        require(length <= len(self.rest))
        taken, self.rest = self.rest[:length], self.rest[length:]
        return taken

    def number(self) -> int:
        return int.from_bytes(self.raw(8), "big")

    def sized(self) -> bytes:
        return self.raw(self.number())

    def key(self) -> str:
        name, length = _KEYS[self.raw(1)[0]]
        return f"{name}:{self.raw(length).hex()}"


def require(holds: object) -> None:
    if not holds:
        raise ValueError("the envelope does not fit")


def _u64(number: int) -> bytes:
    return number.to_bytes(8, "big")


def part(kind: int, *fields: bytes) -> bytes:
    return bytes([kind]) + b"".join(_u64(len(field)) + field for field in fields)


def _hash(data: bytes) -> bytes:
    return sha256(data).digest()


def is_governance(message: bytes) -> bool:
    return bool(_GOVERNANCE.match(message))


def _turns(count: int, index: int) -> list[bool]:
    """Whether each node from the leaf upwards is a right child, as RFC 6962 splits a tree."""
    if count == 1:
        return []
    left = 1 << (count - 1).bit_length() - 1
    below = _turns(left, index) if index < left else _turns(count - left, index - left)
    return [*below, index >= left]


def path(count: int, index: int, sibling: bytes) -> bytes:
    """A path with `sibling` at every step, without its first byte."""
    steps = len(_turns(count, index))
    return _u64(count) + _u64(index) + _u64(steps) + sibling * steps


def batch_message(path: Reader, message: bytes) -> bytes:
    count, index, steps = path.number(), path.number(), path.number()
    require(is_governance(message) and index < count <= 65536)
    turns, node = _turns(count, index), _hash(b"\0" + message)
    require(steps == len(turns))
    for is_right in turns:
        node = _hash(b"\1" + (path.raw(32) + node if is_right else node + path.raw(32)))
    return b"quorate/1/batch\0" + _u64(count) + node


def reasoned(rejection: bytes, reason: bytes) -> bytes:
    require(re.fullmatch(rb"quorate/1/vote\0\x01.{72}\x02", rejection, re.DOTALL))
    require(len(reason) <= 280 and re.fullmatch(r"[^\x00-\x1f\x7f-\x9f]+", reason.decode()))
    return b"quorate/1/reasoned-vote\0" + rejection[16:-1] + _u64(len(reason)) + reason


def origin_tag(origin: str) -> str:
    return _hash(origin.encode())[:8].hex()


def _challenge(message: bytes) -> str:
    return base64.urlsafe_b64encode(_hash(message)).decode().rstrip("=")


def assertion(message: bytes) -> tuple[bytes, bytes]:
    """The authenticator data and the client data of a browser at `ORIGIN`."""
    client = {"type": "webauthn.get", "challenge": _challenge(message), "origin": ORIGIN}
    party = _hash(urlsplit(ORIGIN).netloc.encode())
    return party + bytes([5, 0, 0, 0, 0]), json.dumps(client).encode()


def passkey_message(key: str, authenticator: bytes, client: bytes, message: bytes) -> bytes:
    require(client.startswith(b"{") and 37 <= len(authenticator) <= 1024 - len(client))
    known = ("type", "challenge", "origin", "crossOrigin", "topOrigin")
    pairs = [it for it in json.loads(client.decode(), object_pairs_hook=list) if it[0] in known]
    fields, flags = dict(pairs), authenticator[32]
    origin = str(fields.get("origin"))
    require(
        len(fields) == len(pairs)
        and (fields.get("type"), fields.get("challenge")) == ("webauthn.get", _challenge(message))
        and key.endswith(origin_tag(origin))
        and fields.get("crossOrigin", False) is False
        and fields.get("topOrigin") is None
        and authenticator[:32] == _hash(str(urlsplit(origin).hostname).encode())
        and flags & 0x45 == 0x05
        and flags & 0x18 != 0x10
        and bool(flags & 0x80) == (len(authenticator) > 37)
    )
    return authenticator + _hash(client)


def _legible(value: bytes) -> str:
    text = value.decode(errors="surrogateescape")
    return f"0x{value.hex()}" if _ILLEGIBLE.search(text) else text


def _decision(action: str, item_id: bytes, opened: bytes) -> dict[str, str]:
    require(_hash(opened) == item_id[:32])
    tag, fields = opened.split(b"\0", 1)
    body = Reader(fields)
    rule = body.sized() if tag == b"quorate/1/ruled-decision" else b""
    committee, _genesis, _opener = body.sized(), body.raw(32), body.key()
    body.raw(48 if body.number() >= 65536 else 32)
    payload, reference = body.sized(), body.sized() if body.rest else b""
    shown = {"committee": committee, "reference": reference, "rule": rule, "payload": payload}
    return {"action": action} | {name: _legible(value) for name, value in shown.items()}


def _shown(message: bytes, opened: bytes | None) -> dict[str, str]:
    tag, rest = message.removeprefix(b"quorate/1/").split(b"\0", 1)
    if tag == b"open":
        return _decision("open", rest, opened or b"")
    if tag == b"vote" and rest[0] == 1:
        return _decision(_CHOICES[rest[-1]], rest[33:-1], opened or b"")
    if tag == b"reasoned-vote":
        return _decision(f"reject: {_legible(rest[80:])}", rest[32:72], opened or b"")
    require(opened is None)
    if tag == b"vote":
        return {"action": f"{_CHOICES[rest[-1]]} proposal", "subject": rest[33:-1].hex()}
    if tag == b"report":
        return {"action": "report stolen key", "subject": Reader(rest[40:]).key()}
    if tag == b"batch":
        return {"action": "sign batch", "subject": f"{Reader(rest).number()} {rest[8:].hex()}"}
    return {"action": _ACTIONS[tag], "subject": rest.hex()}


def typed_data(message: bytes, opened: bytes | None) -> Json:
    shown, name = _shown(message, opened), "Governance" if opened is None else "Decision"
    strings = [{"name": field, "type": "string"} for field in shown]
    return {
        "domain": {"name": "Quorate", "version": "1"},
        "types": {name: [*strings, {"name": "message", "type": "bytes"}]},
        "primaryType": name,
        "message": shown | {"message": f"0x{message.hex()}"},
    }
