"""The promises, each split into rules that a record can break, and the count of checks made."""

from bisect import bisect_left
from collections import Counter, defaultdict
from enum import Enum

from ..record import (
    Call,
    Command,
    Errand,
    Excuses,
    Execution,
    Fault,
    Gate,
    LateWatch,
    Layout,
    Outage,
    Verdict,
    Wait,
    Watch,
)


class Rule(Enum):
    FRESH_READ = "P1", "A read shows every epoch that was shown before it was sent"
    FRESH_LIST = "P1", "So does a list of committees, or it names the shard as unreachable"
    FRESH_VERDICT = "P1", "So does a refusal that names the live epoch, and a pending proposal"
    WHOLE_EPOCH = "P2", "Every epoch shown equals one that was signed, field for field"
    ONE_CHAIN = "P3", "Every number and hash shown is on one chain without gaps"
    PROPOSAL_FATE = "P3", "A proposal is executed only if it is that chain's link"
    PROPOSAL_END = "P3", "It ends only as its votes, vetoes and time say"
    STALE_REFUSED = "P3", "A proposal against a replaced epoch is never accepted"
    WINNER_RETRIED = "P3", "A retried winner says executed"
    ONE_JUDGE = "P4", "A decision keeps the epoch that it captured"
    TALLY = "P4", "Its weights, threshold and outcome follow from that epoch and the votes sent"
    RULE_NAMED = "P4", "An open is taken only with a rule of that epoch, and never refused for one"
    REMOVED_COUNTS = "P4", "A member who was removed since still votes on it"
    MEMBER_COUNTS = "P4", "So does every other voter of that epoch"
    NEWCOMER_REFUSED = "P4", "No newcomer does, and no vote signed for another epoch"
    STOP = "P4", "Only its opener and the stoppers of that epoch can withdraw it, and they all can"
    FINAL = "P4", "An outcome never changes"
    FRESH_CAPTURE = "P5", "A new decision captures every epoch shown before it was sent"
    REMOVED_REFUSED = "P5", "A signer removed by then cannot vote on it"
    SEAL = "P5", "It opens under the old epoch past the new one's date only in a brief routine seal"
    OPENER = "P5", "Only an opener of that epoch opens it, and not while it is frozen"
    ITEM_KEPT = "D", "An acknowledged open, proposal or outcome is in every later answer"
    VOTE_KEPT = "D", "So is an acknowledged vote or veto"
    LISTED = "D", "Pending lists and histories leave nothing out"
    RETENTION = "D", "Nothing is past the retention before that much real time has gone by"
    REFUSAL = "R", "What was only refused, or never sent, has no effect"
    REFUSAL_FINAL = "R", "After a refusal that cannot clear, no copy takes effect, however late"
    NOT_ADMITTED = "R", "An open that was not admitted never appears"
    ADMITTED_ENDS = "D", "An open that an overloaded node took ends"
    SHELVED = "D", "An ended decision's certificate stays the same, also on the shelf"
    SHIPPED_CLIENTS = "R", "What a shipped client calls refused never runs, and nothing runs twice"
    TIMELY = "R", "A request is too late or too far ahead only if most clocks say so"
    ONE_OUTCOME = "F", "An id has one outcome, though most of its shard's disks went back"
    ONE_CAPTURE = "F", "And one captured epoch"
    NO_DENIAL = "F", "What such a shard lost reads interrupted, and never as absent"
    PRICE = "F", "Only a shard that mostly restarted says interrupted, and only as documented"
    STAYS_INTERRUPTED = "F", "What it called interrupted never runs"
    NEEDS_ID = "F", "A request that signs no generation's id is refused"
    STAMP = "F", "A founding is taken exactly if it is stamped for the present generation"
    FOUNDING_KEPT = "F", "It then gives its first result for good"
    ON_HOLD = "F", "A restore holds requests while it lasts, and a loss references until a rotation"
    GENERATION = "F", "The generation changes when most of a shard restarts, and only then"
    LOCK_DELAY = "L", "A rotation or recovery that has to wait executes only after its whole delay"
    LOCK_END = "L", "It never executes once vetoed, and is vetoed only by enough members"
    LOCK_PROOF = "L", "Its link and the receipt for its times verify"
    ALARM_HEARD = "L", "Watches and the list of alarms show each recovery, wait and veto"
    ALARM_STREAMED = "L", "So does the inbox stream of a member or guardian"
    ALARM_TRUE = "L", "Each alarm comes once, and has a true cause"
    ALARM_STANDS = "L", "A watch that begins or returns later gives its program each alarm"
    ONE_APPROVAL = "U", "At most one decision with a reference is approved"
    REFERENCE_HELD = "U", "No other opens while one is open, approved or interrupted"
    REFERENCE_GIVEN = "U", "An open gets the holder, or is refused, only as its payload says"
    REFERENCE_RETRY = "U", "A repeated open gets its first answer, also once the reference is free"
    DUPLICATE = "U", "An open that found its reference taken never opens"
    REFERENCE_READ = "U", "A read of a reference gives its latest decision"
    NEIGHBOUR = "I", "While one tenant or member is past its limits, no other is refused for one"
    NEIGHBOUR_SERVED = "I", "The others go on rotating and deciding, also through a failover"
    REMOVAL = "I", "That member's removal gets through, on the same credential"
    LIMIT = "I", "A limit holds, refuses only whoever has reached it, and is named"
    FEED_ONCE = "O", "A reader of the feed gets each outcome once, and again only after a `loss`"
    FEED_ORDER = "O", "All readers get one order, on every node"
    FEED_MISSED = (
        "O",
        "A reader at the present has every outcome shown before, or was told of a gap",
    )
    FEED_GAP = "O", "A gap has a true cause, and a restart of most of the shard is told"
    FEED_UNDONE = "O", "A reader is told of a `loss` if what it saw was rolled back"
    EXECUTOR = "O", "The executor runs every approval and nothing else, in order, across kills"
    EXECUTOR_GAP = "O", "It stops at lost outcomes, and only there"
    CLEARANCE_GIVEN = "S", "Every approval has a clearance, unless its page may lag"
    CLEARANCE_TRUE = "S", "It is that of an epoch which can have been live"
    REPORT_KEPT = "T", "A report that was taken is listed until a thaw, and no other is"
    STOP_DUE = "T", "Reports freeze at the stop threshold, not before, and not once settled"
    THAW_BARRED = "T", "A thaw is refused exactly if it leaves a report standing"
    ENACTED_WHOLE = "T", "A proposal that brings its approvals executes, or leaves no trace"
    STOP_PROOF = "T", "The links of a freeze by reports, and of its thaw, verify"
    HELD_IN_READ = "S", "After a freeze or revocation, no read, list or reply to a write says clear"
    ATTESTATION = "S", "An attestation answers its own nonce, under the signature of a node"
    HELD_IN_WAIT = "S", "Nor does a wait, even one that began before"
    HELD_IN_FEED = "S", "Nor does a page of the feed, or its stream"
    HELD_PROOF = "S", "Once a key is revoked, a held approval has no bare proof or certificate"
    HELD_BY_PYTHON = "S", "The Python client's feed gives an approval only while it is clear"
    HELD_BY_COMMAND = "S", "`decision wait` exits with 0 if it is clear, and otherwise with 11"
    NO_PAY_FROZEN = "S", "The executor pays nothing for a frozen committee"
    HOLD_KEPT = (
        "S",
        "Nor what rests on a revoked key, until a release, and it names retired keys",
    )
    HOLD_DUE = "S", "It holds nothing else"
    HOLD_RECORDED = "S", "A hold shows from its report to its pardon, though its shard is lost"
    HOLD_CAUSED = "S", "None shows before its cause or after its pardon"
    DEFERRAL = "S", "Only an approval by a key that someone has asked to revoke is deferred"
    OUTAGE_WAITS = "Outage", "After a power cut nothing is served while a node is missing"
    OUTAGE_NAMED = "Outage", "The status names exactly the missing nodes for a write-off"
    EXCUSED = "Outage", "Only silent nodes are excused, and no more than the fleet can afford"
    ZONE_SPREAD = "Z", "No zone holds most of a shard"
    ZONE_LEADS = "Z", "The first leading zone that runs leads, and each has two replicas of five"
    STREAM = "Streams", "An inbox stream shows only what concerns its keys, in the log's order"
    STREAM_MISSED = "Streams", "It misses no epoch of theirs, and nothing that they can vote on"
    SIGNER = "Streams", "The signer votes on every decision as its policy says, across kills"
    BACKUP_KEPT = "Backup", "What had ended before it began is unchanged after a restore"
    BACKUP_INTERRUPTED = "Backup", "What was open in it or came later reads interrupted, for good"
    BACKUP_PROVED = "Backup", "A later epoch that was given or proved is live from the first answer"
    BACKUP_GAP = "Backup", "Histories and the feed tell of the `loss`"
    BACKUP_AGAIN = "Backup", "Another leaves it whole, mends damage, and never replaces it by less"
    PROVING = "Backup", "A chain is proved only if it can have run, and until proving is closed"
    SIGNATURE = "Access", "A bad signature is refused, and a good one is not called bad"
    TOKEN = "Access", "A missing, wrong or retired token is refused, and the valid one is not"
    SCOPE = "Access", "A request is forbidden exactly if it is outside its credential's scope"
    SCOPED_LIST = "Access", "Lists, inboxes and the feed show only what the credential may read"
    QUOTA = "Access", "A quota holds on each node apart, and refuses only past its size"
    REPLY_FORM = "Replies", "A reply is done, refused or unknown, with a documented code"
    EVENT_ORDER = "W", "Events come once and in order, and a cursor means the same on all nodes"
    EVENT_MISSED = "W", "A watch from a list's cursor misses no epoch, open or outcome"
    CURSOR_HASH = "W", "A place has one hash, and a cursor with another has expired"
    SHIPPED_WATCH = "W", "The shipped watch prints each outcome and epoch once, across restarts"
    INBOX = "W", "An inbox lists exactly what its key can still vote on"
    INBOX_EVENTS = "W", "Its events are the committee's, and miss no decision of that key"
    CHAIN_PROOF = "Proofs", "Every link and chain receipt verifies"
    CERTIFICATE = "Proofs", "Every certificate verifies"
    FEED_PROOF = "Proofs", "So does every proof in the feed"
    EXPORT = "Proofs", "An audit export holds every decision and outcome, as its list does"
    SERVICE = "Service", "What should go on does, and the fleet recovers, each within 45 s"

    @property
    def promise(self) -> str:
        return self.value[0]

    @property
    def text(self) -> str:
        return self.value[1]


