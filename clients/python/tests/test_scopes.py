"""A feed takes a page that is cut down for its own token, and none that is cut for another's."""

import pytest
from msgspec.structs import replace
from test_restores import fleet  # noqa: F401

from quorate import Client, Cluster, Unknown

ALL, FEW = "all-0123456789abcdef", "few-0123456789abcdef"


def test_a_feed_takes_no_page_that_is_cut_for_another_token(fleet, config, alice, bob, carol):  # noqa: F811
    with Client(fleet.cluster, timeout=60) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        decision = vault.open(b"pay", alice, no_reference=True)
        decision.approve(alice)
        decision.approve(bob)
    fleet("cluster", "down", "--dir", "net")
    node = fleet.directory / "net/nodes/0"
    (node / "who.toml").write_text(
        f"[all]\ntokens = ['{ALL}']\nread = ['*']\n[few]\ntokens = ['{FEW}']\nread = ['vault']\n"
    )
    for path, line in [
        (node / "node.toml", "credentials_file = 'who.toml'"),
        (fleet.cluster, f"token = '{ALL}'"),
    ]:
        path.write_text(f"{line}\n{path.read_text()}")
    fleet("cluster", "up", "--dir", "net")

    def first_approval(client):
        with client.feed(pinned=[client.committee("vault", genesis=vault.genesis)]) as feed:
            return next(page for page in feed if page.certificates).certificates[0].id

    with Client(replace(Cluster.load(fleet.cluster), token=FEW), timeout=60) as client:
        assert first_approval(client) == decision.id
        # The connections keep their own headers, so it is as if a balancer replaced this token.
        nodes = client.transport._nodes
        nodes.headers = nodes.headers | {"Authorization": f"Bearer {ALL}"}
        with pytest.raises(Unknown, match="cut down for another token"):
            first_approval(client)
