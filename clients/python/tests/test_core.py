"""Rules that Python has from the client core, and its handles on the core's state."""

import gc
import itertools
from contextlib import closing, suppress

import pytest
from proxy import hurried, silence
from test_holds import Payer, approve

from quorate import Client, Config, Invalid, Member, Refused, Unknown, shard_of


def test_a_signer_holds_back_what_a_departed_key_opened_until_it_returns(
    client, committee, rotate, alice, bob, carol
):
    opened = committee.open(b"pay", bob, no_reference=True)
    rotate(remove=["bob"])
    with closing(client.follow_inbox([carol.public_key], pinned=[committee])) as batches:
        offers = (it for batch in batches for it in batch if it.id == opened.id)
        with pytest.raises(Refused, match=r"held_back.*RETIRED"):
            next(offers).approve(carol)
        assert opened.status().tally.approvals == 0
        rotate(bob, add=[Member.voter("bob", bob.public_key)])
        assert next(offers).approve(carol).approvals == 1


def test_a_committee_that_does_not_answer_keeps_no_other_waiting(
    proxy, proxied, client, committee, alice, carol
):
    shards = len(client.network.shards)
    names = (f"{committee.name}-{n}" for n in itertools.count())
    name = next(it for it in names if shard_of(it, shards) == shard_of(committee.name, shards))
    alone = Config.of([Member.voter("alice", alice.public_key)], threshold=1)
    other = client.found(name, alone, [alice])
    approve(committee, b"rent", alice, carol)
    approve(other, b"wages", alice)
    payer = Payer(proxy.client, prefix=committee.name, pinned=[proxied, other])
    silence(proxy, committee)
    told = []
    for _ in range(20):
        with hurried(proxy), suppress(Unknown):
            told = told or payer.take(1)
    assert told == [("pay", b"wages")]
    proxy.alter = lambda path, answer: answer
    payer.restart()
    assert payer.take(1) == [("pay", b"rent")]
    payer.feed.close()


def test_a_feed_takes_a_pin_from_another_client(cluster, committee, alice, carol):
    approve(committee, b"pay", alice, carol)
    other = Client(cluster, timeout=30)
    with other, other.feed(committee=committee.name, pinned=[committee]) as feed:
        assert next(it for page in feed for it in page.certificates).payload == b"pay"


def test_the_core_forgets_a_committee_that_python_has_dropped(client):
    handle = client.committee("fleet")._handle
    gc.collect()
    with pytest.raises(Invalid, match="no such value is held"):
        client.core.run("head", object, committee=handle)
