"""Bugs that are still open. Each test is expected to fail, and only by raising `OpenBug`."""

import secrets

import pytest
from msgspec.structs import replace
from test_restarts import approve
from test_restores import fleet  # noqa: F401

from quorate import Cluster, Config, Member
from quorate.nodes import Nodes

# The longest first line of a request that nginx takes by default.
LONGEST_LINE = 8192


class OpenBug(AssertionError):
    pass


def open_bug(id):
    return pytest.mark.xfail(strict=True, raises=OpenBug, reason=f"open bug {id}")


@pytest.fixture
def cluster(fleet):  # noqa: F811
    """It has one shard."""
    return fleet.cluster


@open_bug("Z60")
def test_a_bulk_feed_sends_no_request_that_a_default_nginx_refuses(client, proxy, alice):
    prefix, paths = "v" + secrets.token_hex(28), []
    config = Config.of([Member.voter("alice", alice.public_key)], threshold=1)
    vaults = [client.found(f"{prefix}-{nth:04}", config, [alice]) for nth in range(150)]
    for vault in vaults:
        approve(vault.open(b"pay", alice, no_reference=True), alice)
    pinned = [proxy.client.committee(it.name, trusted=it.epoch) for it in vaults]
    proxy.alter = lambda path, answer: paths.append(path) or answer
    paid = set()
    with proxy.client.feed(prefix=prefix, after={}, pinned=pinned, approvals_per_page=1000) as feed:
        for page in feed:
            paid.update(it.id for it in page.certificates)
            if len(paid) == len(vaults):
                break
    if (longest := max(map(len, paths))) > LONGEST_LINE:
        raise OpenBug(f"a request's path has {longest} bytes")


@open_bug("Z60")
def test_a_client_keeps_its_balancer_when_every_node_is_replaced(client, cluster):
    file, network, balancer = Cluster.load(cluster), client.network, "127.0.0.1:9"
    file.nodes = tuple(replace(node, address=balancer) for node in file.nodes)
    nodes, [old] = Nodes(file, None), network.nodes
    nodes.follow(network)
    assert nodes.current.address == balancer
    version = network.roster_version + 2
    nodes.follow(replace(network, nodes=(replace(old, id=1),), next_node=2, roster_version=version))
    tried = []
    for _ in range(len(nodes)):
        tried.append(nodes.current.address)
        nodes.leave(nodes.current)
    if balancer not in tried:
        raise OpenBug(f"it tries only {tried}")
