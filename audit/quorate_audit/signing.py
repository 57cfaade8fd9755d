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

from . import wire
from .wire import Json

LONG_LIFE_MS = 3_600_000
"""Outlasts a run, so that a request can still be retried at its end."""
SHORT_WINDOW_MS = 3000
"""Half the requests are too late within this, and the others never during a run."""
P256_SHARE = 0.25
_ECDSA = ec.ECDSA(SHA256())


class Keyring:
    """Every key that the check ever made, so that removed members can go on signing."""

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._secrets: dict[str, Ed25519PrivateKey | ec.EllipticCurvePrivateKey] = {}
        self._promised: list[str] = []

    def new_key(self) -> str:
        return self._promised.pop(0) if self._promised else self._generate()

    def next_keys(self, count: int) -> list[str]:
        """What `new_key` will return."""
        self._promised += [self._generate() for _ in range(count - len(self._promised))]
        return self._promised[:count]

    def _generate(self) -> str:
        if self._rng.random() < P256_SHARE:
            scalar = ec.derive_private_key(self._rng.getrandbits(255) + 1, ec.SECP256R1())
            point = scalar.public_key().public_bytes(Encoding.X962, PublicFormat.CompressedPoint)
            self._secrets[key := "p256:" + point.hex()] = scalar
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
        message = wire.message("open", wire.decision_id(body))
        return {"body": body, "signature": self._sign(opener, message)}

    def propose(
        self, proposed: Json, proposer: str, generation: Json, life_ms: int, window_ms: int = 0
    ) -> Json:
        terms = self._terms(generation, life_ms, window_ms)
        body = {"next": proposed, "proposer": proposer, "terms": terms}
        message = wire.message("propose", wire.proposal_id(body))
        return {"body": body, "signature": self._sign(proposer, message)}

    def vote(self, judge: Json, subject: str, item_id: str, voter: str, choice: str) -> Json:
        judge_hash = wire.epoch_hash(judge)
        return {
            "committee": judge["committee"],
            "subject": subject,
            "id": item_id,
            "epoch_hash": judge_hash,
            "choice": choice,
            "voter": voter,
            "signature": self._sign(voter, wire.vote_message(subject, judge_hash, item_id, choice)),
        }

    def report(self, live: Json, stolen: str, reporter: str) -> Json:
        return {
            "committee": live["committee"],
            "genesis": wire.genesis_hash(live),
            "since": wire.reports_since(live),
            "stolen": stolen,
            "reporter": reporter,
            "signature": self._sign(reporter, wire.report_message(live, stolen)),
        }

    def _sign(self, key: str, message: bytes) -> str:
        secret = self._secrets[key]
        if isinstance(secret, Ed25519PrivateKey):
            return secret.sign(message).hex()
        r, s = decode_dss_signature(secret.sign(message, _ECDSA))
        return f"{r:064x}{s:064x}"

    def _terms(self, generation: Json, life_ms: int, window_ms: int) -> Json:
        now_ms = time.time_ns() // 1_000_000
        window_ms = min(life_ms, window_ms or self._rng.choice([SHORT_WINDOW_MS, LONG_LIFE_MS]))
        nonce = self._rng.randbytes(16).hex()
        # One in four is signed as before generations had ids.
        if nonce < "4":
            generation = {"generation": generation["generation"]}
        return generation | {
            "nonce": nonce,
            "submit_by_ms": now_ms + window_ms,
            "deadline_ms": now_ms + life_ms,
        }


@cache
def is_valid(key: str, signature: str, message: bytes) -> bool:
    algorithm, point = key.split(":")
    try:
        if algorithm == "ed25519":
            public = Ed25519PublicKey.from_public_bytes(bytes.fromhex(point))
            public.verify(bytes.fromhex(signature), message)
        else:
            der = encode_dss_signature(int(signature[:64], 16), int(signature[64:], 16))
            curve = ec.EllipticCurvePublicKey.from_encoded_point(
                ec.SECP256R1(), bytes.fromhex(point)
            )
            curve.verify(der, message, _ECDSA)
    except InvalidSignature:
        return False
    return True
