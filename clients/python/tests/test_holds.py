"""Promise S: no wait and no feed hands over an approval that must not be acted on."""

import itertools

import pytest
from conftest import REPOSITORY
from msgspec.structs import replace
from proxy import hurried, silence

from quorate import (
    Certificate,
    Config,
    Endorsement,
    Held,
    Invalid,
    Member,
    Unknown,
    from_json,
    shard_of,
    to_json,
    verify_certificate,
    verify_chain,
)


def approve(committee, payload, opener, *others):
    decision = committee.open(payload, opener, no_reference=True)
    committee.client.batch([decision.sign_vote("approve", key) for key in (opener, *others)])
    return decision


class Payer:
    """The loop of docs/python.md, a page at a time. Only its bookmarks outlast a `restart`."""

    def __init__(self, client, **selection):
        self.client, self.selection, self.bookmarks, self.feed = client, selection, {}, None
        self.restart()

    def restart(self):
        if self.feed:
            self.feed.close()
        self.feed = self.client.feed(after=self.bookmarks, **{"pinned": "any"} | self.selection)

    def take(self, count):
        """What the next pages pay and hold."""
        told = []
        for page in itertools.islice(self.feed, 50):
            assert page.gap not in ("loss", "retention")
            told += [("pay", each.payload) for each in page.certificates]
            assert all(each.reason["remedy"] in str(each) for each in page.held)
            told += [(each.clearance, each.certificate.payload) for each in page.held]
            self.bookmarks[page.shard] = page.bookmark
            if len(told) >= count:
                return told
        raise AssertionError(told)


def test_a_wait_raises_for_an_approval_that_is_held(committee, rotate, alice, bob, carol):
    sound, stolen = approve(committee, b"a", alice, carol), approve(committee, b"b", alice, bob)
    rotate(frozen=True)
    with pytest.raises(Held) as held:
        sound.wait(30)
    assert (held.value.clearance, held.value.certificate.id) == ("frozen", sound.id)
    assert held.value.reason["cause"] == "frozen" and "--unfreeze" in str(held.value)
    rotate(frozen=False)
    rotate(remove=["bob"])
    assert stolen.wait(30).outcome == "approved"
    rotate(revoke=[bob.public_key])
    assert sound.wait(30).outcome == "approved"
    with pytest.raises(Held, match="revoked"):
        stolen.wait(30)
    assert [each.status().tally.clearance for each in (sound, stolen)] == ["clear", "revoked"]
    assert committee.certificate(stolen.id).outcome == "approved"
    with pytest.raises(Invalid, match="revoked"):
        committee.epoch.config.changed(add=[Member.voter("bob", bob.public_key)])


def test_a_saved_certificate_stays_revoked_beside_an_older_chain(
    client, committee, rotate, alice, bob, carol
):
    sound, stolen = approve(committee, b"a", alice, carol), approve(committee, b"b", alice, bob)
    older = committee.epoch
    rotate(frozen=True, revoke=[bob.public_key])
    behind = client.committee(committee.name, trusted=older)
    with client.feed(pinned=[committee], committee=committee.name) as feed:
        held = (each.certificate for page in itertools.islice(feed, 50) for each in page.held)
        fed = {each.id: each for each in itertools.islice(held, 2)}
    for decision, clearance in [(sound, "clear"), (stolen, "revoked")]:
        with pytest.raises(Held) as waited:
            decision.wait(30)
        for it in (behind.certificate(decision.id), waited.value.certificate, fed[decision.id]):
            assert from_json(to_json(it), type(it)).clearance(older) == clearance


def test_a_freeze_stops_the_next_payment_and_a_restart_loses_none(
    client, committee, rotate, alice, bob, carol
):
    for payload, second in [(b"1", carol), (b"2", carol), (b"stolen", bob), (b"3", carol)]:
        approve(committee, payload, alice, second)
    payer = Payer(client, committee=committee.name)
    assert payer.take(1) == [("pay", b"1")]
    rotate(frozen=True)
    assert payer.take(3) == [("frozen", b"2"), ("frozen", b"stolen"), ("frozen", b"3")]
    payer.restart()
    rotate(revoke=[bob.public_key], frozen=False)
    approve(committee, b"4", alice, carol)
    assert payer.take(1) == [("pay", b"2")]
    payer.restart()
    assert payer.take(3) == [("revoked", b"stolen"), ("pay", b"3"), ("pay", b"4")]
    assert " " not in "".join(payer.bookmarks.values())
    payer.feed.close()


