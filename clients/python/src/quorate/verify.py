"""The offline verifier. It follows "Verifying" in docs/signed-bytes.md, step for step.

Every function either returns or raises `Invalid`, so a forgotten `if` cannot accept a forgery.
"""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from .encoding import Hash, PublicKey
from .epochs import Config, Epoch, Reported
from .errors import Invalid
from .keys import check_enrollable, check_signature
from .messages import (
    Choice,
    Endorsement,
    Link,
    PassedProposal,
    Stop,
    epoch_receipt_message,
    report_message,
    time_receipt_message,
    vote_message,
)
from .proofs import Certificate, Chain
from .roster import RosterHistory, SignedOrder, keys_put_by


class Trust(Struct, frozen=True):
    """What a verifier knows beforehand, from `cluster.toml` and never from a proof."""

    network: Hash
    nodes: frozenset[PublicKey]
    fleet_genesis: Hash
    distrusted: frozenset[PublicKey] = frozenset()
    """Node keys whose receipts never count, such as stolen ones."""

    def extended(self, history: RosterHistory) -> Trust:
        """This trust, and every key that `history` shows to have been in the roster.

        A retired fleet quorum can still sign, and a signed order may never have run. So an order
        adds nothing, and is no error, unless a node that is trusted without it gave a receipt.
        """
        _check_history(history, self)
        keys = (set(self.nodes) | history.founders) - self.distrusted
        vouched = 0
        for each in history.receipts:
            if each.receipt.key in keys:
                keys |= keys_put_by(history.orders[vouched : each.version]) - self.distrusted
                vouched = max(vouched, each.version)
        return replace(self, nodes=frozenset(keys))


@dataclass(frozen=True)
class VerifiedChain:
    """Consecutive epochs that were activated. Only the last is kept whole."""

    head: Epoch
    hashes: tuple[str, ...]
    """Ends with the hash of `head`."""

    @classmethod
    def trusting(cls, epoch: Epoch) -> VerifiedChain:
        return cls(epoch, (epoch.hash,))

    @property
    def first(self) -> int:
        return self.head.number - len(self.hashes) + 1

    def holds(self, number: int, epoch_hash: str) -> bool:
        index = number - self.first
        return 0 <= index < len(self.hashes) and self.hashes[index] == epoch_hash


def verify_chain(
    chain: Chain, trust: Trust, *, trusted: Epoch | None = None, genesis: str | None = None
) -> VerifiedChain:
    """Checks a chain that starts at epoch 1 or just after `trusted`, and reaches its own `live`.

    Anyone can found a committee under a free name, so pass the `genesis` hash that its members
    gave you.
    """
    verified = verify_page(chain, trust, trusted=trusted, genesis=genesis)
    ends = f"it ends at epoch {verified.head.number}, and says that {chain.live} is live"
    _require(verified.head.number >= chain.live, f"the chain is only a first page: {ends}")
    return verified


def verify_page(
    chain: Chain, trust: Trust, *, trusted: Epoch | None = None, genesis: str | None = None
) -> VerifiedChain:
    """As `verify_chain`, but more pages may follow, so judge no approval by its `head`."""
    _require(bool(chain.links), "the chain has no links")
    parent = trusted if chain.links[0].epoch.number > 1 else None
    hashes = [parent.hash] if parent else []
    for link in chain.links:
        try:
            _check_link(link, parent, trust)
        except Invalid as error:
            raise Invalid(f"epoch {link.epoch.number}: {error}") from None
        parent = link.epoch
        hashes.append(parent.hash)
    verified = VerifiedChain(chain.links[-1].epoch, tuple(hashes))
    if trusted:
        _require(verified.holds(trusted.number, trusted.hash), "the chain lacks the trusted epoch")
    _require(genesis in (None, verified.head.genesis_hash), "the chain has another genesis")
    trust = trust.extended(chain.roster) if chain.roster else trust
    _check_receipt(chain.receipt, epoch_receipt_message(verified.head.hash), trust)
    _check_times(chain, trust)
    return verified


