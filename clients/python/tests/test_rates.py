"""Reads under a rate limit, and under a stranger's invitations."""

from test_restores import LIMITED

from quorate import Committee, Config, Member


def test_a_feed_and_an_inbox_outlast_a_limit_that_refuses_every_other_read(
    proxy, committee, alice, bob
):
    approved, waiting = (
        committee.open(b"pay", alice, no_reference=True),
        committee.open(b"wait", alice, no_reference=True),
    )
    approved.approve(alice)
    approved.approve(bob)
    pinned, refused = [Committee(proxy.client, committee.epoch)], set()

    def limited(path, answer):
        refused.symmetric_difference_update([path])
        return LIMITED if path in refused else answer

    proxy.alter = limited
    with proxy.client.feed(committee=committee.name, pinned=pinned) as feed:
        assert next(each for page in feed for each in page.certificates).id == approved.id
    proxy.client.feed(pinned="any", committee=committee.name, from_now=True).close()
    assert [each.id for each in proxy.client.inbox(bob.public_key).decisions] == [waiting.id]


def test_a_pinned_signer_reads_no_other_committee(client, committee, name, alice, bob, monkeypatch):
    alone = Config.of([Member.voter("stranger", alice.public_key)], threshold=1)
    other = client.found(name + "x", alone, [alice])
    invitation = alone.changed(add=[Member.voter("bob", bob.public_key)])
    other.propose(other.epoch.successor(invitation), alice)
    paths, get = [], client.transport.get

    def recorded(path, *args, **query):
        paths.append(path)
        return get(path, *args, **query)

    def until(ids, batches):
        seen = set()
        while not seen >= ids:
            seen |= {item.id for item in next(batches)}
        return seen

    pinned = client.follow_inbox([bob.public_key], pinned=[committee])
    monkeypatch.setattr(client.transport, "get", recorded)
    first = committee.open(b"pay", alice, no_reference=True)
    seen = until({first.id}, pinned)
    second = committee.open(b"pay more", alice, no_reference=True)
    seen |= until({second.id}, pinned)
    pinned.close()
    assert seen == {first.id, second.id}
    assert not [path for path in paths if other.name in path]
