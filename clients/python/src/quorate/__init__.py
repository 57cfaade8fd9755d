"""A client and offline verifier for Quorate. Start with `Client`, or with `verify_chain`."""

from .audit import Audit, verify_audit
from .client import Client, Listing
from .cluster import Cluster
from .committee import Committee
from .encoding import from_json, shard_of, to_json
from .epochs import Config, Epoch, Member
from .errors import (
    CursorExpired,
    Failure,
    Invalid,
    NotFound,
    QuorateError,
    Refused,
    Stale,
    StillOpen,
    Unknown,
)
from .items import Decision, Rotation
from .keys import PrivateKey, Signer, load_public_key
from .messages import (
    Certificate,
    Chain,
    Endorsement,
    Genesis,
    Open,
    Proposal,
    Request,
    SignedOpen,
    SignedProposal,
    Terms,
    Vote,
)
from .verify import Trust, VerifiedChain, verify_certificate, verify_chain
from .views import DecisionView, Event, LiveEpoch, Opened, ProposalView, Reply, Tally
from .watch import Pending, Position, Watch

__all__ = [
    "Audit",
    "Certificate",
    "Chain",
    "Client",
    "Cluster",
    "Committee",
    "Config",
    "CursorExpired",
    "Decision",
    "DecisionView",
    "Endorsement",
    "Epoch",
    "Event",
    "Failure",
    "Genesis",
    "Invalid",
    "Listing",
    "LiveEpoch",
    "Member",
    "NotFound",
    "Open",
    "Opened",
    "Pending",
    "Position",
    "PrivateKey",
    "Proposal",
    "ProposalView",
    "QuorateError",
    "Refused",
    "Reply",
    "Request",
    "Rotation",
    "SignedOpen",
    "SignedProposal",
    "Signer",
    "Stale",
    "StillOpen",
    "Tally",
    "Terms",
    "Trust",
    "Unknown",
    "VerifiedChain",
    "Vote",
    "Watch",
    "from_json",
    "load_public_key",
    "shard_of",
    "to_json",
    "verify_audit",
    "verify_certificate",
    "verify_chain",
]
