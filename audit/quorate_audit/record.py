"""The record of one run: all that the checks may look at. Times are seconds since 1970."""

import gzip
import json
import lzma
import time
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Literal, get_args

from .wire import Json

VERSION = 3
WRITES = ("found", "open", "propose", "vote", "report", "enact")
HELD = 11
"""The exit code of an executor that holds approvals."""
NAME_PREFIX = "audit-"
"""Tells the recorded committees from the fleet's and the bench's, and sorts before both."""
LOCKED_PREFIX = "locked-"
"""Of committees that exist for one long wait, which only L judges."""
REFERENCED_PREFIX = "referenced-"
"""Of committees whose opens carry references, which only U judges."""
REPORTED_PREFIX = "reported-"
"""Of committees that reports freeze, which only the rules of reports judge."""
HELD_PREFIX = "held-"
"""Of committees that each have one hold or none, which only the rules of recorded holds judge."""
FOUNDED_PREFIX = "founded-"
"""Of committees that exist for their founding, which only its rules judge."""
TENANT_PREFIX = "tenant-"
"""Of the committees that named credentials found, which only I and the rules of access judge."""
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
    surface: str = "http"
    """Or `batch`, `grpc` or `stream`, whose answers are noted as HTTP would give them."""
    grpc_status: str | None = None
    token: str | None = None
    """What was presented in place of the valid token, if anything was. Empty for no token."""
    credential: str = ""
    """The name of the credential that was presented, unless it was the load's own."""
    reader: str = ""
    """The same for all pages of one reader of the feed, and all batches of one inbox stream."""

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

    @property
    def is_not_admitted(self) -> bool:
        return isinstance(self.reply, dict) and self.reply.get("code") == "not_admitted"

    @property
    def is_not_on_record(self) -> bool:
        """Whether the shard lacks the item, and cannot tell if it is lost or has yet to come."""
        return self._is_unsettled_as("not on record")

    @property
    def is_deferred(self) -> bool:
        """Whether it is a revoked key's approval, which may yet count at the deadline."""
        return self.kind == "vote" and self._is_unsettled_as("kept until the deadline")

    def _is_unsettled_as(self, words: str) -> bool:
        is_unsettled = isinstance(self.reply, dict) and self.reply.get("code") == "unsettled"
        return is_unsettled and words in self.reply["details"]["reason"]


@dataclass(slots=True)
class Trust:
    """What a verifier takes from `cluster.toml`. It is noted again whenever nodes join."""

    network: str
    node_keys: list[str]
    shards: int
    clock_lead_s: float = 0.0
    """How far the nodes' clocks may be ahead of the check's, as its user measured them."""
    restores: list[str] = field(default_factory=list)
    """The ids by which the fleet has gone since it was restored."""


@dataclass(slots=True)
class Fault:
    """One fault, from before it strikes until the cluster has recovered and been read again."""

    name: str
    start: float
    end: float


@dataclass(slots=True)
class Upset:
    """What was done to most replicas of these shards. Nothing else earns a shard an allowance."""

    kind: Literal["restart", "loss", "restore", "clocks"]
    """A `loss` is of most of a shard's disks, and a `restore` of most of the fleet's."""
    shards: list[int]
    start: float
    end: float
    kept_until: float = 0.0
    """The disks that came back hold all that was acknowledged by then."""
    forked: list[str] = field(default_factory=list)
    """The committees whose rotations a restore undid. Only F is left to them."""
    struck: float = 0.0
    """When the last node was killed. What was sent later cannot have been lost."""
    ahead_s: float = 0.0
    """How far ahead `clocks` were set."""


@dataclass(slots=True)
class Wait:
    """Something that the documents say will happen, and whether it did."""

    what: str
    start: float
    end: float
    happened: bool


@dataclass(slots=True)
class Retention:
    """The order to keep ended items for only this long was given at `start`."""

    seconds: float
    start: float


@dataclass(slots=True)
class Errand:
    """One open through a shipped client: what the client said, and what came of it in the end."""

    client: str
    plot: str
    start: float
    said: str
    """`done`, `refused` or `unknown`."""
    decisions: int
    output: str


@dataclass(slots=True)
class Watch:
    """What `quorate watch` printed. It was off from `start` to `end`, and then caught up."""

    committee: str
    start: float
    end: float
    events: list[Json]


@dataclass(slots=True)
class Execution:
    """One life of `quorate executor`. All lives with one `state` come in order."""

    state: str
    start: float
    long_lived: bool
    exit_code: int | None
    """`None` if it was killed. Otherwise it ran with `--once`."""
    lines: list[Json]
    """What its program was given."""
    released: list[str] = field(default_factory=list)
    """The ids that it held at its end, and that an operator then released."""
    end: float = 0.0
    """After that release."""


@dataclass(slots=True)
class Gate:
    """How `quorate decision wait` ended, or a payment that Python's feed gave. 0 means pay."""

    client: str
    item: str
    start: float
    end: float
    exit_code: int | None
    output: str


@dataclass(slots=True)
class LateWatch:
    """The causes of a proposal's alarms, and those that a later watch gave its program."""

    committee: str
    plot: str
    start: float
    due: list[str]
    heard: list[str]


@dataclass(slots=True)
class Verdict:
    """A decision that only `quorate signer` votes on: what its policy says, and how it ended."""

    start: float
    policy: str
    outcome: str