Evidence = (
    Call
    | Wait
    | Errand
    | Watch
    | Execution
    | Verdict
    | Outage
    | Command
    | Gate
    | LateWatch
    | Layout
    | Excuses
)


class Findings:
    def __init__(self) -> None:
        self.checks_made: Counter[Rule] = Counter()
        self.faults_tried: Counter[Rule] = Counter()
        self._checked_at: defaultdict[Rule, list[float]] = defaultdict(list)
        self.breaches: defaultdict[Rule, list[list[Evidence]]] = defaultdict(list)

    def expect(self, rule: Rule, holds: object, subject: Evidence, *earlier: Call | None) -> None:
        """Counts one check of `subject`. `earlier` are the calls that it must agree with."""
        self.checks_made[rule] += 1
        self._checked_at[rule].append(subject.sent if isinstance(subject, Call) else subject.start)
        if not holds:
            self.breaches[rule].append([subject, *filter(None, earlier)])

    def add(self, other: "Findings") -> None:
        self.checks_made += other.checks_made
        self.faults_tried += other.faults_tried
        for rule, breaches in other.breaches.items():
            self.breaches[rule] += breaches

    def close_record(self, faults: list[Fault]) -> None:
        """Counts the faults of one record during which each rule was checked."""
        while self._checked_at:
            rule, times = self._checked_at.popitem()
            times.sort()
            self.faults_tried[rule] += sum(
                bisect_left(times, each.start) < bisect_left(times, each.end) for each in faults
            )
