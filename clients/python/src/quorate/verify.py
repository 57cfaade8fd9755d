"""The offline verifier, as "Verifying" in docs/signed-bytes.md describes it.

Every function either returns or raises, so a forgotten `if` cannot accept a forgery.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

from msgspec import UNSET, Struct
from msgspec.structs import replace

from .core import call
from .encoding import Hash, PublicKey
from .epochs import Epoch
from .errors import Held
from .proofs import Certificate, Chain
from .roster import RosterHistory


class Trust(Struct, frozen=True):
    """What a verifier knows beforehand, from `cluster.toml` and never from a proof."""

    network: Hash
    nodes: frozenset[PublicKey]
    fleet_genesis: Hash
    distrusted: frozenset[PublicKey] = frozenset()
    """Node keys whose receipts never count, such as stolen ones."""
    departed: frozenset[PublicKey] = frozenset()
    """Those of `nodes` that have left the fleet. No payment should rest on their receipts."""

    def extended(self, history: RosterHistory) -> Trust:
        """This trust, and every key that `history` shows to have joined the roster or left it.

        A retired fleet quorum can still sign, and a signed order may never have run. So an order
        adds nothing, and is no error, unless a node that is trusted without it gave a receipt.
        """
        more = call("extend_trust", Trust, trust=self, roster=history)
        return replace(self, nodes=more.nodes, departed=self.departed | more.departed)


@dataclass(frozen=True)
class VerifiedChain:
    """Consecutive epochs that were activated. Only the last is kept whole."""

    head: Epoch
    hashes: tuple[str, ...]
    """Ends with the hash of `head`."""
    leavers: str | None = None
    """The core's record of the keys that left in a freeze, which no single epoch shows."""

    @classmethod
    def trusting(cls, epoch: Epoch) -> VerifiedChain:
        return cls(epoch, (epoch.hash,))

    @property
    def first(self) -> int:
        return self.head.number - len(self.hashes) + 1

    def holds(self, number: int, epoch_hash: str) -> bool:
        return self.hash_at(number) == epoch_hash

    def hash_at(self, number: int) -> str | None:
        return (
            self.hashes[number - self.first] if self.first <= number <= self.head.number else None
        )


def verify_chain(
    chain: Chain, trust: Trust, *, trusted: Epoch | None = None, genesis: str | None = None
) -> VerifiedChain:
    """Checks a chain that starts at epoch 1 or just after `trusted`, and reaches its own `live`.

    Anyone can found a committee under a free name, so it needs `trusted`, or the `genesis` hash
    that its members gave you. With `genesis="any"`, the chain may be a stranger's.
    """
    proof = {"chain": replace(chain, roster=UNSET), "roster": chain.roster or None}
    pin = {"trusted": trusted, "genesis": genesis}
    hashes, leavers = call("verify_chain", list, trust=trust, **pin, **proof)
    return VerifiedChain(chain.links[-1].epoch, tuple(hashes), leavers)


def verify_certificate(
    certificate: Certificate,
    chain: VerifiedChain,
    trust: Trust,
    *,
    allow_departed: bool = False,
    allow_held: bool = False,
) -> None:
    """Checks that the certificate proves its `outcome`, which need not be an approval.

    It raises `Held` for an approval that is held as of the chain's last epoch, and `Invalid` where
    `Certificate.clearance` does. `allow_held` leaves that check out. It is off because a program
    would pay a thief. Turn it on for old records, and never to pay. See
    journal/clients/bugs/m55-python-verifies-a-held-approval.md.

    `allow_departed` takes an approval whose receipt is by a node that has left. It is off because
    that key may be in anyone's hands. Turn it on for old records, and never to pay. See
    journal/clients/bugs/m28-a-departed-nodes-receipt.md.
    """
    proof = {"certificate": certificate._bare(), "roster": certificate.roster or None}
    activated = chain.hash_at(certificate.epoch.number)
    departed = None if allow_departed else trust.departed
    call("verify_certificate", str, trust=trust, activated=activated, departed=departed, **proof)
    clearance = None if allow_held else certificate._clearance(chain.head, chain.leavers)
    if clearance in ("frozen", "revoked"):
        known: dict[str, Any] = {"live": chain.head, "leavers": chain.leavers}
        reason = call("held", dict, certificate=proof["certificate"], clearance=clearance, **known)
        raise Held(certificate, clearance, reason)