def verify_certificate(certificate: Certificate, chain: VerifiedChain, trust: Trust) -> None:
    """Checks that the certificate proves its `outcome`, which need not be an approval."""
    epoch, request = certificate.epoch, certificate.open.body
    config = epoch.config
    _require(chain.holds(epoch.number, epoch.hash), "the captured epoch is not in the chain")
    _require(
        (request.committee, request.genesis) == (epoch.committee, epoch.genesis_hash),
        "the decision belongs to another committee",
    )
    opener = config.by_key.get(request.opener)
    _require(opener is not None and opener.may_open, "the opener may not open decisions")
    check_signature(request.opener, request.message, certificate.open.signature)

    def voters(votes: Sequence[Endorsement], choice: Choice) -> set[str]:
        return _signers(votes, vote_message("decision", epoch.hash, request.id, choice))

    approving = config.weight_of(voters(certificate.approvals, "approve"))
    rejecting = config.weight_of(voters(certificate.rejections, "reject"))
    withdrawing = voters([certificate.withdrawal] if certificate.withdrawal else [], "withdraw")
    if approving >= config.threshold:
        supported = {"approved"}
    elif config.total_weight - rejecting < config.threshold:
        supported = {"rejected"}
    elif request.opener in withdrawing:
        supported = {"open", "expired", "interrupted", "withdrawn"}
    else:
        supported = {"open", "expired", "interrupted"}
    _require(certificate.outcome in supported, "the votes do not support the outcome")
    trust = trust.extended(certificate.roster) if certificate.roster else trust
    _check_receipt(certificate.receipt, certificate.receipt_message, trust)


def _check_link(link: Link, parent: Epoch | None, trust: Trust) -> None:
    epoch = link.epoch
    _require(epoch.network == trust.network, "it belongs to another network")
    added = epoch.config.keys - (parent.config.keys if parent else set())
    for key in added:
        check_enrollable(key)

    if link.genesis and not parent and epoch.number == 1:
        founders = link.genesis.founders
        signers = _signers(founders, epoch.founding_message)
        _require(
            epoch.hash == trust.fleet_genesis or (signers == added and len(founders) == len(added)),
            "it is not signed by exactly its members and guardians",
        )
    elif link.rotation and parent:
        proposal, old, new = link.rotation.proposal.body, parent.config, epoch.config
        follows = epoch == parent.successor(new, pardon=epoch.pardoned, routine=True)
        _require(follows, "it does not follow the epoch before")
        guardians = {guardian.key for guardian in old.guardians}
        recovery = old.recovery if proposal.proposer in guardians else None
        _require(bool(recovery or old.weight_of([proposal.proposer])), "its proposer has no vote")
        check_signature(proposal.proposer, proposal.message, link.rotation.proposal.signature)
        approval = vote_message("proposal", parent.hash, proposal.id, "approve")
        signers = _signers(link.rotation.approvals, approval)
        if recovery:
            _require(len(signers & guardians) >= recovery.threshold, "too few guardians approved")
        else:
            _require(old.weight_of(signers) >= old.rotation_threshold, "the old quorum is missing")
        _require(new.weight_of(signers) >= new.rotation_threshold, "the new quorum is missing")
        _require(added <= signers, "an added key has not consented")
        delay_ms = recovery.delay_ms if recovery else _rotation_delay_ms(old, new)
        _check_wait(link.rotation, parent, delay_ms)
    elif link.stop and parent:
        _check_stop(link.stop, parent)
    else:
        raise Invalid("a chain is one genesis or trusted epoch, then rotations and stops")


def _check_stop(stop: Stop, parent: Epoch) -> None:
    old, reported = parent.config, stop.epoch.config.reported
    if not reported or old.frozen or old.has_revoked(reported.key):
        raise Invalid("no reports could have made it")
    signers = _signers(stop.reports, report_message(parent, reported.key))
    are_voters = len(signers) == len(stop.reports) and all(old.weight_of([it]) for it in signers)
    _require(are_voters, "a report is repeated, or is not a voter's")
    expected = parent.stopped(Reported(reported.key, tuple(signers)))
    _require(stop.epoch == expected, "it is not the epoch before, frozen by these reports")
    needed = old.stop_threshold or old.default_stop_threshold
    _require(old.weight_of(signers) >= needed, "its reports are too few")


