"""Refused means that it never takes effect, although copies of a request are delayed."""

import re
import socket
from contextlib import closing
from datetime import timedelta
from itertools import chain
from types import SimpleNamespace

import pytest
from conftest import REPOSITORY
from msgspec.structs import replace
from proxy import LOCKED_OUT, honest, hurried, script

import quorate
from quorate import Client, Cluster, Failure, Member, PrivateKey, Refused, SignedOpen, Unknown


def open_alone(committee, opener):
    try:
        return committee.open(b"pay", opener, no_reference=True)
    except Failure as failure:
        return failure


def open_in_a_batch(committee, opener):
    return committee.open_many([b"pay"], opener, no_reference=True)[0]


each_way = pytest.mark.parametrize("open", [open_alone, open_in_a_batch])


@each_way
def test_a_refusal_is_unknown_while_a_delayed_copy_may_arrive(
    open, proxy, proxied, client, committee, rotate, alice
):
    rotate(frozen=True)
    proxy.writes_to_delay = 1
    with hurried(proxy):
        result = open(proxied, alice)
    assert isinstance(result, Unknown) and result.code == "unsettled" and "frozen" in str(result)

    rotate(frozen=False)
    assert proxy.deliver().status == 200
    assert client.submit(result.request).tally.outcome == "open"
    assert [view.id for view in committee.pending().decisions] == [result.request.body.id]


@each_way
def test_a_refusal_is_unknown_at_once_if_a_balancer_may_have_made_a_copy(
    open, proxy, proxied, committee, rotate, alice
):
    rotate(frozen=True)
    proxy.is_balancer, proxy.writes_to_delay = True, 2
    result = open(proxied, alice)
    assert isinstance(result, Unknown) and result.code == "unsettled"
    assert result.details["refusal"] == "frozen"
    assert proxy.writes_to_delay == 1, "it was sent once"

    rotate(frozen=False)
    assert proxy.deliver().status == 200
    assert [view.id for view in committee.pending().decisions] == [result.request.body.id]


def test_a_refusal_that_cannot_clear_stands_behind_a_balancer(proxy, proxied, alice):
    proxy.is_balancer = True
    proxied.open(b"pay", alice, reference="may")
    with pytest.raises(Refused, match="reference"):
        proxied.open(b"pay more", alice, reference="may")


def test_the_doubt_stays_with_a_request_that_is_sent_again_or_saved(cluster, proxy, proxied):
    proxy.writes_to_delay = 1
    with hurried(proxy):
        request = open_alone(proxied, PrivateKey.generate()).request
    saved = quorate.from_json(quorate.to_json(request), SignedOpen)
    with Client(cluster, timeout=1) as other:
        assert [type(result) for result in other.batch([request, saved])] == [Unknown, Unknown]


@each_way
def test_a_final_refusal_settles_the_doubt(open, proxy, proxied):
    proxy.client.submit_within = timedelta(seconds=1)
    proxy.writes_to_delay = 1
    result = open(proxied, PrivateKey.generate())
    assert isinstance(result, Refused) and result.code == "too_late"
    assert "too_late" in proxy.deliver().data.decode()


@each_way
def test_a_refusal_of_the_only_copy_stands(open, cluster, committee, rotate, alice):
    """A node to which no connection opens has no copy."""
    rotate(frozen=True)
    nodes = Cluster.load(cluster)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        dead = replace(nodes.nodes[1], address=f"127.0.0.1:{deaf.getsockname()[1]}")
        nodes.nodes = (nodes.nodes[0], dead, *nodes.nodes[2:])
        with Client(nodes, via=0) as client:
            frozen = client.committee(committee.name)
            signer = SimpleNamespace(public_key=alice.public_key)
            # The client turns to the dead node between its read of the committee and its write.
            signer.sign = lambda message: (client.transport.move_on(), alice.sign(message))[1]
            result = open(frozen, signer)
    assert isinstance(result, Refused) and result.code == "frozen"


