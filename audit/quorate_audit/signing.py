"""Members' keys, the requests that they sign, and the check of one signature."""

import time
from functools import cache
from random import Random

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from . import wire
from .wire import Json

LONG_LIFE_MS = 3_600_000
"""Outlasts a run, so that every request can still be retried at its end."""


class Keyring:
    """Every key that the check ever made, so that removed members can go on signing."""

    def __init__(self, rng: Random) -> None:
        self._rng = rng
        self._secrets: dict[str, Ed25519PrivateKey] = {}

    def new_key(self) -> str:
        secret = Ed25519PrivateKey.from_private_bytes(self._rng.randbytes(32))
        key = "ed25519:" + secret.public_key().public_bytes_raw().hex()
        self._secrets[key] = secret
        return key

    def endorse(self, key: str, message: bytes) -> Json:
        return {"key": key, "signature": self._sign(key, message)}

    def found(self, epoch: Json) -> Json:
        message = wire.message("found", wire.epoch_hash(epoch))
        founders = [self.endorse(key, message) for key in wire.weights(epoch)]
        return {"genesis": {"epoch": epoch, "founders": founders}}

    def open(self, epoch: Json, opener: str, generation: int, life_ms: int = LONG_LIFE_MS) -> Json:
        body = {
            "committee": epoch["committee"],
            "genesis": wire.genesis_hash(epoch),
            "opener": opener,
            "terms": self._terms(generation, life_ms),
            "payload": self._rng.randbytes(16).hex(),
        }
        message = wire.message("open", wire.decision_id(body))
        return {"body": body, "signature": self._sign(opener, message)}

    def propose(self, proposed: Json, proposer: str, generation: int) -> Json:
        terms = self._terms(generation, LONG_LIFE_MS)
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

    def _sign(self, key: str, message: bytes) -> str:
        return self._secrets[key].sign(message).hex()

    def _terms(self, generation: int, life_ms: int) -> Json:
        end_ms = time.time_ns() // 1_000_000 + life_ms
        nonce = self._rng.randbytes(16).hex()
        return {
            "generation": generation,
            "nonce": nonce,
            "submit_by_ms": end_ms,
            "deadline_ms": end_ms,
        }


@cache
def is_valid(key: str, signature: str, message: bytes) -> bool:
    """Checks an Ed25519 signature. The check's members and its nodes have no other kind of key."""
    public = Ed25519PublicKey.from_public_bytes(bytes.fromhex(key.removeprefix("ed25519:")))
    try:
        public.verify(bytes.fromhex(signature), message)
    except InvalidSignature:
        return False
    return True
