"""Where the nodes are: those of `cluster.toml` at first, and then those of the roster."""

from __future__ import annotations

import itertools
import math
import random
import ssl
import threading
from contextlib import suppress

from .cluster import Cluster
from .connections import Node
from .errors import Invalid
from .views import Network

HEADERS = {
    "Content-Type": "application/json",
    "Accept-Encoding": "identity",
    "User-Agent": "quorate-python",
    "Quorate-Understands": "holds, reasons",
}


def _stride(count: int) -> int:
    """How far on the next node is. Nodes with adjacent ids share a machine, and fail together.

    The golden section keeps a few steps far apart. With no common factor they reach every node.
    """
    strides = itertools.count(max(1, int(0.382 * count)))
    return next(it for it in strides if math.gcd(it, count) == 1)


class Nodes:
    """The nodes in the order in which they are tried. Threads may share it."""

    def __init__(self, cluster: Cluster, via: int | None) -> None:
        self._cluster, self._tls = cluster, cluster.tls_context()
        self.headers = cluster.headers() | HEADERS
        self._changing = threading.Lock()
        self._by_id = {node.id: self._connect(node.address) for node in cluster.nodes}
        # The file's only address may be a balancer's, until a node lists it as its own.
        addresses = {node.address for node in cluster.nodes}
        self._balancer = addresses.pop() if len(addresses) == 1 else None
        self._listed_at: dict[int, str] = {}
        self._roster_version = -1
        if via is not None and via not in self._by_id:
            raise Invalid(f"the cluster file has no node {via}")
        self.current = self._by_id[random.choice(list(self._by_id)) if via is None else via]

    def __len__(self) -> int:
        return len(self._by_id)

    def close(self) -> None:
        for node in self._by_id.values():
            node.close()

    def leave(self, node: Node) -> None:
        node.hang_up()
        with self._changing:
            self._follow_files()
            # Threads that fail on one node together must not each skip another.
            if self.current is node:
                order = list(self._by_id.values())
                self.current = order[(order.index(node) + _stride(len(order))) % len(order)]

    def follow(self, network: Network) -> None:
        """Takes up the nodes that joined or moved, and drops those that were removed.

        The file's address for a node stands until that node moves, since it may be a gateway's.
        One that all its nodes share is a balancer's, and serves for new nodes too. That of its
        only node may be, so it is kept beside theirs.
        """
        listed = {node.id: node.client_address for node in network.nodes}
        with self._changing:
            if network.roster_version <= self._roster_version or not listed:
                return
            if self._balancer in listed.values():
                self._balancer = None
            if self._balancer and len(self._cluster.nodes) > 1:
                return
            # The file may name nodes that are newer than this view.
            by_id = {
                id: node
                for id, node in self._by_id.items()
                if id in listed or id >= network.next_node
            }
            for id, address in listed.items():
                if id not in by_id or self._listed_at.get(id, address) != address:
                    by_id[id] = self._connect(address)
            if self._balancer and all(it.address != self._balancer for it in by_id.values()):
                by_id[-1] = next(it for it in self._by_id.values() if it.address == self._balancer)
            self._by_id, self._listed_at = by_id, listed
            self._roster_version = network.roster_version
            if self.current not in by_id.values():
                self.current = random.choice(list(by_id.values()))

    def _follow_files(self) -> None:
        """The failure may come from a change of the token or of the authority."""
        if not (self._cluster.ca_file or self._cluster.token_file):
            return
        # A file that is being replaced is read again after the next failure.
        with suppress(OSError, Invalid):
            self.headers = self._cluster.headers() | HEADERS
        with suppress(OSError):
            self._tls = self._cluster.tls_context() if self._cluster.ca_file else self._tls
        for node in self._by_id.values():
            node.use(self._tls_for(node.address), self.headers)

    def _connect(self, address: str) -> Node:
        return Node(address, self._tls_for(address), self.headers)

    def _tls_for(self, address: str) -> ssl.SSLContext | None:
        if not self._cluster.uses_tls(address):
            return None
        self._tls = self._tls or ssl.create_default_context()
        self._tls.set_alpn_protocols(["http/1.1"])
        return self._tls
