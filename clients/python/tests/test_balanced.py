"""Clients that reach the fleet only through a balancer."""

import secrets

import pytest
from msgspec.structs import replace
from test_restarts import approve
from test_restores import fleet  # noqa: F401

from quorate import Cluster, Config, Member
from quorate.nodes import Nodes

# The longest first line of a request that nginx takes by default.
LONGEST_LINE = 8192


@pytest.fixture
def cluster(fleet):  # noqa: F811
    """It has one shard."""
    return fleet.cluster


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
    assert max(map(len, paths)) < LONGEST_LINE


@pytest.mark.parametrize("entries", [1, 2])
def test_a_client_keeps_its_balancer_when_every_node_is_replaced(client, cluster, entries):
    file, network, balancer = Cluster.load(cluster), client.network, "127.0.0.1:9"
    file.nodes = tuple(replace(file.nodes[0], id=id, address=balancer) for id in range(entries))
    nodes, [old] = Nodes(file, None), network.nodes
    nodes.follow(network)
    assert nodes.current.address == balancer
    version = network.roster_version + 2
    nodes.follow(replace(network, nodes=(replace(old, id=2),), next_node=3, roster_version=version))
    tried = []
    for _ in range(len(nodes)):
        tried.append(nodes.current.address)
        nodes.leave(nodes.current)
    assert set(tried) == ({balancer} if entries > 1 else {balancer, old.client_address})
