"""The entry point: founding, finding committees, the inbox, and sending signed requests."""

from __future__ import annotations

import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import timedelta
from functools import cached_property

from . import writes
from .cluster import Cluster
from .committee import Committee, chain_page
from .encoding import check_key, check_name
from .epochs import Config, Epoch
from .errors import Failure, Invalid, Unknown
from .keys import Signer
from .messages import Genesis, Request
from .transport import Transport, attempts
from .verify import verify_chain
from .views import CommitteePage, Cursor, ItemPage, Network, Reply
from .watch import PAGE, Pending, Position, Watch, all_items

SHARDS_READ_AT_ONCE = 32


@dataclass(frozen=True)
class Listing:
    """Live epochs in the order of their committees' names, on the server's word."""

    epochs: list[Epoch]
    unreachable: tuple[int, ...]
    """Shards whose committees a partial listing may lack."""


class Client:
    """Persistent connections to one network. Threads may share it.

    Each request is retried, from node to node, for `timeout` seconds. `via` is the id of the node
    to ask first, which is otherwise drawn at random. An open or a proposal is void unless it is
    signed and reaches the service in `submit_within`.
    """

    def __init__(
        self,
        cluster: Cluster | str | os.PathLike[str],
        *,
        timeout: float = 10.0,
        via: int | None = None,
        submit_within: timedelta = timedelta(seconds=60),
    ) -> None:
        if not isinstance(cluster, Cluster):
            cluster = Cluster.load(cluster)
        self.trust = cluster.trust
        self.submit_within = submit_within
        self.transport = Transport(cluster, timeout, via)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    @cached_property
    def network(self) -> Network:
        """Read once, since its limits and its number of shards never change."""
        return self.transport.get("/network", Network)

    def sign_genesis(self, name: str, config: Config, founders: Iterable[Signer]) -> Genesis:
        """Signs without sending, for `batch`."""
        return Genesis.signed(Epoch.first(self.trust.network, name, config), founders)

    def found(self, name: str, config: Config, founders: Iterable[Signer]) -> Committee:
        """Founds a committee. Every member signs, those of weight 0 too."""
        genesis = self.sign_genesis(name, config, founders)
        self.submit(genesis)
        return Committee(self, genesis.epoch)

    def committee(
        self, name: str, *, genesis: str | None = None, trusted: Epoch | None = None
    ) -> Committee:
        """Verifies a committee's chain up to its live epoch: all of it, or all after `trusted`.

        With neither `genesis` nor `trusted`, the server chooses which committee has this name.
        """
        if trusted is None:
            first = chain_page(self.transport, check_name(name), 1, 1)
            trusted = verify_chain(first, self.trust).head
        if (trusted.network, trusted.committee) != (self.trust.network, name):
            raise Invalid(f"the epoch is not one of {name} in this network")
        if genesis not in (None, trusted.genesis_hash):
            raise Invalid(f"{name} has another genesis, {trusted.genesis_hash}")
        committee = Committee(self, trusted)
        committee.refresh()
        return committee

    def committees(self, key: str | None = None, *, partial: bool = False) -> Listing:
        """All committees, or those that hold `key`. Unless `partial`, every shard must answer."""
        epochs: list[Epoch] = []
        unreachable: set[int] = set()
        after = None
        while True:
            page = self._committee_page(key and check_key(key), after, partial)
            epochs += page.epochs
            unreachable.update(page.unreachable)
            if not (after := page.next):
                return Listing(epochs, tuple(sorted(unreachable)))

    def inbox(self, key: str, *, partial: bool = False) -> Pending:
        """What `key` can still vote on, soonest deadline first.

        Unless `partial`, every shard must answer.
        """
        check_key(key)
        unreachable: list[int] = []

        def read(shard: int) -> ItemPage:
            try:
                return all_items(self.transport, f"/inbox/{key}/{shard}")
            except Unknown:
                if not partial:
                    raise
                unreachable.append(shard)
                # A watch from the very start replays the shard or expires, but skips nothing.
                return ItemPage((), (), Cursor(0, 0))

        with ThreadPoolExecutor(SHARDS_READ_AT_ONCE) as pool:
            parts = list(pool.map(read, range(len(self.network.shards))))
        decisions = (decision for part in parts for decision in part.decisions)
        proposals = (proposal for part in parts for proposal in part.proposals)
        return Pending(
            sorted(decisions, key=lambda view: view.deadline_ms),
            sorted(proposals, key=lambda view: view.proposal.body.terms.deadline_ms),
            Position(tuple(part.cursor for part in parts), key=key),
            tuple(sorted(unreachable)),
        )

    def watch(self, position: Position) -> Watch:
        """Events after the `position` of an inbox, a pending list or an earlier watch."""
        return Watch(self.transport, position)

    def submit(self, request: Request) -> Reply:
        """Sends a signed request. Sending it again is always safe."""
        return writes.submit(self.transport, request)

    def batch(self, requests: Iterable[Request]) -> list[Reply | Failure]:
        """Sends any number of signed requests, and gives each one's reply or failure in its place.

        They run in any order, so send a vote only after its open or proposal was answered.
        """
        return writes.submit_all(self.transport, requests)

    def _committee_page(self, key: str | None, after: str | None, partial: bool) -> CommitteePage:
        for _ in attempts(self.transport.deadline()):
            page = self.transport.get(
                "/committees", CommitteePage, key=key, after=after, limit=PAGE
            )
            if partial or not page.unreachable:
                return page
            self.transport.move_on()
        raise Unknown("incomplete", "some shards did not answer", {"shards": page.unreachable})
