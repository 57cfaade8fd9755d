"""A client and offline verifier for Quorate. Start with `Client`, or with `verify_chain`."""

from .audit import Audit, Coverage, verify_audit
from .client import Client
from .cluster import Cluster
from .committee import Committee
from .encoding import from_json, shard_of, to_json
from .envelopes import Batch, Passkey, Wallet
from .epochs import Clause, Config, Epoch, Guardian, Member, RecoveryQuorum, Rule, Safeguards
from .errors import (
    CursorExpired,
    Failure,
    Held,
    Interrupted,
    Invalid,
    NotFound,
    PastRetention,
    QuorateError,
    ReferenceTaken,
    Refused,
    Stale,
    StillOpen,
    Unknown,
    Unrecognized,
    UnrecognizedWarning,
)
from .feed import Feed, FeedPage
from .items import Decision, Rotation
from .keys import PrivateKey, Signer, load_public_key
from .lists import History, Listing
from .messages import (
    Approved,
    Endorsement,
    Genesis,
    Open,
    Proposal,
    Report,
    Request,
    SignedOpen,
    SignedProposal,
    Terms,
    Vote,
)
from .position import Position
from .proofs import Certificate, Chain
from .roster import RosterHistory
from .verify import Trust, VerifiedChain, verify_certificate, verify_chain
from .views import (
    Alarm,
    DecisionView,
    Event,
    Gap,
    LiveEpoch,
    Opened,
    ProposalView,
    Reply,
    Reports,
    Tally,
)
from .watch import Pending, Watch

__all__ = [
    "Alarm",
    "Approved",
    "Audit",
    "Batch",
    "Certificate",
    "Chain",
    "Clause",
    "Client",
    "Cluster",
    "Committee",
    "Config",
    "Coverage",
    "CursorExpired",
    "Decision",
    "DecisionView",
    "Endorsement",
    "Epoch",
    "Event",
    "Failure",
    "Feed",
    "FeedPage",
    "Gap",
    "Genesis",
    "Guardian",
    "Held",
    "History",
    "Interrupted",
    "Invalid",
    "Listing",
    "LiveEpoch",
    "Member",
    "NotFound",
    "Open",
    "Opened",
    "Passkey",
    "PastRetention",
    "Pending",
    "Position",
    "PrivateKey",
    "Proposal",
    "ProposalView",
    "QuorateError",
    "RecoveryQuorum",
    "ReferenceTaken",
    "Refused",
    "Reply",
    "Report",
    "Reports",
    "Request",
    "RosterHistory",
    "Rotation",
    "Rule",
    "Safeguards",
    "SignedOpen",
    "SignedProposal",
    "Signer",
    "Stale",
    "StillOpen",
    "Tally",
    "Terms",
    "Trust",
    "Unknown",
    "Unrecognized",
    "UnrecognizedWarning",
    "VerifiedChain",
    "Vote",
    "Wallet",
    "Watch",
    "from_json",
    "load_public_key",
    "shard_of",
    "to_json",
    "verify_audit",
    "verify_certificate",
    "verify_chain",
]
