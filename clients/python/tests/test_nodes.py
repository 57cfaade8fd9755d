"""The order in which nodes are tried. No connection is made."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from quorate import Cluster
from quorate.nodes import Nodes


def tried(cluster, count):
    """The ids of as many tries as there are nodes, from node 0."""
    file = Cluster.load(cluster)
    file.nodes = tuple(
        replace(file.nodes[0], id=id, address=f"127.0.0.1:{1 + id}") for id in range(count)
    )
    nodes = Nodes(file, 0)
    for _ in range(count):
        yield int(nodes.current.address.split(":")[1]) - 1
        nodes.leave(nodes.current)


@pytest.mark.parametrize("count", [1, 2, 3, 4, 5, 6, 15, 64, 300])
def test_every_node_is_tried_before_any_is_tried_again(cluster, count):
    assert sorted(tried(cluster, count)) == list(range(count))


@pytest.mark.parametrize("count", [15, 90, 300])
def test_the_next_try_leaves_a_zone_of_adjacent_nodes(cluster, count):
    zones = [3 * id // count for id in tried(cluster, count)]
    assert all(zone != after for zone, after in pairwise(zones))
