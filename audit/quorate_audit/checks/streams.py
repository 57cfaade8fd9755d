"""An inbox stream shows what its keys can vote on: all of it, only that, and in the log's order."""

from collections.abc import Iterator
from dataclasses import replace
from math import inf

from .. import proofs, wire
from ..record import Call
from ..wire import Json
from .feed import by_reader
from .history import History, Item
from .inboxes import has_a_vote
from .rules import Findings, Rule


def unbroken(history: History) -> Iterator[list[Call]]:
    """Each stream's batches. One that has `missed` its committee's shard begins anew."""
    for batches in by_reader(history, "notices"):
        own = wire.shard_of(batches[0].committee, history.record.trust.shards)
        run: list[Call] = []
        for batch in batches:
            notices = batch.reply["notices"]
            if not any("missed" in each for each in notices):
                run.append(batch)
                continue
            for notice in notices:
                if "missed" not in notice:
                    run.append(replace(batch, reply={"notices": [notice]}))
                elif notice["missed"]["shard"] == own and run:
                    yield run
                    run = []
        if run:
            yield run


def check(history: History, findings: Findings) -> None:
    for batches in unbroken(history):
        stream = _Stream(history, findings, batches[0], batches[-1])
        for batch in batches:
            for notice in batch.reply["notices"]:
                stream.take(batch, notice)


class _Stream:
    def __init__(self, history: History, findings: Findings, first: Call, last: Call) -> None:
        self._history = history
        self._findings = findings
        self._committee = first.committee
        self._keys = set(first.request["keys"])
        self._epoch = 0
        self._caught_up = inf
        self._untold = {
            item.id: (opened, seen, item)
            for opened, seen, item in history.open_spans[first.committee]
            if first.received < seen.sent and opened.received < last.received
        }

    def take(self, batch: Call, notice: Json) -> None:
        [(kind, content)] = notice.items()
        if kind == "caught_up":
            self._caught_up = min(self._caught_up, batch.received)
            self._check_told_until(batch.sent, batch)
        elif kind == "epoch":
            self._take_epoch(batch, content)
        elif item := self._history.items.get(content["id"]):
            self._untold.pop(item.id, None)
            self._findings.expect(Rule.STREAM, self._concerns(item, content), batch)
            if item.first_sent > self._caught_up:
                self._check_told_until(item.first_sent, batch)

    def _take_epoch(self, batch: Call, epoch: Json) -> None:
        number = epoch["number"]
        holds = epoch["committee"] == self._committee and number >= self._epoch
        self._findings.expect(Rule.STREAM, holds and self._is_due(number), batch)
        for skipped in range(self._epoch + 1, number) if self._epoch else []:
            self._findings.expect(Rule.STREAM_MISSED, not self._is_due(skipped), batch)
        self._epoch = number

    def _holds_a_key(self, number: int) -> bool:
        epoch = self._history.epoch(self._committee, number)
        return bool(epoch and self._keys.intersection(wire.holders(epoch)))

    def _is_due(self, number: int) -> bool:
        return self._holds_a_key(number) or self._holds_a_key(number - 1)

    def _concerns(self, item: Item, notice: Json) -> bool:
        if item.is_decision:
            return (
                notice["open"]["body"] == item.body
                and proofs.is_well_signed("open", notice["open"])
                and any(has_a_vote(self._history, item, key) for key in self._keys)
            )
        proposed = item.body["next"]
        holders = wire.holders(proposed) + wire.holders(self._history.signed[proposed["parent"]])
        return bool(self._keys.intersection(holders))

    def _check_told_until(self, moment: float, batch: Call) -> None:
        """`batch` shows that the stream is past all that had been acknowledged at `moment`."""
        history = self._history
        shown, proof = history.shown_before(self._committee, moment)
        latest, _ = history.shown_before(self._committee, batch.received + 1)
        # If the keys left meanwhile, the stream may have begun after that.
        if all(map(self._holds_a_key, range(shown, latest + 1))):
            self._findings.expect(Rule.STREAM_MISSED, self._epoch >= shown, batch, proof)
        for opened, seen, item in list(self._untold.values()):
            if opened.received < moment:
                del self._untold[item.id]
                idle = self._keys - item.voted("approve", batch) - item.voted("reject", batch)
                due = (
                    batch.received < seen.sent
                    and not history.losses_between(opened, seen)
                    and any(has_a_vote(history, item, key) for key in idle)
                )
                self._findings.expect(Rule.STREAM_MISSED, not due, batch, opened, seen)
