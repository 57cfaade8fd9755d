"""Vetoes that wait for no chain.

Nodes read chains from their disks, and a time lock runs on while those are slow.
"""

from __future__ import annotations

from dataclasses import dataclass, field
from typing import TYPE_CHECKING, cast

from .epochs import Epoch
from .keys import Signer, signature_by
from .messages import Vote, unsent, vote_message
from .views import ProposalView

if TYPE_CHECKING:
    from .client import Client


@dataclass(frozen=True)
class Vetoable:
    """A proposal that has to wait. Its id was recomputed, and it names the genesis that you gave.

    No chain was read, so it takes only a veto, which counts nowhere if the proposal is false.
    """

    client: Client = field(compare=False, repr=False)
    seen: ProposalView
    """How it stood when it was read. Its votes and its lock are the server's word."""

    @property
    def id(self) -> str:
        return self.seen.id

    @property
    def next(self) -> Epoch:
        return self.seen.proposal.body.next

    def sign_veto(self, signer: Signer) -> Vote:
        """Signs without sending, for `Client.batch`."""
        message = vote_message("proposal", self.next.parent, self.id, "veto")
        vote = Vote(
            committee=self.next.committee,
            subject="proposal",
            id=self.id,
            epoch_hash=self.next.parent,
            choice="veto",
            voter=signer.public_key,
            signature=signature_by(signer, message, None),
        )
        return unsent(vote)

    def veto(self, signer: Signer) -> ProposalView:
        return cast(ProposalView, self.client.submit(self.sign_veto(signer)))
