"""Keys and signers."""

from __future__ import annotations

import os
from functools import lru_cache
from typing import TYPE_CHECKING, Literal, Protocol, cast

from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, utils

from . import _core
from .core import call
from .encoding import check_key
from .errors import Invalid

if TYPE_CHECKING:
    from .messages import Open

MAX_CACHED_KEYS = 16_384

_MAX_DER_BYTES = 72
_ECDSA = ec.ECDSA(hashes.SHA256())
_Key = ed25519.Ed25519PrivateKey | ec.EllipticCurvePrivateKey


class Signer(Protocol):
    """Anything that holds a key: a `PrivateKey`, `Passkey` or `Wallet`, or a front for an HSM."""

    @property
    def public_key(self) -> str:
        """In its text form, such as `ed25519:HEX` or `p256:HEX`."""

    def sign(self, message: bytes, /) -> bytes:
        """Returns 64 bytes. P-256 hashes `message` with SHA-256, and may return DER instead."""


class PrivateKey:
    """An Ed25519 or P-256 key in memory."""

    def __init__(self, key: _Key) -> None:
        self.public_key = _text_of(key.public_key())
        self._key = key

    @classmethod
    def generate(cls, algorithm: Literal["ed25519", "p256"] = "ed25519") -> PrivateKey:
        if algorithm == "ed25519":
            return cls(ed25519.Ed25519PrivateKey.generate())
        if algorithm == "p256":
            return cls(ec.generate_private_key(ec.SECP256R1()))
        raise Invalid(f"{algorithm!r} is neither ed25519 nor p256")

    @classmethod
    def load(cls, path: str | os.PathLike[str], passphrase: str | None = None) -> PrivateKey:
        """Reads a PKCS#8, SEC1 or OpenSSH file."""
        der = _core.read_private_key(path, passphrase or None)
        return cls(cast(_Key, serialization.load_der_private_key(der, None)))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes unencrypted PKCS#8 to a new file that only its owner can read."""
        pem = self._key.private_bytes(
            serialization.Encoding.PEM,
            serialization.PrivateFormat.PKCS8,
            serialization.NoEncryption(),
        )
        with open(path, "xb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
            file.write(pem)
            file.flush()
            os.fsync(file.fileno())
        folder = os.open(os.path.dirname(path) or ".", os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)

    def sign(self, message: bytes, /) -> bytes:
        if isinstance(self._key, ed25519.Ed25519PrivateKey):
            return self._key.sign(message)
        return _from_der(self._key.sign(message, _ECDSA))

    def __repr__(self) -> str:
        return f"<PrivateKey of {self.public_key}>"


def load_public_key(path: str | os.PathLike[str]) -> str:
    """Reads a file in Quorate's text form, an OpenSSH line, or any SubjectPublicKeyInfo."""
    return _core.read_public_key(path)


def signature_by(signer: Signer, message: bytes, open: Open | None = None) -> str:
    """Signs, and checks what an outside signer returned before anything relies on it.

    `open` is the decision that the message opens or votes on, for a signer that displays it.
    """
    sign_about = getattr(signer, "sign_about", None)
    signature: bytes = sign_about(message, open) if sign_about else signer.sign(message)
    if isinstance(signer, PrivateKey):
        return signature.hex()
    if signer.public_key.startswith("p256:") and 64 != len(signature) <= _MAX_DER_BYTES:
        signature = _from_der(signature)
    check_signature(signer.public_key, message, signature.hex())
    return signature.hex()


@lru_cache(MAX_CACHED_KEYS)
def check_enrollable(key: str) -> None:
    """Raises `Invalid` unless `key` may be a member of a committee."""
    call("check_key", bool, key=check_key(key))


def check_signature(key: str, message: bytes, signature: str) -> None:
    """Raises `Invalid` unless the key is enrollable and the signature is valid."""
    check_enrollable(key)
    call("check_signature", bool, key=key, message=message.hex(), signature=signature)


def _text_of(key: object) -> str:
    if isinstance(key, ed25519.Ed25519PublicKey):
        return "ed25519:" + key.public_bytes_raw().hex()
    if isinstance(key, ec.EllipticCurvePublicKey) and isinstance(key.curve, ec.SECP256R1):
        compressed = serialization.PublicFormat.CompressedPoint
        return "p256:" + key.public_bytes(serialization.Encoding.X962, compressed).hex()
    raise Invalid("the key is neither Ed25519 nor P-256")


def _from_der(signature: bytes) -> bytes:
    try:
        r, s = utils.decode_dss_signature(signature)
        return r.to_bytes(32, "big") + s.to_bytes(32, "big")
    except (ValueError, OverflowError):
        raise Invalid("a P-256 signature is 64 bytes, or DER") from None