@dataclass(slots=True)
class Export:
    """What `quorate audit export` wrote, and `quorate verify` accepted."""

    committee: str
    start: float
    lines: list[Json]


@dataclass(slots=True)
class Credentials:
    """The content of the credentials file, less its tokens, from `start` on."""

    start: float
    named: Json


@dataclass(slots=True)
class Crowding:
    """Under these limits, one credential took all that it could get."""

    start: float
    end: float
    limits: dict[str, int]
    hostile: list[str]
    """The keys that signed its excesses."""


@dataclass(slots=True)
class Backup:
    """It was made from `start` to `end`. Clients met the restored fleet from `restored` on."""

    start: float
    end: float
    restored: float
    proved: dict[str, int]
    """By committee, the last epoch of the chain that the restored fleet was shown."""


@dataclass(slots=True)
class Outage:
    """From a power cut until the write-off was ordered, the `absent` nodes stayed off."""

    start: float
    end: float
    absent: list[int]
    named: list[int]
    """Those that `status` advised writing off."""
    status: str


@dataclass(slots=True)
class Command:
    """One that the documents say succeeds, or is refused."""

    purpose: str
    start: float
    exit_code: int | None
    output: str


@dataclass(slots=True)
class Hold:
    """When a committee's hold was asked for and reported, and likewise its pardon."""

    committee: str
    asked: float = inf
    reported: float = inf
    pardon_asked: float = inf
    pardon_reported: float = inf


@dataclass(slots=True)
class Overload:
    """The nodes were offered too much from `start` on. By `end` they had long recovered."""

    start: float
    end: float


@dataclass(slots=True)
class Layout:
    """Where the status put each shard that was not moving, by the zones of its nodes."""

    start: float
    replicas: list[list[str]]
    leaders: list[str]
    leading: list[str]
    """The leading zones that ran, if the fleet had had the time to follow them."""
    was_short_of_cpu: bool = False
    """Whether the nodes had just spent much of their time waiting for cores."""


@dataclass(slots=True)
class Excuses:
    """Whom the status excused, in a fleet of one zone, and who had been silenced."""

    start: float
    nodes: int
    excused: list[int]
    silent: list[int]


Entry = (
    Call
    | Trust
    | Fault
    | Upset
    | Wait
    | Retention
    | Errand
    | Watch
    | Execution
    | Gate
    | LateWatch
    | Verdict
    | Export
    | Credentials
    | Crowding
    | Backup
    | Outage
    | Command
    | Hold
    | Overload
    | Layout
    | Excuses
)
_ENTRY_TYPES = {kind.__name__: kind for kind in get_args(Entry)}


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
    upsets: list[Upset] = field(default_factory=list)
    retentions: list[Retention] = field(default_factory=list)
    watches: list[Watch] = field(default_factory=list)
    errands: list[Errand] = field(default_factory=list)
    waits: list[Wait] = field(default_factory=list)
    executions: list[Execution] = field(default_factory=list)
    gates: list[Gate] = field(default_factory=list)
    late_watches: list[LateWatch] = field(default_factory=list)
    verdicts: list[Verdict] = field(default_factory=list)
    exports: list[Export] = field(default_factory=list)
    credentials: list[Credentials] = field(default_factory=list)
    crowdings: list[Crowding] = field(default_factory=list)
    backups: list[Backup] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    holds: list[Hold] = field(default_factory=list)
    overloads: list[Overload] = field(default_factory=list)
    layouts: list[Layout] = field(default_factory=list)
    excuses: list[Excuses] = field(default_factory=list)

    @staticmethod
    def load(path: Path) -> "Record":
        with (lzma if path.suffix == ".xz" else gzip).open(path, "rt") as file:
            if json.loads(next(file)) != {"version": VERSION}:
                raise ValueError(f"{path} is not a record of version {VERSION}")
            entries = [_ENTRY_TYPES[kind](**fields) for kind, fields in map(json.loads, file)]
        return Record(
            trust=[entry for entry in entries if isinstance(entry, Trust)][-1],
            calls=[entry for entry in entries if isinstance(entry, Call)],
            faults=[entry for entry in entries if isinstance(entry, Fault)],
            upsets=[entry for entry in entries if isinstance(entry, Upset)],
            retentions=[entry for entry in entries if isinstance(entry, Retention)],
            watches=[entry for entry in entries if isinstance(entry, Watch)],
            errands=[entry for entry in entries if isinstance(entry, Errand)],
            waits=[entry for entry in entries if isinstance(entry, Wait)],
            executions=[entry for entry in entries if isinstance(entry, Execution)],
            gates=[entry for entry in entries if isinstance(entry, Gate)],
            late_watches=[entry for entry in entries if isinstance(entry, LateWatch)],
            verdicts=[entry for entry in entries if isinstance(entry, Verdict)],
            exports=[entry for entry in entries if isinstance(entry, Export)],
            credentials=[entry for entry in entries if isinstance(entry, Credentials)],
            crowdings=[entry for entry in entries if isinstance(entry, Crowding)],
            backups=[entry for entry in entries if isinstance(entry, Backup)],
            outages=[entry for entry in entries if isinstance(entry, Outage)],
            commands=[entry for entry in entries if isinstance(entry, Command)],
            holds=[entry for entry in entries if isinstance(entry, Hold)],
            overloads=[entry for entry in entries if isinstance(entry, Overload)],
            layouts=[entry for entry in entries if isinstance(entry, Layout)],
            excuses=[entry for entry in entries if isinstance(entry, Excuses)],
        )
