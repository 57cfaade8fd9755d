"""Inbox streams and the feed of outcomes."""

import itertools
import json

import pytest
from proxy import BUSY, hurried, script

from quorate import (
    Client,
    CursorExpired,
    Decision,
    Invalid,
    Refused,
    Rotation,
    Unknown,
    verify_certificate,
    verify_chain,
)


def take(batches, count):
    """A batch comes each second at least, so this cannot hang."""
    items = itertools.chain.from_iterable(itertools.islice(batches, 120))
    return list(itertools.islice(items, count))


def collect(feed, count):
    pages = []
    while sum(len(page.certificates) for page in pages) < count:
        pages.append(next(feed))
        assert len(pages) < 20
    return [each for page in pages for each in page.certificates], pages


def test_an_inbox_gives_what_waits_and_what_opens_across_a_restart(
    client, committee, alice, bob, restart
):
    waiting = committee.open(b"waiting", alice, no_reference=True)
    batches = client.follow_inbox([bob.public_key], pinned=[committee])
    [decision] = take(batches, 1)
    assert isinstance(decision, Decision) and decision == waiting
    decision.approve(bob)

    live = committee.epoch
    proposed = committee.propose(live.successor(live.config), alice)
    [rotation] = take(batches, 1)
    assert isinstance(rotation, Rotation) and rotation.id == proposed.id
    proposed.withdraw(alice)
    restart()
    committee.open(b"later", alice, no_reference=True)
    assert take(batches, 1)[0].payload == b"later"
    batches.close()


def test_a_signer_sends_no_approval_in_a_freeze_or_for_a_revoked_key(
    client, committee, rotate, alice, bob, carol
):
    theft, backed = (
        committee.open(b"theft", bob, no_reference=True),
        committee.open(b"backed", alice, no_reference=True),
    )
    backed.approve(bob)
    honest = committee.open(b"honest", alice, no_reference=True)
    batches = client.follow_inbox([carol.public_key])
    decisions = take(batches, 3)

    def approve():
        results = client.batch(it.sign_vote("approve", carol) for it in decisions)
        return [it.code if isinstance(it, Refused) else it.approvals for it in results]

    # The stream is not read meanwhile, so only a fresh read can show this.
    rotate(frozen=True)
    assert approve() == ["held_back"] * 3
    rotate(revoke=[bob.public_key], frozen=False)
    items = itertools.chain.from_iterable(itertools.islice(batches, 120))
    assert honest.id in (it.id for it in items), "it comes again after the thaw"
    assert approve() == ["held_back", "held_back", 1]
    assert [it.status().tally.approvals for it in (theft, backed)] == [0, 1]
    assert decisions[0].reject(carol).rejections == 1
    batches.close()


def test_an_approval_that_is_signed_again_is_held_back_like_the_first(
    client, committee, rotate, alice, carol
):
    committee.open(b"pay", alice, no_reference=True)
    batches = client.follow_inbox([carol.public_key])
    [decision] = take(batches, 1)
    rotate(frozen=True)
    for _ in range(2):
        votes = [decision.sign_vote("approve", carol)]
        assert [getattr(it, "code", it) for it in client.batch(votes)] == ["held_back"]
    batches.close()


def test_a_feed_resumes_from_a_bookmark_across_a_restart(
    client, committee, alice, carol, rotate, restart
):
    def approve(payload):
        decision = committee.open(payload, alice, no_reference=True)
        client.batch([decision.sign_vote("approve", key) for key in (alice, carol)])

    approve(b"first")
    with client.feed(pinned="any", prefix=committee.name) as feed:
        [first], pages = collect(feed, 1)
    assert (first.payload, first.outcome) == (b"first", "approved")
    approve(b"second")
    rotate()
    restart()
    approve(b"third")
    with client.feed(
        pinned="any", prefix=committee.name, after={pages[-1].shard: pages[-1].bookmark}
    ) as feed:
        later, pages = collect(feed, 2)
    assert [(it.payload, it.epoch.number) for it in later] == [(b"second", 1), (b"third", 2)]
    assert {page.gap for page in pages} - {None} == {"restart"}
    verify_certificate(
        later[0],
        verify_chain(committee.chain(), client.trust, genesis=committee.genesis),
        client.trust,
    )


