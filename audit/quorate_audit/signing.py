"""Members' keys, the requests that they sign, and the check of one signature."""

import time
from functools import cache
from random import Random

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.utils import (
    decode_dss_signature,
    encode_dss_signature,
)
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from eth_account import Account
from eth_account.messages import encode_typed_data
from eth_keys.exceptions import BadSignature

from . import envelopes, wire
from .wire import Json

LONG_LIFE_MS = 3_600_000
"""Outlasts a run, so that a request can still be retried at its end."""
SHORT_WINDOW_MS = 3000
"""Half the requests are too late within this, and the others never during a run."""
KINDS = {"ed25519": 0.75, "p256": 0.15, "passkey": 0.07, "ethereum": 0.03}
BATCH_SHARE = 0.1
"""Of the acts of governance."""
_SECP256K1_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
_ECDSA = ec.ECDSA(SHA256())


class Keyring:
    """Every key that the check ever made, so that removed members can go on signing."""

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._secrets: dict[str, Ed25519PrivateKey | ec.EllipticCurvePrivateKey | bytes] = {}
        self._opens: dict[str, bytes] = {}
        self._promised: list[str] = []

    def new_key(self) -> str:
        return self._promised.pop(0) if self._promised else self._generate()

    def next_keys(self, count: int) -> list[str]:
        """What `new_key` will return."""
        self._promised += [self._generate() for _ in range(count - len(self._promised))]
        return self._promised[:count]

    def _generate(self) -> str:
        [kind] = self._rng.choices(list(KINDS), list(KINDS.values()))
        if kind == "ethereum":
            wallet = self._rng.randbytes(32)
            self._secrets[key := f"{kind}:{Account.from_key(wallet).address[2:].lower()}"] = wallet
            return key
        if kind != "ed25519":
            scalar = ec.derive_private_key(self._rng.getrandbits(255) + 1, ec.SECP256R1())
            point = scalar.public_key().public_bytes(Encoding.X962, PublicFormat.CompressedPoint)
            origin = envelopes.origin_tag(envelopes.ORIGIN) if kind == "passkey" else ""
            self._secrets[key := f"{kind}:{point.hex()}{origin}"] = scalar
            return key
        secret = Ed25519PrivateKey.from_private_bytes(self._rng.randbytes(32))
        key = "ed25519:" + secret.public_key().public_bytes_raw().hex()
        self._secrets[key] = secret
        return key

    def endorse(self, key: str, message: bytes) -> Json:
        return {"key": key, "signature": self._sign(key, message)}

    def found(self, epoch: Json) -> Json:
        message = wire.message("found", wire.epoch_hash(epoch))
        founders = [self.endorse(key, message) for key in wire.holders(epoch)]
        return {"genesis": {"epoch": epoch, "founders": founders}}

    def open(
        self,
        epoch: Json,
        opener: str,
        generation: Json,
        life_ms: int = LONG_LIFE_MS,
        window_ms: int = 0,
        content: Json = None,
    ) -> Json:
        body = {
            "committee": epoch["committee"],
            "genesis": wire.genesis_hash(epoch),
            "opener": opener,
            "terms": self._terms(generation, life_ms, window_ms),
            "payload": self._rng.randbytes(16).hex(),
        } | (content or {})
        item_id = wire.decision_id(body)
        self._opens[item_id] = wire.open_bytes(body)
        return {
            "body": body,
            "signature": self._sign(opener, wire.message("open", item_id), item_id),
        }

    def propose(
        self, proposed: Json, proposer: str, generation: Json, life_ms: int, window_ms: int = 0
    ) -> Json:
        terms = self._terms(generation, life_ms, window_ms)
        body = {"next": proposed, "proposer": proposer, "terms": terms}
        message = wire.message("propose", wire.proposal_id(body))
        return {"body": body, "signature": self._sign(proposer, message)}

    def vote(self, judge: Json, subject: str, item_id: str, voter: str, choice: str) -> Json:
        judge_hash = wire.epoch_hash(judge)
        message = wire.vote_message(subject, judge_hash, item_id, choice)
        return {
            "committee": judge["committee"],
            "subject": subject,
            "id": item_id,
            "epoch_hash": judge_hash,
            "choice": choice,
            "voter": voter,
            "signature": self._sign(voter, message, item_id),
        }

    def report(self, live: Json, stolen: str, reporter: str) -> Json:
        pardon = wire.pardon_hash(live)
        return ({"pardon": pardon} if pardon else {}) | {
            "committee": live["committee"],
            "genesis": wire.genesis_hash(live),
            "since": wire.reports_since(live),
            "stolen": stolen,
            "reporter": reporter,
            "signature": self._sign(reporter, wire.report_message(live, stolen)),
        }

    def _sign(self, key: str, message: bytes, item_id: str = "") -> str:
        if envelopes.is_governance(message) and self._rng.random() < BATCH_SHARE:
            count = self._rng.randint(1, 4000)
            path = envelopes.path(count, self._rng.randrange(count), self._rng.randbytes(32))
            root = envelopes.batch_message(envelopes.Reader(path), message)
            return f"{self._sign(key, root)}03{path.hex()}"
        secret, envelope = self._secrets[key], b""
        if isinstance(secret, Ed25519PrivateKey):
            return secret.sign(message).hex()
        if isinstance(secret, bytes):
            opened = self._opens.get(item_id)
            typed = envelopes.typed_data(message, opened)
            signed = Account.sign_typed_data(secret, full_message=typed)
            r, s = signed.r, signed.s | (signed.v - 27) << 255
            envelope = envelopes.part(2, opened) if opened else b""
        else:
            if key.startswith("passkey:"):
                assertion = envelopes.assertion(message)
                message = envelopes.passkey_message(key, *assertion, message)
                envelope = envelopes.part(1, *assertion)
            r, s = decode_dss_signature(secret.sign(message, _ECDSA))
        return f"{r:064x}{s:064x}{envelope.hex()}"

    def _terms(self, generation: Json, life_ms: int, window_ms: int) -> Json:
        now_ms = time.time_ns() // 1_000_000
        window_ms = min(life_ms, window_ms or self._rng.choice([SHORT_WINDOW_MS, LONG_LIFE_MS]))
        nonce = self._rng.randbytes(16).hex()
        return generation | {
            "nonce": nonce,
            "submit_by_ms": now_ms + window_ms,
            "deadline_ms": now_ms + life_ms,
        }


