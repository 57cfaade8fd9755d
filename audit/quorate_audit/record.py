"""The record of one run: all that the checks may look at. Times are seconds since 1970."""

import gzip
import json
import time
from dataclasses import dataclass, field
from pathlib import Path

from .wire import Json

VERSION = 1
NAME_PREFIX = "audit-"
"""Tells the recorded committees from the fleet's and the bench's, and sorts before both."""
_WALL_AT_ZERO = time.time() - time.monotonic()


def now() -> float:
    """Wall time that never steps back, so that the order of two times is their real order."""
    return _WALL_AT_ZERO + time.monotonic()


@dataclass(slots=True, eq=False)
class Call:
    """One attempt at one node. `sent` is taken before it leaves, `received` after it is back."""

    kind: str
    committee: str
    item: str
    """The id of the decision or proposal that it concerns, or empty."""
    request: Json
    """The body of a write, or the parameters of a read."""
    node: int
    sent: float
    received: float = 0.0
    status: int = 0
    """The HTTP status, or 0 if no answer came."""
    reply: Json = None
    served_by: int | None = None

    @property
    def done(self) -> bool:
        return self.status == 200

    @property
    def refusal(self) -> str | None:
        refused = 400 <= self.status < 500 and isinstance(self.reply, dict)
        return str(self.reply.get("code")) if refused else None

    @property
    def settled(self) -> bool:
        return self.done or self.refusal is not None


@dataclass(slots=True)
class Trust:
    """What a verifier takes from `cluster.toml`. It is noted again whenever nodes join."""

    network: str
    node_keys: list[str]
    shards: int


@dataclass(slots=True)
class Fault:
    """One fault, from before it strikes until the cluster has recovered and been read again."""

    name: str
    start: float
    end: float


@dataclass(slots=True)
class Loss:
    """These shards lost most of their disks, which entitles them to say `interrupted`."""

    shards: list[int]
    start: float
    end: float


@dataclass(slots=True)
class Wait:
    """Something that the documents say will happen, and whether it did."""

    what: str
    start: float
    end: float
    happened: bool


Entry = Call | Trust | Fault | Loss | Wait
_ENTRY_TYPES = {kind.__name__: kind for kind in (Call, Trust, Fault, Loss, Wait)}


class Recorder:
    """Streams entries to a file of JSON lines."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "wt", compresslevel=1)  # noqa: SIM115
        print(json.dumps({"version": VERSION}), file=self._file)

    def add(self, entry: Entry) -> None:
        fields = {name: getattr(entry, name) for name in entry.__slots__}
        print(json.dumps([type(entry).__name__, fields]), file=self._file)

    def close(self) -> None:
        self._file.close()


@dataclass
class Record:
    trust: Trust
    calls: list[Call] = field(default_factory=list)
    """In the order in which they were received."""
    faults: list[Fault] = field(default_factory=list)
    losses: list[Loss] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)

    @staticmethod
    def load(path: Path) -> "Record":
        with gzip.open(path, "rt") as file:
            if json.loads(next(file)) != {"version": VERSION}:
                raise ValueError(f"{path} is not a record of version {VERSION}")
            entries = [_ENTRY_TYPES[kind](**fields) for kind, fields in map(json.loads, file)]
        return Record(
            trust=[entry for entry in entries if isinstance(entry, Trust)][-1],
            calls=[entry for entry in entries if isinstance(entry, Call)],
            faults=[entry for entry in entries if isinstance(entry, Fault)],
            losses=[entry for entry in entries if isinstance(entry, Loss)],
            waits=[entry for entry in entries if isinstance(entry, Wait)],
        )