def test_a_feed_of_another_genesis_is_refused(cluster, client, committee, alice, carol, config):
    decision = committee.open(b"pay", alice, no_reference=True)
    client.batch([decision.sign_vote("approve", key) for key in (alice, carol)])
    with Client(cluster) as other:
        rival = other.sign_genesis(committee.name, config.changed(threshold=1), []).epoch
        pinned = [type(committee)(other, rival)]
        with other.feed(committee=committee.name, pinned=pinned) as feed, pytest.raises(Invalid):
            collect(feed, 1)


def pay(committee, payload, *keys):
    decision = committee.open(payload, keys[0], no_reference=True)
    committee.client.batch([decision.sign_vote("approve", key) for key in keys])
    return decision


def test_bookmarks_that_went_through_json_are_honoured(client, committee, alice, carol):
    pay(committee, b"first", alice, carol)
    with client.feed(pinned="any", committee=committee.name) as feed:
        page = collect(feed, 1)[1][-1]
    pay(committee, b"second", alice, carol)
    saved = json.loads(json.dumps({page.shard: page.bookmark}))
    with client.feed(pinned="any", committee=committee.name, after=saved) as feed:
        assert [each.payload for each in collect(feed, 1)[0]] == [b"second"]
    for wrong in ({"shard": page.bookmark}, {99: page.bookmark}, {page.shard: ""}):
        with pytest.raises(Invalid):
            client.feed(pinned="any", committee=committee.name, after=wrong)


def test_from_now_with_bookmarks_of_only_some_shards_is_a_gap(client, name):
    with client.feed(pinned="any", prefix=name, from_now=True) as feed:
        page = next(feed)
    partial = {"prefix": name, "from_now": True, "after": {page.shard: page.bookmark}}
    with client.feed(pinned="any", **partial) as feed:
        for _ in range(2):
            with pytest.raises(CursorExpired):
                next(feed)
    with client.feed(pinned="any", **partial, allow_gaps=True) as feed:
        assert next(feed).gap == "loss"


def test_from_now_does_not_begin_while_a_shard_is_away(proxy, name):
    script(proxy, "/outcomes/1", BUSY)
    with hurried(proxy), pytest.raises(Unknown):
        proxy.client.feed(pinned="any", prefix=name, from_now=True).close()


def test_a_feed_stops_at_a_gap(client, committee, alice, carol):
    with client.feed(pinned="any", committee=committee.name, from_now=True) as feed:
        start = next(feed)
    paid = pay(committee, b"after the gap", alice, carol)
    # It is a place among the outcomes of release 0.1.0, of which none is kept.
    numbers = ".".join(["0", *start.bookmark.split(".")[1:4]])
    after = {start.shard: f"~{committee.name}~{paid.id}~{numbers}"}
    options = {"pinned": "any", "committee": committee.name, "after": after}
    with client.feed(**options) as feed, pytest.raises(CursorExpired):
        next(feed)
    with client.feed(**options, allow_gaps=True) as feed:
        assert next(feed).gap == "retention"


@pytest.mark.parametrize("alteration", [{"endings": []}, {"signature": None}])
def test_a_feed_takes_no_page_that_was_altered(proxy, committee, alice, carol, alteration):
    pay(committee, b"hidden", alice, carol)
    proxy.alter = lambda path, page: page | alteration if "/outcomes" in path else page
    with proxy.client.feed(pinned="any", committee=committee.name) as feed:
        with pytest.raises(Unknown, match="only with a node's signature"):
            next(feed)
        proxy.alter = lambda path, page: page
        page = next(it for it in feed if it.certificates)
        assert [it.payload for it in page.certificates] == [b"hidden"]


def test_a_feed_with_pins_gives_nothing_of_another_committee(
    client, committee, config, alice, bob, carol
):
    stranger = client.found(f"{committee.name}-x", config, [alice, bob, carol])
    theft = pay(stranger, b"pay Mallory", alice, carol)
    pay(committee, b"pay Acme", alice, carol)
    paid, passed = [], []
    with client.feed(prefix=committee.name, pinned=[committee]) as feed:
        while len(paid) + len(passed) < 2:
            page = next(feed)
            paid += [each.payload for each in page.certificates]
            assert b"pay Mallory" not in paid
            passed += page.unpinned
    assert (paid, passed) == ([b"pay Acme"], [theft.id])
    with pytest.raises(Invalid):
        client.feed(committee=stranger.name, pinned=[committee])
