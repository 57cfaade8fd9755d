"""JSON, and the text forms of names, keys and ids.

Hashes, ids, keys and signatures stay in their text form, lower-case, so that they compare with
`==` and print as the command line prints them.
"""

import re
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

from .core import call
from .errors import Invalid

T = TypeVar("T")

_NAME = re.compile(r"[a-z0-9][a-z0-9._@-]{0,62}")
_KEY = re.compile(
    r"ed25519:[0-9a-f]{64}|p256:0[23][0-9a-f]{64}|passkey:0[23][0-9a-f]{80}|ethereum:[0-9a-f]{40}"
)
_SUSPECT = re.compile(_KEY.pattern + "|fingerprint:[0-9a-f]{16}")
_ID = re.compile(r"[0-9a-f]{80}")

Name = Annotated[str, Meta(pattern=rf"\A{_NAME.pattern}\Z")]
PublicKey = Annotated[str, Meta(pattern=rf"\A(?:{_KEY.pattern})\Z")]
Suspect = Annotated[str, Meta(pattern=rf"\A(?:{_SUSPECT.pattern})\Z")]
"""A public key, or the fingerprint by which the nonce of a proposal accused one."""
Id = Annotated[str, Meta(pattern=rf"\A{_ID.pattern}\Z")]
Address = Annotated[str, Meta(pattern=r"\A(\[[0-9a-fA-F:.]+\]|[\w.-]+):[0-9]{1,5}\Z")]
Hash = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Nonce = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
GenerationId = Annotated[str, Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Signature = Annotated[str, Meta(pattern=r"\A[0-9a-f]{128,}\Z")]
Hex = Annotated[str, Meta(pattern=r"\A[0-9a-f]*\Z")]

ZERO_HASH = "00" * 32
BOM = b"\xef\xbb\xbf"


def to_json(value: object) -> bytes:
    """Encodes any value of this package in the form that the service and `quorate verify` read."""
    return msgspec.json.encode(value)


def from_json(data: bytes | str, kind: type[T]) -> T:
    """Decodes a `kind`, checking its form but no signature."""
    try:
        raw = data.encode() if isinstance(data, str) else data
        return msgspec.json.decode(raw.removeprefix(BOM), type=kind)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise Invalid(f"not a valid {kind.__name__}: {error}") from None


def check_name(name: str) -> str:
    return _check(_NAME, name, "a name (1 to 63 of a-z, 0-9 and ._@-, the first no symbol)")


def check_key(key: str) -> str:
    return _check(
        _KEY, key, "a public key (ed25519:, p256:, passkey: or ethereum:, and lower-case hex)"
    )


def check_id(id: str) -> str:
    return _check(_ID, id, "an id (80 lower-case hex digits)")


def _check(pattern: re.Pattern[str], value: str, what: str) -> str:
    if not pattern.fullmatch(value):
        # It may be a secret in the wrong place, and errors end up in logs.
        shown = repr(value) if len(value) < 32 else f"a text of {len(value)} characters"
        raise Invalid(f"{shown} is not {what}")
    return value


def shard_of(committee: str, shards: int) -> int:
    return call("shard_of", int, committee=committee, shards=shards)
