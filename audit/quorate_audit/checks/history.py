"""Indexes a record, to answer "what had been shown before this call was sent?"."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field

from .. import wire
from ..record import Call, Record
from ..wire import Json
from .claims import EpochClaim, ItemClaim, claims_of


@dataclass
class Item:
    """A decision or proposal. All lists are in the order of receipt."""

    id: str
    submissions: list[Call] = field(default_factory=list)
    votes: list[Call] = field(default_factory=list)
    claims: list[ItemClaim] = field(default_factory=list)
    first_sent: float = float("inf")
    acknowledged: ItemClaim | None = None
    """The first claim that it exists."""
    ended: ItemClaim | None = None
    """The first claim of an outcome."""

    @property
    def committee(self) -> str:
        return self.submissions[0].committee

    @property
    def body(self) -> Json:
        return self.submissions[0].request["body"]

    @property
    def is_decision(self) -> bool:
        return self.submissions[0].kind == "open"

    def add_claim(self, claim: ItemClaim) -> None:
        self.claims.append(claim)
        if claim.outcome not in ("absent", "interrupted"):
            self.acknowledged = self.acknowledged or claim
            if claim.outcome != "open":
                self.ended = self.ended or claim

    def may_have_voted(self, key: str, choice: str, by: Call) -> bool:
        """Whether such a vote was sent before `by` came back, and that attempt was not refused."""
        return any(
            (vote.request["voter"], vote.request["choice"]) == (key, choice)
            and vote.sent < by.received
            and not vote.refusal
            for vote in self.votes
        )


def precedes(claim: ItemClaim | None, call: Call) -> bool:
    return claim is not None and claim.call.received < call.sent


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.signed: dict[str, Json] = {}
        """By hash, every epoch that was sent in a genesis or a proposal."""
        self.epoch_claims: list[EpochClaim] = []
        self.chains: defaultdict[str, dict[int, EpochClaim]] = defaultdict(dict)
        """By committee and number, the first claim that gave a hash."""
        self.items: dict[str, Item] = {}
        self.items_of: defaultdict[str, list[Item]] = defaultdict(list)
        self.never_sent: list[ItemClaim] = []
        self._rises: defaultdict[str, list[EpochClaim]] = defaultdict(list)
        for call in record.calls:
            self._index_request(call)
        for call in record.calls:
            if call.kind == "vote":
                self.items[call.item].votes.append(call)
            for claim in claims_of(call):
                if isinstance(claim, EpochClaim):
                    self._index_epoch_claim(claim)
                else:
                    self._index_item_claim(claim)

    def shown_before(self, committee: str, moment: float) -> tuple[int, Call | None]:
        """The highest epoch that any reply had shown by then, and that reply."""
        rises = self._rises[committee]
        count = bisect_left(rises, moment, key=lambda claim: claim.call.received)
        return (rises[count - 1].number, rises[count - 1].call) if count else (0, None)

    def epoch(self, committee: str, number: int | None) -> Json:
        """The epoch as it was signed, or `None` if the service never tied one to that number."""
        claim = self.chains[committee].get(number or 0)
        return self.signed.get(claim.hash or "") if claim else None

    def may_be_lost(self, item: Item, call: Call) -> bool:
        """Whether the item's shard lost its disks between its submission and `call`."""
        shard = wire.shard_of(item.committee, self.record.trust.shards)
        born = item.acknowledged.call.sent if item.acknowledged else 0.0
        return any(
            shard in loss.shards and born < loss.end and loss.start < call.received
            for loss in self.record.losses
        )

    def _index_request(self, call: Call) -> None:
        if call.kind in ("found", "propose"):
            found = call.kind == "found"
            epoch = wire.epoch_of_link(call.request) if found else call.request["body"]["next"]
            self.signed[wire.epoch_hash(epoch)] = epoch
        if call.kind in ("open", "propose"):
            if call.item not in self.items:
                self.items[call.item] = Item(call.item)
                self.items_of[call.committee].append(self.items[call.item])
            item = self.items[call.item]
            item.submissions.append(call)
            item.first_sent = min(item.first_sent, call.sent)

    def _index_epoch_claim(self, claim: EpochClaim) -> None:
        self.epoch_claims.append(claim)
        if claim.hash:
            self.chains[claim.committee].setdefault(claim.number, claim)
        rises = self._rises[claim.committee]
        if not rises or rises[-1].number < claim.number:
            rises.append(claim)

    def _index_item_claim(self, claim: ItemClaim) -> None:
        item = self.items.get(claim.item)
        if item is None:
            if claim.outcome not in ("absent", "interrupted"):
                self.never_sent.append(claim)
            return
        item.add_claim(claim)
        if not item.is_decision and claim.outcome in ("executed", "stale"):
            # Either outcome reveals that the epoch which the proposal names has been replaced.
            reached = item.body["next"]["number"]
            self._index_epoch_claim(EpochClaim(claim.call, item.committee, reached))
