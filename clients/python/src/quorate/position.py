"""Where a watch stands, and what it must remember to find what it missed.

A topic, which is a committee or a key's inbox, is made of streams: one for a committee, and one for
each shard of an inbox. A shard holds only its latest events, and none from before most of it
restarted, so a cursor alone is not enough.
"""

from __future__ import annotations

from hashlib import sha256
from typing import Literal

from msgspec import UNSET, Struct, UnsetType, json
from msgspec.structs import astuple, replace

from .encoding import Hash, Id, Name, PublicKey
from .epochs import Epoch
from .errors import Invalid
from .messages import DecisionOutcome, ProposalOutcome, Subject
from .views import Alarm, Changed, Cursor, DecisionView, Event, Gap, ItemChange, ItemView, LockView

Stage = Literal["due", "open", "ended"]
"""How much of an item the watcher has heard. Of one that is `due`, not even that it opened."""


Heard = tuple[tuple[str, int], ...]
"""The cause of each alarm that was heard, with the weight if it was a veto."""


def _with(heard: Heard, alarm: Alarm) -> Heard | None:
    """Nothing, unless the alarm is news."""
    levels = dict(heard)
    level = alarm.lock.veto_weight if alarm.cause == "veto" else 1
    if level <= levels.get(alarm.cause, 0):
        return None
    levels[alarm.cause] = level
    return tuple(levels.items())


class Item(Struct, frozen=True, array_like=True):
    committee: Name
    subject: Subject
    epoch: int
    epoch_hash: Hash
    stage: Stage
    keep_until_ms: int = 0
    """Until then, an item that has ended could be taken for a new one."""
    alarms: Heard = ()

    @classmethod
    def of(cls, view: ItemView, stage: Stage) -> Item:
        if isinstance(view, DecisionView):
            return cls(view.committee, "decision", view.tally.epoch, view.epoch_hash, stage)
        next = view.proposal.body.next
        return cls(view.committee, "proposal", next.number - 1, next.parent, stage)

    @classmethod
    def told_by(cls, event: Event, subject: Subject, stage: Stage) -> Item:
        return cls(event.committee, subject, event.epoch, event.epoch_hash, stage)

    def event(self, id: str, outcome: DecisionOutcome | ProposalOutcome, cursor: Cursor) -> Event:
        change = Changed(ItemChange(self.subject, id, outcome))
        return Event(cursor, self.committee, self.epoch, self.epoch_hash, change)

    def alarm(self, id: str, alarm: Alarm, cursor: Cursor) -> Event:
        """It shows the outcome that the proposal had when the alarm was raised."""
        event = self.event(id, "interrupted" if alarm.cause == "interrupted" else "open", cursor)
        return replace(event, alarm=alarm)

    def lost_lock(self, parent: Epoch) -> LockView | None:
        """What is known of the lock of a proposal that the shard has lost."""
        heard, safeguards = dict(self.alarms), parent.config.safeguards
        if self.subject != "proposal" or not safeguards:
            return None
        guardians = safeguards.recovery if "recovery" in heard else None
        delay_ms = guardians.delay_ms if guardians else safeguards.rotation_delay_ms
        vetoes = (heard.get("veto", 0), safeguards.veto_threshold)
        return LockView(bool(guardians), delay_ms, None, *vetoes) if delay_ms else None