def test_a_restart_within_a_page_repeats_nothing(client, committee, alice, carol):
    for payload in (b"1", b"2", b"3"):
        approve(committee, payload, alice, carol)
    payer = Payer(client, committee=committee.name)
    for payload in (b"1", b"2", b"3"):
        assert payer.take(1) == [("pay", payload)]
        payer.restart()
    payer.feed.close()


def test_a_frozen_committee_keeps_no_other_waiting(client, committee, rotate, alice, bob, carol):
    shards = len(client.network.shards)
    names = (f"{committee.name}-{n}" for n in itertools.count())
    name = next(it for it in names if shard_of(it, shards) == shard_of(committee.name, shards))
    alone = Config.of([Member.voter("alice", alice.public_key)], threshold=1)
    other = client.found(name, alone, [alice])
    approve(committee, b"sound", alice, carol)
    approve(committee, b"stolen", bob, alice)
    approve(other, b"wages", alice)
    rotate(frozen=True, revoke=[bob.public_key])
    payer = Payer(client, prefix=committee.name)
    assert sorted(payer.take(3)) == [
        ("frozen", b"sound"),
        ("pay", b"wages"),
        ("revoked", b"stolen"),
    ]
    rotate(frozen=False)
    assert payer.take(1) == [("pay", b"sound")]
    payer.feed.close()


def test_nothing_is_handed_over_while_the_live_epoch_cannot_be_read(
    proxy, proxied, committee, alice, carol
):
    approve(committee, b"pay", alice, carol)
    payer = Payer(proxy.client, committee=committee.name, pinned=[proxied])
    silence(proxy, committee)
    with hurried(proxy), pytest.raises(Unknown):
        payer.take(1)
    proxy.alter = lambda path, answer: answer
    assert payer.take(1) == [("pay", b"pay")]
    payer.feed.close()


def test_a_vote_that_was_never_sent_clears_nothing(client, committee, rotate, alice, bob, carol):
    sound, stolen = approve(committee, b"a", alice, carol), approve(committee, b"b", alice, bob)
    path = f"/committees/{committee.name}/decisions/{stolen.id}/certificate"
    plain = client.transport.get(path, Certificate)
    with client.feed(committee=committee.name, pinned=[committee]) as feed:
        fed = next(each for page in feed for each in page.certificates)
    rotate(revoke=[bob.public_key])
    chain = verify_chain(committee.chain(), client.trust, genesis=committee.genesis)

    def clearance(certificate):
        saved = from_json(to_json(certificate), Certificate)
        verify_certificate(saved, chain, client.trust)
        return saved.clearance(chain.head)

    unsent = Endorsement(carol.public_key, stolen.sign_vote("approve", carol).signature)
    with pytest.raises(Invalid, match="fetch the certificate again"):
        clearance(replace(plain, approvals=(*plain.approvals, unsent)))
    for each in (sound.wait(30), committee.certificate(sound.id), fed):
        assert clearance(each) == "clear"


def test_the_offline_verifier_must_be_told_which_committee_is_meant(client, committee, alice, bob):
    certificate, chain = approve(committee, b"pay", alice, bob).wait(30), committee.chain()
    for unset in (None, ""):
        with pytest.raises(Invalid):
            verify_chain(chain, client.trust, genesis=unset)
    assert verify_chain(chain, client.trust, genesis="any").head == committee.epoch
    with pytest.raises(Invalid, match="another committee"):
        certificate.clearance(client.committee("fleet").epoch)


def test_a_freeze_from_a_list_in_another_order_is_a_plain_freeze(committee):
    live = committee.epoch
    freeze = live.config.changed(frozen=True)
    assert live.successor(replace(freeze, members=freeze.members[::-1])) == live.successor(freeze)


def test_the_documented_loop_is_safe_as_written(client, committee, rotate, alice, bob, carol):
    blocks = (REPOSITORY / "docs/python.md").read_text().split("```")
    [loop] = [each.removeprefix("python") for each in blocks if "client.feed(" in each]
    approve(committee, b"first", alice, carol)
    approve(committee, b"pay Mallory", alice, bob)
    approve(committee, b"pay Acme", alice, carol)
    paid = []

    def pay(certificate):
        if not paid:
            rotate(revoke=[bob.public_key])
        paid.append(certificate.payload)

    exec(loop, {"client": client, "treasury": committee, "pay": pay, "paid": paid})
    assert paid == [b"first", b"pay Acme"]
