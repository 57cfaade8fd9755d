"""Finds what a watch missed, from the history and the chain, once its cursor has expired."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from msgspec import to_builtins

from .errors import (
    CursorExpired,
    Interrupted,
    NotFound,
    PastRetention,
    Refused,
    Unknown,
    Unrecognized,
)
from .lists import Links, item_pages
from .messages import DecisionOutcome, Link, ProposalOutcome
from .novel import warn_of
from .position import Item, Memory, Stage, generation_of, tag_at
from .streams import Live, Stream
from .views import Alarm, Cursor, DecisionView, Event, EventPage, Gap, ItemView, ProposalView


@dataclass
class Recovered:
    events: list[Event]
    """Openings and alarms, then epochs, then endings. The watcher may have heard some of them."""
    start: EventPage
    """Where the shard stood before anything was read."""
    time_ms: int
    """The shard's time once all was read."""
    epochs: Live
    rewound: list[str]
    """Committees whose chain lacks the epoch that was heard of. None of theirs counts as heard."""
    reopened: list[str]
    """Items that the watcher has heard the end of, and that a rollback has opened again."""
    lost: list[str]
    """Items whose outcome the service no longer has."""
    missed: CursorExpired | None


def _has(links: Links, live: Live, number: int, hash: str | None) -> bool:
    """Whether the chain has an epoch with that number, and with that hash if one is known."""
    last, last_hash = live.get(links.committee, (0, ""))
    if hash is None or number > last:
        return number <= last
    return hash == (last_hash if number == last else links.link(number, last - number).epoch.hash)


