"""The entry point: founding, finding committees, the inbox, and sending signed requests."""

from __future__ import annotations

import os
from collections.abc import Generator, Iterable, Mapping
from datetime import timedelta
from functools import cached_property
from typing import Literal

from . import writes
from .cluster import Cluster
from .committee import Committee
from .core import Session
from .encoding import check_key, check_name
from .epochs import Config, Epoch
from .errors import Failure
from .feed import Feed, committees_in
from .follow import follow_inbox
from .items import Decision, Rotation
from .keys import Signer
from .lists import Listing, all_committees, all_proposals
from .messages import Genesis, Request
from .transport import Transport
from .verify import Trust
from .vetoes import Vetoable
from .views import Network, ProposalView, Reply
from .watch import Pending, Position, Watch, pending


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
        self.submit_within = submit_within
        self.transport = Transport(cluster, timeout, via)
        self.core = Session(self.transport, cluster.trust)

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    @property
    def trust(self) -> Trust:
        """That of `cluster.toml`, and the nodes that are since known to have joined or left."""
        return self.core.run("trust", Trust)

    @cached_property
    def network(self) -> Network:
        """As it was first read. Its number of shards never changes, but its limits can."""
        return self.transport.get("/network", Network)

    def add_policy(self, text: str) -> str:
        """Checks a policy's document, and returns its hash for `Config.policy`.

        Nobody can found, propose or approve a new policy through a client that was not given it.
        """
        return self.core.run("add_policy", str, text=text)

    def first_epoch(self, name: str, config: Config) -> Epoch:
        """The first epoch of a new committee, which names the present generation of its shard.

        If another generation begins before it is founded, it is refused as `interrupted`.
        """
        return self.core.run("first_epoch", Epoch, name=check_name(name), config=config)

    def sign_genesis(self, name: str, config: Config, founders: Iterable[Signer]) -> Genesis:
        """Signs without sending, for `batch`."""
        return Genesis.signed(self.first_epoch(name, config), founders)

    def found(self, name: str, config: Config, founders: Iterable[Signer]) -> Committee:
        """Founds a committee. Every member signs, those of weight 0 too, and every guardian."""
        genesis = self.sign_genesis(name, config, founders)
        self.submit(genesis)
        return Committee(self, genesis.epoch)

    def committee(
        self, name: str, *, genesis: str | None = None, trusted: Epoch | None = None
    ) -> Committee:
        """Verifies a committee's chain up to its live epoch: all of it, or all after `trusted`.

        With neither `genesis` nor `trusted`, the server chooses which committee has this name.
        Then `Decision.wait` and `feed` refuse it, since they lead to payments.
        """
        pin = {"genesis": genesis, "trusted": trusted}
        handle = self.core.run("committee", int, name=check_name(name), **pin)
        return Committee._held(self, handle)

    def committees(self, key: str | None = None, *, partial: bool = False) -> Listing:
        """All committees, or those that hold `key`. Unless `partial`, every shard must answer."""
        return all_committees(self.core, None if key is None else check_key(key), partial)

    def proposals(self, key: str | None = None, *, alarming: bool = False) -> list[ProposalView]:
        """All open proposals, or those whose old or new epoch holds `key`, on the server's word.

        With `alarming`, only those that wait, are recoveries or have a veto.
        """
        return all_proposals(self.core, None if key is None else check_key(key), alarming)

    def vetoable(self, name: str, *, genesis: str) -> list[Vetoable]:
        """A committee's open proposals that have to wait.

        It reads no chain, so a veto is in time even while the nodes' disks are slow.
        """
        found = self.core.run(
            "vetoable", list[ProposalView], name=check_name(name), genesis=genesis
        )
        return [Vetoable(self, seen) for seen in found]

    def inbox(self, key: str, *, partial: bool = False) -> Pending:
        """What `key` can still vote on, soonest deadline first.

        Unless `partial`, every shard must answer.
        """
        return pending(self, key=check_key(key), partial=partial)

    def watch(self, position: Position) -> Watch:
        """Events after the `position` of an inbox, a pending list or an earlier watch."""
        return Watch(self, position)

    def follow_inbox(
        self, keys: Iterable[str], *, pinned: Iterable[Committee] | None = None
    ) -> Generator[list[Decision | Rotation], None, None]:
        """Batches of what `keys` can vote on: first what is waiting, and then whatever opens.

        An item may come twice. An empty batch comes each second in which there is no other.
        With `pinned`, the items of all other committees are passed over. It must not be empty.

        An approval of such a decision is refused as `held_back`, and not sent, if the committee is
        frozen by then, or a key that opened or approved it has lost that power. Unless that key is
        revoked, the decision comes again with each new epoch.
        """
        return follow_inbox(self, keys, [] if pinned is None else committees_in(pinned))

    def feed(
        self,
        *,
        pinned: Iterable[Committee] | Literal["any"],
        committee: str | None = None,
        prefix: str | None = None,
        after: Mapping[int, str] | Mapping[str, str] | None = None,
        from_now: bool = False,
        shards: Iterable[int] | None = None,
        approvals_per_page: int = 1,
        allow_gaps: bool = False,
    ) -> Feed:
        """The certificates of decisions as they end, after a bookmark for each shard.

        A shard with no bookmark starts with the oldest that it keeps, unless `from_now`. That
        needs every shard to answer here, and it is a gap if only some have a bookmark. At a gap
        the feed raises `CursorExpired` and goes no further, unless `allow_gaps`. Both are off
        because they can skip an unpaid approval. Set the first to take over from another payer, and
        the second once a person has checked what was paid: see journal/clients/bookmarks.md.

        It gives the certificates of the `pinned` committees and of no other. Each must have been
        founded here, or read with a `genesis` or a `trusted` epoch. With `"any"`, each committee is
        trusted as the server first shows it, and anyone can found one, so do not pay from that.

        Each page costs a read of the committee, and no freeze stops a page that you hold. So raise
        `approvals_per_page` only if you start a page's payments all at once, or make none. It then
        reads several times as fast: see journal/rules/revocation.md.
        """
        options = {
            "shard_count": len(self.network.shards),
            "committee": committee and check_name(committee),
            "prefix": prefix or None,
            "from_now": from_now,
            "shards": None if shards is None else list(shards),
            "approvals_per_page": max(approvals_per_page, 1),
            "allow_gaps": allow_gaps,
        }
        return Feed(self, after or {}, pinned, options)

    def submit(self, request: Request) -> Reply:
        """Sends a signed request. Sending it again is always safe."""
        [result] = self.batch([request])
        if isinstance(result, Failure):
            raise result
        return result

    def batch(self, requests: Iterable[Request]) -> list[Reply | Failure]:
        """Sends any number of signed requests, and gives each one's reply or failure in its place.

        They run in any order, so send a vote only after its open or proposal was answered.
        """
        return writes.submit_all(self.core, requests)
