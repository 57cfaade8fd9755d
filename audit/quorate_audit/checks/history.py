"""Indexes a record, to answer "what had been shown before this call was sent?"."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

from .. import proofs, wire
from ..record import Call, Record, Upset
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
        if claim.exists:
            self.acknowledged = self.acknowledged or claim
        if claim.is_ending:
            self.ended = self.ended or claim

    def voted(self, choice: str, by: Call) -> set[str]:
        """The keys of which `may_have_voted` holds."""
        keys = {vote.request["voter"] for vote in self.votes}
        return {key for key in keys if self.may_have_voted(key, choice, by)}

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
        self._losses: dict[str, list[Upset]] = {}
        self.forged = {
            call
            for call in record.calls
            if call.kind in ("open", "propose", "vote")
            and not proofs.is_well_signed(call.kind, call.request)
        }
        self.without_id = {
            call
            for call in record.calls
            if call.kind in ("open", "propose")
            and "generation_id" not in call.request["body"]["terms"]
        }
        # Forgeries and wrong tokens count as never sent, so any effect of theirs is a breach.
        calls = [call for call in record.calls if call.token is None and call not in self.forged]
        for call in calls:
            self._index_request(call)
        for call in calls:
            if call.kind == "vote":
                self.items[call.item].votes.append(call)
            for claim in claims_of(call):
                if isinstance(claim, EpochClaim):
                    self._index_epoch_claim(claim)
                else:
                    self._index_item_claim(claim)

    @cached_property
    def open_spans(self) -> defaultdict[str, list[tuple[Call, Call, Item]]]:
        """By committee, each item with the first and the last reply that showed it open."""
        spans = defaultdict(list)
        for item in self.items.values():
            if seen := [c.call for c in item.claims if c.current and c.outcome == "open"]:
                spans[item.committee].append((seen[0], max(seen, key=lambda c: c.sent), item))
        return spans

    def shown_before(self, committee: str, moment: float) -> tuple[int, Call | None]:
        """The highest epoch that any reply had shown by then, and that reply."""
        rises = self._rises[committee]
        count = bisect_left(rises, moment, key=lambda claim: claim.call.received)
        return (rises[count - 1].number, rises[count - 1].call) if count else (0, None)

    def epoch(self, committee: str, number: int | None) -> Json:
        """The epoch as it was signed, or `None` if the service never tied one to that number."""
        claim = self.chains[committee].get(number or 0)
        return self.signed.get(claim.hash or "") if claim else None

    def parent(self, proposal: Item) -> Json:
        return self.signed[proposal.body["next"]["parent"]]

    def withdrawers(self, item: Item) -> set[str]:
        """Its author, and for a decision the stoppers of the epoch that it captured."""
        numbers = (claim.judge_number for claim in item.claims if claim.judge_number)
        judge = self.epoch(item.committee, next(numbers, None)) if item.is_decision else None
        return {wire.author(item.body), *(wire.stoppers(judge) if judge else ())}

    def may_be_withdrawn(self, item: Item, by: Call) -> bool:
        return any(item.may_have_voted(key, "withdraw", by) for key in self.withdrawers(item))

    def has_to_wait(self, item: Item) -> bool:
        return not item.is_decision and proofs.delay_ms(self.parent(item), item.body) > 0

    def upsets(self, committee: str, *kinds: str) -> list[Upset]:
        shard = wire.shard_of(committee, self.record.trust.shards)
        return [each for each in self.record.upsets if each.kind in kinds and shard in each.shards]

    def is_being_restored(self, call: Call) -> bool:
        """Whether the fleet may have come from a backup, and have yet to close proving."""
        return any(
            loss.start < min(backup.restored, call.received)
            and max(backup.restored, call.sent) < loss.end
            for loss in self.upsets(call.committee, "loss")
            for backup in self.record.backups
        )

    def losses_between(self, earlier: Call, later: Call) -> list[Upset]:
        if earlier.committee not in self._losses:
            self._losses[earlier.committee] = self.upsets(earlier.committee, "loss", "restore")
        return [
            loss
            for loss in self._losses[earlier.committee]
            if earlier.sent < loss.struck and loss.start < later.received
        ]

    def may_be_undone(self, earlier: Call, later: Call) -> bool:
        """Whether what `earlier` showed may be missing from the disks that answered `later`."""
        return any(
            loss.kept_until < earlier.received for loss in self.losses_between(earlier, later)
        )

    def may_be_lost(self, item: Item, call: Call) -> bool:
        """A shard that finds out that it lost data may give up older items too. A fleet cannot."""
        born = item.acknowledged.call if item.acknowledged else item.submissions[0]
        losses = self.losses_between(born, call)
        return any(loss.kind == "loss" for loss in losses) or self.may_be_undone(born, call)

    def may_be_dropped(self, item: Item, call: Call) -> bool:
        """Whether a retention has really passed since it was ordered and the item last open."""
        alive = (c.call.sent for c in item.claims if c.current and c.outcome == "open")
        since = max(alive, default=item.first_sent)
        ends = (max(since, each.start) + each.seconds for each in self.record.retentions)
        return any(end <= call.received for end in ends)

    def is_stale_by_chain(self, item: Item, call: Call) -> bool:
        """P3 outlives a proposal's record, so one that is sent again may be refused as stale."""
        gone = self.may_be_lost(item, call) or self.may_be_dropped(item, call)
        return call.refusal == "stale" and gone

    def standing(self, claims: Iterable[ItemClaim], call: Call) -> ItemClaim | None:
        """The first of `claims` that no loss of disks excuses `call` from."""
        return next((claim for claim in claims if not self.may_be_undone(claim.call, call)), None)

    def clocks_were_wrong(self, committee: str, since: float, until: float) -> bool:
        wrong = self.upsets(committee, "clocks")
        return any(each.start < until and since < each.end for each in wrong)

    def is_due(self, item: Item, field: str, call: Call, early_s: float = 0.0) -> bool:
        """Whether the shard may have seen one of the item's times come, by the end of `call`."""
        latest = call.received + self.record.trust.clock_lead_s
        due = item.body["terms"][field] / 1000 - early_s <= latest
        return due or self.clocks_were_wrong(item.committee, item.first_sent, call.received)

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
            if claim.exists:
                self.never_sent.append(claim)
            return
        item.add_claim(claim)
        if not item.is_decision and claim.outcome in ("executed", "stale"):
            # Either outcome reveals that the epoch which the proposal names has been replaced.
            reached = item.body["next"]["number"]
            self._index_epoch_claim(EpochClaim(claim.call, item.committee, reached))
