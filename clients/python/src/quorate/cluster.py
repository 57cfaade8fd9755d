"""`cluster.toml`: what a client trusts, and where it starts."""

from __future__ import annotations

import os
import ssl
from ipaddress import ip_address
from pathlib import Path
from typing import Annotated, Literal
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from . import _core
from .encoding import Address, Hash, PublicKey
from .errors import Invalid
from .verify import Trust

_Text = Annotated[str, Meta(min_length=1)]
"""An empty path, as a template leaves for a variable that is not set, must not mean none."""


class Node(Struct, frozen=True, forbid_unknown_fields=True):
    id: int
    key: PublicKey
    address: Address


class Cluster(Struct, forbid_unknown_fields=True):
    version: Literal[1]
    network: Hash
    fleet_genesis: Hash
    nodes: Annotated[tuple[Node, ...], Meta(min_length=1)]
    ca_file: _Text | None = None
    tls: bool = False
    token: _Text | None = None
    token_file: _Text | None = None
    retired_keys: tuple[PublicKey, ...] = ()
    distrusted_keys: tuple[PublicKey, ...] = ()
    restore: Hash | None = None
    orders_for: Hash | None = None

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Cluster:
        """Does not open the files that it names, which an offline verifier may lack."""
        try:
            cluster = msgspec.json.decode(_core.read_toml(path), type=cls)
        except msgspec.ValidationError as error:
            raise Invalid(f"{path}: {error}") from None
        if cluster.token and cluster.token_file:
            raise Invalid(f"{path}: give token or token_file, not both")
        directory = Path(path).absolute().parent
        cluster.ca_file = cluster.ca_file and str(directory / cluster.ca_file)
        cluster.token_file = cluster.token_file and str(directory / cluster.token_file)
        return cluster

    @property
    def trust(self) -> Trust:
        keys = frozenset(node.key for node in self.nodes).union(self.retired_keys)
        distrusted, departed = frozenset(self.distrusted_keys), frozenset(self.retired_keys)
        return Trust(self.network, keys, self.fleet_genesis, distrusted, departed)

    def headers(self) -> dict[str, str]:
        headers = {"Quorate-Network": self.restore or self.network}
        token = _first_token(self.token_file) if self.token_file else self.token
        if token is not None:
            token = token.strip().partition("\n")[0].strip()
            if not (token and token.isascii() and token.isprintable()):
                raise Invalid("the token is not ASCII text")
            headers["Authorization"] = f"Bearer {token}"
        return headers

    def uses_tls(self, address: str) -> bool:
        """Nothing leaves this machine in clear text, whatever the file or a node's map says."""
        return self.tls or bool(self.ca_file) or not _is_loopback(address)

    def tls_context(self) -> ssl.SSLContext | None:
        """`None` if the file says nothing of TLS, which leaves the system's authorities."""
        return ssl.create_default_context(cafile=self.ca_file) if self.ca_file or self.tls else None

    def __repr__(self) -> str:
        """Leaves out the token."""
        return f"<Cluster {self.network} of {len(self.nodes)} nodes>"


def _first_token(path: str) -> str:
    """A node's file has several while its token is being changed, and may have comments."""
    if tokens := _core.read_tokens(path):
        return tokens[0]
    raise Invalid(f"{path} holds no token")


def _is_loopback(address: str) -> bool:
    try:
        host = urlsplit(f"//{address}").hostname or ""
        return host == "localhost" or ip_address(host.removeprefix("::ffff:")).is_loopback
    except ValueError:
        return False