def _rotation_delay_ms(old: Config, new: Config) -> int:
    if not old.safeguards or (not old.frozen and new == replace(old, frozen=True)):
        return 0
    return old.safeguards.rotation_delay_ms


def _check_wait(passed: PassedProposal, parent: Epoch, delay_ms: int) -> None:
    wait, old = passed.wait, parent.config
    if not (delay_ms and old.safeguards):
        return _require(wait is None, "it claims a wait, though it had no delay")
    if not wait or (passed.activated_ms or 0) < wait.approved_ms + delay_ms:
        raise Invalid("it did not wait out the delay of the epoch before")
    veto = vote_message("proposal", parent.hash, passed.proposal.body.id, "veto")
    weight = old.weight_of(_signers(wait.vetoes, veto))
    return _require(weight < old.safeguards.veto_threshold, "it was vetoed")


def _check_times(chain: Chain, trust: Trust) -> None:
    """The links are consecutive."""
    offset, done = chain.links[0].epoch.number, 0
    uncovered: list[Link] = []
    for each in chain.time_receipts:
        start, end = each.first - offset, each.last - offset + 1
        _require(done <= start < end <= len(chain.links), "a time receipt is out of place")
        _check_receipt(each.receipt, time_receipt_message(chain.links[start:end]), trust)
        uncovered += chain.links[done:start]
        done = end
    uncovered += chain.links[done:]
    _require(all(link.activated_ms is None for link in uncovered), "a time has no receipt")


def _check_history(history: RosterHistory, trust: Trust) -> None:
    """Checks all but who made the receipts."""
    epochs = [history.charter.fleet_genesis]
    _require(epochs[0].hash == trust.fleet_genesis, "the roster is that of another network")
    _require(epochs[0].network == trust.network, "the roster is that of another network")
    for link in history.fleet:
        _check_link(link, epochs[-1], trust)
        epochs.append(link.epoch)
    # The fleet committee never goes back, so an order passes over the epochs before its own.
    remaining = iter(epochs)
    fleet: Epoch | None = next(remaining)
    for version, signed in enumerate(history.orders):
        while fleet and fleet.hash != signed.epoch_hash:
            fleet = next(remaining, None)
        try:
            _check_order(signed, version, fleet)
        except Invalid as error:
            raise Invalid(f"version {version + 1} of the roster: {error}") from None
    messages = history.receipt_messages()
    for each in history.receipts:
        _require(0 <= each.version < len(messages), "a receipt is for a roster that is not there")
        check_signature(each.receipt.key, messages[each.version], each.receipt.signature)


def _check_order(signed: SignedOrder, from_version: int, fleet: Epoch | None) -> None:
    _require(signed.order.body.from_version == from_version, "it does not follow the one before")
    if fleet is None or fleet.config.frozen:
        raise Invalid("it names no epoch of the fleet committee that could have given it")
    weight = fleet.config.weight_of(_signers(signed.approvals, signed.message))
    _require(weight >= fleet.config.threshold, "the fleet committee's quorum is missing")


def _check_receipt(receipt: Endorsement, message: bytes, trust: Trust) -> None:
    """A retired quorum can still sign, so only this shows that the service ran the request."""
    key = receipt.key
    _require(key not in trust.distrusted, f"the receipt is from {key}, which is distrusted")
    _require(key in trust.nodes, "the receipt is not from a node that is known to the roster")
    check_signature(key, message, receipt.signature)


def _signers(endorsements: Sequence[Endorsement], message: bytes) -> set[str]:
    for endorsement in endorsements:
        check_signature(endorsement.key, message, endorsement.signature)
    return {endorsement.key for endorsement in endorsements}


def _require(condition: bool, problem: str) -> None:
    if not condition:
        raise Invalid(problem)
