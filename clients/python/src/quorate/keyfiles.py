"""Key files, as other tools write them and as editors and mail leave them."""

from __future__ import annotations

import base64
import os
import re

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization

from .core import call
from .encoding import BOM
from .errors import Invalid
from .misplaced import secret_file

MAX_KEY_FILE_BYTES = 64 * 1024
UNREADABLE = (ValueError, TypeError, UnsupportedAlgorithm)

_PLAIN_PEM = re.compile(rb"-----BEGIN (?:EC )?PRIVATE KEY-----([^:-]*)-----END")
_PUBLIC_TEXT = re.compile(
    rb"-----BEGIN PUBLIC KEY|^(?:ssh-|ecdsa-|ed25519:|p256:|passkey:|ethereum:)"
)
_SEQUENCE, _INTEGER, _OCTETS = 0x30, 0x02, 0x04
_SCALAR_BYTES = 32

_Field = tuple[int, bytes]


def read(path: str | os.PathLike[str]) -> bytes:
    with open(secret_file(path), "rb") as file:
        data = file.read(MAX_KEY_FILE_BYTES + 1)
    if len(data) > MAX_KEY_FILE_BYTES:
        raise Invalid(f"{path} is too large to be a key")
    return data


def private_key(data: bytes, password: bytes | None) -> object:
    text = _tidy(data)
    if b"-----BEGIN OPENSSH" in text:
        try:
            return serialization.load_ssh_private_key(text, password)
        except UnsupportedAlgorithm as error:
            raise Invalid(f"{error}; `ssh-keygen -p -Z aes256-ctr` changes a cipher") from None
    if plain := _PLAIN_PEM.search(text):
        data = base64.b64decode(plain[1])
    elif _PUBLIC_TEXT.search(text):
        raise Invalid("this is a public key")
    elif b"-----BEGIN" in text:
        return serialization.load_pem_private_key(text, password)
    return serialization.load_der_private_key(_with_whole_scalar(data), password)


def public_key(data: bytes) -> object:
    """Gives Quorate's own form as its text."""
    text = _tidy(data)
    if b"PRIVATE KEY-----" in text:
        raise Invalid("this is a private key")
    if b"-----BEGIN" in text:
        return serialization.load_pem_public_key(text)
    if not data.startswith(bytes([_SEQUENCE])):
        lines = [line for line in text.splitlines() if line and not line.startswith(b"#")]
        if not any(_PUBLIC_TEXT.match(line.lower()) for line in lines):
            data = base64.b64decode(b"".join(lines), validate=True)
        elif len(lines) > 1:
            raise Invalid("the file holds more than one key")
        elif b":" in lines[0].split()[0]:
            return call("key_text", str, key=lines[0].decode())
        else:
            return serialization.load_ssh_public_key(lines[0])
    return serialization.load_der_public_key(data)


def _tidy(text: bytes) -> bytes:
    """Undoes what editors and mail add: a byte order mark, CRLF and stray spaces."""
    return b"".join(line.strip() + b"\n" for line in text.removeprefix(BOM).strip().splitlines())


def _with_whole_scalar(der: bytes) -> bytes:
    """Some tools write a P-256 scalar as a number, so one key in 256 lacks a leading zero.

    `cryptography` refuses that. This restores it in SEC1, and in the SEC1 within PKCS#8.
    """
    outer = _fields(der)
    fields = _fields(outer[0][1]) if [kind for kind, _ in outer] == [_SEQUENCE] else []
    kinds = [kind for kind, _ in fields]
    if kinds[:2] == [_INTEGER, _OCTETS] and len(fields[1][1]) <= _SCALAR_BYTES + 1:
        fields[1] = (_OCTETS, fields[1][1].lstrip(b"\0").rjust(_SCALAR_BYTES, b"\0"))
    elif kinds[:3] == [_INTEGER, _SEQUENCE, _OCTETS]:
        fields[2] = (_OCTETS, _with_whole_scalar(fields[2][1]))
    else:
        return der
    return _encode((_SEQUENCE, b"".join(map(_encode, fields))))


def _fields(der: bytes) -> list[_Field]:
    """The tag and content of each value in a row. None at all if they do not fit."""
    fields = []
    while der:
        if len(der) < 2:
            return []
        start = 2 + max(der[1] - 0x80, 0)
        end = start + (der[1] if start == 2 else int.from_bytes(der[2:start], "big"))
        if end > len(der):
            return []
        fields.append((der[0], der[start:end]))
        der = der[end:]
    return fields


def _encode(field: _Field) -> bytes:
    kind, content = field
    size = len(content).to_bytes(max((len(content).bit_length() + 7) // 8, 1), "big")
    return bytes([kind, *([0x80 + len(size)] if len(content) >= 0x80 else [])]) + size + content
