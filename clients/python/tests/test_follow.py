"""Inbox streams and the feed of outcomes."""

import itertools

import pytest

from quorate import Client, Decision, Invalid, Refused, Rotation, verify_certificate, verify_chain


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
    waiting = committee.open(b"waiting", alice)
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
    committee.open(b"later", alice)
    assert take(batches, 1)[0].payload == b"later"
    batches.close()


def test_a_signer_sends_no_approval_in_a_freeze_or_for_a_revoked_key(
    client, committee, rotate, alice, bob, carol
):
    theft, backed = committee.open(b"theft", bob), committee.open(b"backed", alice)
    backed.approve(bob)
    honest = committee.open(b"honest", alice)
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


def test_a_feed_resumes_from_a_bookmark_across_a_restart(
    client, committee, alice, carol, rotate, restart
):
    def approve(payload):
        decision = committee.open(payload, alice)
        client.batch([decision.sign_vote("approve", key) for key in (alice, carol)])

    approve(b"first")
    with client.feed(committee=committee.name) as feed:
        [first], pages = collect(feed, 1)
    assert (first.payload, first.outcome) == (b"first", "approved")
    approve(b"second")
    rotate()
    restart()
    approve(b"third")
    with client.feed(prefix=committee.name, after={pages[-1].shard: pages[-1].bookmark}) as feed:
        later, pages = collect(feed, 2)
    assert [(it.payload, it.epoch.number) for it in later] == [(b"second", 1), (b"third", 2)]
    assert {page.gap for page in pages} - {None} == {"restart"}
    verify_certificate(later[0], verify_chain(committee.chain(), client.trust), client.trust)


def test_a_feed_of_another_genesis_is_refused(cluster, client, committee, alice, carol, config):
    decision = committee.open(b"pay", alice)
    client.batch([decision.sign_vote("approve", key) for key in (alice, carol)])
    with Client(cluster) as other:
        rival = other.sign_genesis(committee.name, config.changed(threshold=1), []).epoch
        pinned = [type(committee)(other, rival)]
        with other.feed(committee=committee.name, pinned=pinned) as feed, pytest.raises(Invalid):
            collect(feed, 1)