@cache
def is_valid(key: str, signature: str, message: bytes, opened: bytes | None = None) -> bool:
    """`opened` is the open of the certificate that holds the signature, if one does."""
    try:
        _check(key, envelopes.Reader(bytes.fromhex(signature)), message, opened)
    except (InvalidSignature, BadSignature, ValueError):
        return False
    return True


def _check(key: str, signature: envelopes.Reader, message: bytes, opened: bytes | None) -> None:
    algorithm, digits = key.split(":")
    point, bare = bytes.fromhex(digits), signature.raw(64)
    r, s = int.from_bytes(bare[:32], "big"), int.from_bytes(bare[32:], "big")
    if signature.skip(b"\4"):
        message = envelopes.reasoned(message, signature.sized())
    if algorithm == "passkey":
        envelopes.require(signature.skip(b"\1"))
        assertion = signature.sized(), signature.sized()
    if algorithm == "ethereum" and signature.skip(b"\2"):
        opened = signature.sized()
    elif signature.skip(b"\3"):
        message = envelopes.batch_message(signature, message)
    envelopes.require(not signature.rest)
    if algorithm == "ed25519":
        Ed25519PublicKey.from_public_bytes(point).verify(bare, message)
    elif algorithm == "ethereum":
        typed = encode_typed_data(full_message=envelopes.typed_data(message, opened))
        parity, s = divmod(s, 1 << 255)
        signer = Account.recover_message(typed, vrs=(27 + parity, r, s))
        envelopes.require(2 * s < _SECP256K1_ORDER and signer.lower() == f"0x{digits}")
    else:
        if algorithm == "passkey":
            message = envelopes.passkey_message(key, *assertion, message)
        curve = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point[:33])
        curve.verify(encode_dss_signature(r, s), message, _ECDSA)