def test_a_stranger_who_is_admitted_meanwhile_opens_once(proxy, proxied, committee, rotate):
    dana = PrivateKey.generate()
    proxy.writes_to_delay = 1

    def admit(refusal):
        rotate(dana, add=[Member.opener("dana", dana.public_key)])
        proxy.deliver()
        return refusal

    script(proxy, "/decisions", admit, honest)
    decision = proxied.open(b"pay", dana, no_reference=True)
    assert [view.id for view in committee.pending().decisions] == [decision.id]


def test_the_refusals_that_can_clear_are_those_of_the_api_page(proxy, committee, config, alice):
    on_decision = committee.open(b"pay", alice, no_reference=True).sign_vote("approve", alice)
    rotation = committee.propose(committee.epoch.successor(config), alice)
    on_proposal = rotation.sign_vote("approve", alice)
    expected = {
        "Yes": [True, True],
        "": [False, False],
        "For an order": [False, False],
        "For a report": [False, False],
        "For an order or a report": [False, False],
        "For a proposal or a vote on one": [False, True],
    }
    page = (REPOSITORY / "docs/api.md").read_text()
    rows = [line.split("|") for line in page.splitlines() if re.match(r"\| `.*\| 4\d\d \|", line)]
    assert len(rows) > 20
    tally = {"epoch": 1, "outcome": "expired", "approvals": 0, "rejections": 0, "threshold": 1}
    details = dict.fromkeys(
        ["named", "live", "epoch", "current", "now_ms", "latest_ms", "limit"], 1
    )
    details |= dict.fromkeys(["reason", "field", "name", "whose"], "text")
    details |= {"genesis": committee.genesis, "id": rotation.id, "keys": [], "tally": tally}
    details |= {"choice": "reject", "outcome": "expired"}

    def can_clear(code, vote):
        script(proxy, "/votes", None, Refused(code, "no", details).body(), honest)
        return not isinstance(proxy.client.batch([vote])[0], Refused)

    for row in rows:
        for code in re.findall(r"\w+", row[1]):
            clears = [can_clear(code, vote) for vote in (on_decision, on_proposal)]
            assert clears == expected[row[6].strip()], code


def offered(client, key):
    with closing(client.follow_inbox([key.public_key])) as batches:
        return next(chain.from_iterable(batches))


def test_the_doubt_stays_with_a_vote_that_is_signed_again(
    proxy, proxied, client, committee, rotate, alice, bob
):
    decision = committee.open(b"pay", alice, no_reference=True)
    delayed = proxied.decision(decision.id)
    proxy.writes_to_delay = 1000
    with hurried(proxy), pytest.raises(Unknown):
        delayed.approve(bob)
    rotate(frozen=True)
    with pytest.raises(Unknown, match="FROZEN"):
        offered(client, bob).approve(bob)

    rotate(frozen=False)
    assert proxy.deliver().status == 200
    assert decision.status().tally.approvals == 1


def test_the_doubt_stays_with_a_founding_that_is_signed_again(
    proxy, client, name, config, alice, bob, carol
):
    founders = [alice, bob, carol]
    proxy.writes_to_delay = 1000
    with hurried(proxy), pytest.raises(Unknown):
        proxy.client.found(name, config, founders)
    node, proxy.writes_to_delay = proxy.node, 0
    locked_out = SimpleNamespace(json=lambda: LOCKED_OUT)
    proxy.node = SimpleNamespace(
        urlopen=lambda method, *rest: node.urlopen(method, *rest) if method == "GET" else locked_out
    )
    with hurried(proxy), pytest.raises(Unknown, match="the latest was refused"):
        proxy.client.found(name, config, founders)
    with pytest.raises(Refused):
        proxy.client.found(f"{name}-2", config, founders)

    proxy.node = node
    assert proxy.deliver().status == 200
    assert client.committee(name).epoch.config.members == config.members


def test_a_signer_whose_own_key_is_revoked_sends_no_approval(client, committee, rotate, alice, bob):
    committee.open(b"pay", alice, no_reference=True)
    rotate(revoke=[bob.public_key])
    decision = offered(client, bob)
    with pytest.raises(Refused, match="held_back"):
        decision.approve(bob)
    assert decision.status().tally.approvals == 0