class Memory(Struct, forbid_unknown_fields=True):
    """What a watcher has heard of one stream."""

    since_ms: int = 0
    """By the shard's time, whatever opened earlier has been heard of, or came before the watch."""
    surveyed: bool = False
    """Whether `epochs` is known, and `items` holds everything that is open."""
    epochs: dict[Name, int] = {}
    items: dict[Id, Item] = {}
    gaps: tuple[Gap, ...] = ()
    """Releases up to 0.7.0 filled it, and their checksums cover it."""
    scope: int | None = None
    """That of its pages, which must not change."""
    hashes: dict[Name, Hash] | UnsetType = UNSET
    """Of `epochs`, since a restore can give a number to another. Release 0.3.0 saved none."""
    early: dict[Id, Heard] | UnsetType = UNSET
    """Alarms that were heard ahead of their turn. It is replaced, and never changed in place."""
    bookmark: str | UnsetType = UNSET
    """The shard's place at `since_ms`. Releases up to 0.7.0 saved none."""

    def copy(self) -> Memory:
        hashes = dict(self.hashes or {})
        return replace(self, epochs=dict(self.epochs), items=dict(self.items), hashes=hashes)

    def hash_of(self, committee: str) -> str | None:
        return (self.hashes or {}).get(committee)

    def add_epoch(self, committee: str, number: int, hash: str) -> bool:
        """Says whether it is new."""
        told = self.epochs.get(committee, 0)
        if number >= told:
            self.hashes = self.hashes or {}
            self.epochs[committee], self.hashes[committee] = number, hash
        return number > told

    def forget_epochs(self, committee: str) -> None:
        self.epochs.pop(committee, None)
        (self.hashes or {}).pop(committee, None)

    def admit(self, event: Event, time_ms: int) -> bool:
        """Remembers an event, and says whether it is new. It happened no later than `time_ms`."""
        if event.change == "unrecognized" or event.reported:
            return True
        if not (change := event.item):
            return self.add_epoch(event.committee, event.epoch, event.epoch_hash)
        if event.alarm:
            return self._admit_alarm(
                change.id, Item.told_by(event, "proposal", "open"), event.alarm
            )
        stage: Stage = "open" if change.outcome == "open" else "ended"
        if (known := self.items.get(change.id)) and known.stage in (stage, "ended"):
            return False
        if change.subject == "proposal":
            # It shows no opening time, so only its time to submit tells that it is old.
            time_ms = max(time_ms, submit_by_ms(change.id))
        item = Item.told_by(event, change.subject, stage)
        self.items[change.id] = replace(item, keep_until_ms=time_ms)
        return True

    def _admit_alarm(self, id: str, if_unknown: Item, alarm: Alarm) -> bool:
        item = self.items.get(id, if_unknown)
        if item.stage == "ended" or not (heard := _with(item.alarms, alarm)):
            return False
        self.items[id] = replace(item, alarms=heard)
        return bool(_with((self.early or {}).get(id, ()), alarm))

    def admit_early(self, id: str, alarm: Alarm) -> bool:
        """Remembers an alarm of a proposal that is open now, and says whether it is new."""
        item, early = self.items.get(id), self.early or {}
        if item and item.stage != "ended" and not _with(item.alarms, alarm):
            return False
        if heard := _with(early.get(id, ()), alarm):
            self.early = early | {id: heard}
        return bool(heard)

    def advance(self, since_ms: int, bookmark: str) -> None:
        self.since_ms, self.bookmark, self.gaps = since_ms, bookmark, ()
        self.items = {
            id: item
            for id, item in self.items.items()
            if item.stage != "ended" or item.keep_until_ms >= since_ms
        }

        def may_come(id: str) -> bool:
            item = self.items.get(id)
            return item.stage != "ended" if item else submit_by_ms(id) >= since_ms

        self.early = {id: it for id, it in (self.early or {}).items() if may_come(id)} or UNSET


class Position(Struct, frozen=True, forbid_unknown_fields=True):
    """Where a watch stands. Save it with `to_json`; it works on any node and in any process."""

    cursors: tuple[Cursor, ...]
    committee: Name | None = None
    key: PublicKey | None = None
    version: Literal[1, 2] = 2
    memories: tuple[Memory, ...] = ()
    """One for each cursor. Version 1 has none."""
    network: Hash | None = None
    checksum: str | None = None
    """Of all the rest. Release 0.2.0 saved neither of these two."""

    def __post_init__(self) -> None:
        if (self.committee is None) == (self.key is None) or not self.cursors:
            raise Invalid("a position has cursors, and either a committee or a key")
        if len(self.memories) not in (0, len(self.cursors)):
            raise Invalid("a position has one memory for each cursor")
        if self.checksum is not None and self.checksum != self._digest():
            raise Invalid("the position is damaged: its checksum does not match")

    def sealed(self, network: str) -> Position:
        named = replace(self, network=network, checksum=None)
        return replace(named, checksum=named._digest())

    def _digest(self) -> str:
        return sha256(json.encode(astuple(self)[:-1], order="deterministic")).hexdigest()


def submit_by_ms(id: str) -> int:
    return int(id[64:76], 16)


def generation_of(id: str) -> int:
    return int(id[76:], 16)


def tag_at(bookmark: str) -> str:
    """The start of its generation's id."""
    return bookmark.rpartition("_")[2][:12]