class Recovery:
    def __init__(self, stream: Stream, expired: Cursor, memory: Memory) -> None:
        self._stream, self._memory = stream, memory.copy()
        self._bookmark = memory.bookmark or f"0.{expired.generation}.0.{memory.since_ms}"
        self._transport = stream.client.transport
        self._openings: list[Event] = []
        self._activations: list[Event] = []
        self._endings: list[Event] = []
        self._lost: list[str] = []
        self._reopened: list[str] = []

    def run(self) -> Recovered:
        # The new cursor comes first, so that whatever the lists are too early for follows it.
        start = self._stream.events()
        try:
            return self._find_all(start)
        except Refused:
            # A rollback takes away epochs that were live when the reading began.
            self._end_of(start)
            raise

    def _end_of(self, start: EventPage) -> EventPage:
        end = self._stream.events()
        if tag_at(end.bookmark) != tag_at(start.bookmark):
            raise Unknown("incomplete", "the shard restarted again while its history was read")
        return end

    def _find_all(self, start: EventPage) -> Recovered:
        stream, memory = self._stream, self._memory
        self._cursor = start.cursor
        live, concerned = stream.live_epochs()
        self._since = stream.locate(self._bookmark)
        has_lost = self._since.gap == "loss"
        rewound = [name for name in memory.epochs if name not in live]
        views: dict[str, list[ItemView]] = defaultdict(list)
        for view in stream.open_items(concerned):
            views[view.committee].append(view)
        remembered: dict[str, dict[str, Item]] = defaultdict(dict)
        for id, item in memory.items.items():
            if item.stage != "ended":
                remembered[item.committee][id] = item
        for name in sorted(live.keys() | views.keys() | remembered.keys()):
            links = Links(self._transport, name)
            number = live[name][0] if name in live else 0
            try:
                told, hash = memory.epochs.get(name, 0), memory.hash_of(name)
                if told and ((has_lost and not hash) or not _has(links, live, told, hash)):
                    memory.forget_epochs(name)
                    rewound.append(name)
                was_concerned = self._find_epochs(links, number)
                if was_concerned or name in concerned or name in views or name in remembered:
                    self._find_items(links, live, views[name], remembered[name])
            except Unrecognized as why:
                warn_of(f"what the watch missed of {name}", why)
        events = [*self._openings, *self._activations, *self._endings]
        end = self._end_of(start)
        missed = self._missed(end.time_ms)
        return Recovered(
            events, start, end.time_ms, live, rewound, self._reopened, self._lost, missed
        )

    def _find_epochs(self, links: Links, live: int) -> bool:
        """Says whether any new epoch, or the one before it, concerned the stream."""
        found = False
        for number in range(self._memory.epochs.get(links.committee, 0) + 1, live + 1):
            link = links.link(number, ahead=live - number)
            if self._stream.concerns(links.epoch(n) for n in (number, number - 1) if n > 0):
                found = True
                if self._memory.surveyed or not self._is_old(link):
                    name, epoch_hash = links.committee, link.epoch.hash
                    self._activations.append(
                        Event(self._cursor, name, number, epoch_hash, "epoch_activated")
                    )
        return found

    def _is_old(self, link: Link) -> bool:
        """A link with no time did not wait, so it was made before its proposal's deadline."""
        rotation = link.rotation
        if link.activated_ms is not None:
            return link.activated_ms < self._memory.since_ms
        return bool(rotation and rotation.proposal.body.terms.deadline_ms < self._memory.since_ms)

    def _find_items(
        self, links: Links, live: Live, pending: list[ItemView], unended: dict[str, Item]
    ) -> None:
        is_gone = links.committee not in live and not pending
        for view in () if is_gone else self._views(links, live, pending):
            unended.pop(view.id, None)
            known = self._memory.items.get(view.id)
            if known and known.stage == "ended" and view.outcome == "open":
                self._reopened.append(view.id)
            if known or self._is_new(view):
                stage: Stage = "due"
            elif self._was_unlisted(view, links):
                stage = "open"
            else:
                continue
            if self._stream.has(view, links):
                self._tell_of(view, Item.of(view, stage))
        for id, item in unended.items():
            if _has(links, live, item.epoch, item.epoch_hash):
                self._look_up(links, id, item)
            else:
                self._lost.append(id)

    def _views(self, links: Links, live: Live, pending: list[ItemView]) -> Iterator[ItemView]:
        """What is open, then the history as far back as anything new can lie."""
        yield from pending
        committee, since_ms = links.committee, self._memory.since_ms
        if not self._memory.surveyed:
            # The network's limit on lives says nothing here, since it may have been another then.
            last = live[committee][0] if committee in live else 0
            epochs = (links.link(number, last - number).epoch for number in range(1, last + 1))
            since_ms -= max((epoch.config.max_life_ms for epoch in epochs), default=since_ms)
        start_ms = min(since_ms, self._since.from_ms)
        for page in item_pages(self._transport, f"/committees/{committee}/history", start_ms):
            yield from page.items

    def _is_new(self, view: ItemView) -> bool:
        """Whether an item that the watcher does not remember may be news to it."""
        since, generation = self._since, generation_of(view.id)
        if view.outcome == "open" or generation in since.generations[1:] or not since.generations:
            return True
        if self._memory.surveyed and generation != since.generations[0]:
            return False
        if isinstance(view, DecisionView):
            return view.opened_ms >= since.shared_ms
        # A proposal shows no opening time.
        proposal, told = view.proposal.body, self._memory.epochs.get(view.committee, 0)
        return proposal.terms.submit_by_ms >= since.shared_ms and proposal.next.number > told

    def _was_unlisted(self, view: ItemView, links: Links) -> bool:
        """Whether an old item may have been open at the start, where only a survey would show."""
        memory = self._memory
        return (
            not memory.surveyed
            and view.deadline_ms >= memory.since_ms
            and not self._stream.would_list(view, links.epoch(Item.of(view, "due").epoch))
        )

    def _look_up(self, links: Links, id: str, item: Item) -> None:
        path = f"/committees/{item.committee}/{item.subject}s/{id}"
        try:
            view: ItemView = (
                self._transport.get(path, DecisionView)
                if item.subject == "decision"
                else self._transport.get(path, ProposalView)
            )
            self._tell_of(view, item)
        except Interrupted:
            lock = item.lost_lock(links.epoch(item.epoch)) if item.subject == "proposal" else None
            self._tell(id, item, "interrupted", [Alarm("interrupted", lock)] if lock else [])
        except (PastRetention, NotFound):
            self._lost.append(id)

    def _tell_of(self, view: ItemView, item: Item) -> None:
        alarms = view.alarms if isinstance(view, ProposalView) else []
        self._tell(view.id, item, view.outcome, alarms)

    def _tell(
        self, id: str, item: Item, outcome: DecisionOutcome | ProposalOutcome, alarms: list[Alarm]
    ) -> None:
        if item.stage == "due":
            self._openings.append(item.event(id, "open", self._cursor))
        self._openings.extend(item.alarm(id, alarm, self._cursor) for alarm in alarms)
        if outcome != "open":
            self._endings.append(item.event(id, outcome, self._cursor))

    def _missed(self, now_ms: int) -> CursorExpired | None:
        """It asks again, since what was dropped while the history was read is missing too."""
        since = self._stream.locate(self._bookmark)
        gap = Gap(since.from_ms, now_ms, since.gap or "restart")
        holes = [gap] if gap.is_certain else []
        if not (holes or self._lost):
            return None
        message = "some of what happened since this position is lost, or past the retention"
        details = {"gaps": to_builtins(holes), "ids": self._lost}
        return CursorExpired("cursor_expired", message, details)
