"""The promises, each split into rules that a record can break, and the count of checks made."""

from collections import defaultdict
from enum import Enum

from ..record import Call, Wait


class Rule(Enum):
    FRESH_READ = "P1", "A read shows every epoch that was shown before it was sent"
    FRESH_LIST = "P1", "So does a list of committees, or it names the shard as unreachable"
    FRESH_VERDICT = "P1", "So does a refusal that names the live epoch, and a pending proposal"
    WHOLE_EPOCH = "P2", "Every epoch shown equals one that was signed, field for field"
    ONE_CHAIN = "P3", "Every number and hash shown is on one chain without gaps"
    PROPOSAL_FATE = "P3", "A proposal is executed only if it is that chain's link, else stale"
    STALE_REFUSED = "P3", "A proposal against a replaced epoch is never accepted"
    WINNER_RETRIED = "P3", "A retried winner says executed"
    ONE_JUDGE = "P4", "A decision keeps the epoch that it captured"
    TALLY = "P4", "Its weights, threshold and outcome follow from that epoch and the votes sent"
    REMOVED_COUNTS = "P4", "A member who was removed since still votes on it"
    MEMBER_COUNTS = "P4", "So does every other voter of that epoch"
    NEWCOMER_REFUSED = "P4", "No newcomer does, and no vote signed for another epoch"
    FINAL = "P4", "An outcome never changes"
    FRESH_CAPTURE = "P5", "A new decision captures every epoch shown before it was sent"
    REMOVED_REFUSED = "P5", "A signer removed by then cannot vote on it"
    OPENER = "P5", "Only an opener of that epoch opens it, and not while it is frozen"
    ITEM_KEPT = "D", "An acknowledged open, proposal or outcome is in every later answer"
    VOTE_KEPT = "D", "So is an acknowledged vote"
    LISTED = "D", "Pending lists and histories leave nothing out"
    INTERRUPTED = "D", "Only a shard that lost most disks says interrupted, and that is final"
    REFUSAL = "Replies", "What was only refused, or never sent, has no effect"
    REPLY_FORM = "Replies", "A reply is done, refused or unknown, with a documented code"
    EVENT_ORDER = "W", "Events come once and in order, and a cursor means the same on all nodes"
    EVENT_MISSED = "W", "A watch from a list's cursor misses no epoch, open or outcome"
    CHAIN_PROOF = "Proofs", "Every link and chain receipt verifies"
    CERTIFICATE = "Proofs", "Every certificate verifies"
    SERVICE = "Service", "What should go on does, and the fleet recovers, each within 45 s"

    @property
    def promise(self) -> str:
        return self.value[0]

    @property
    def text(self) -> str:
        return self.value[1]


Evidence = Call | Wait


class Findings:
    def __init__(self) -> None:
        self.checked_at: defaultdict[Rule, list[float]] = defaultdict(list)
        self.breaches: defaultdict[Rule, list[list[Evidence]]] = defaultdict(list)

    def expect(self, rule: Rule, holds: object, subject: Evidence, *earlier: Call | None) -> None:
        """Counts one check of `subject`. `earlier` are the calls that it must agree with."""
        self.checked_at[rule].append(subject.sent if isinstance(subject, Call) else subject.start)
        if not holds:
            self.breaches[rule].append([subject, *filter(None, earlier)])
