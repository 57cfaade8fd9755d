"""Nothing that leads to a payment rests on an old read, or on a genesis that nobody chose."""

import time
import warnings
from contextlib import closing

import pytest
from proxy import LOCKED_OUT, honest, script

from quorate import Config, Held, Invalid, Member, PrivateKey, Refused, Unknown, UnrecognizedWarning

OUTLASTS_A_PERMIT_S = 1.1


@pytest.fixture
def approved(committee, alice, carol):
    decision = committee.open(b"pay", alice, no_reference=True)
    decision.approve(alice)
    decision.approve(carol)
    return decision


@pytest.fixture
def overtaken(rotate):
    def overtaken(answer):
        rotate(frozen=True)
        time.sleep(OUTLASTS_A_PERMIT_S)
        return answer

    return overtaken


def from_inbox(client, committee, decision, key):
    with closing(client.follow_inbox([key.public_key], pinned=[committee])) as batches:
        return next(it for batch in batches for it in batch if it.id == decision.id)


def first_with_an_approval(feed):
    return next(page for page in feed if page.certificates or page.held)


def test_a_feed_and_a_wait_read_again_after_a_late_answer(
    proxy, proxied, approved, overtaken, rotate
):
    script(proxy, "/attestation", overtaken, honest)
    with proxy.client.feed(committee=proxied.name, pinned=[proxied]) as feed:
        assert first_with_an_approval(feed).certificates == []
    rotate(frozen=False)
    decision = proxied.decision(approved.id)
    script(proxy, "/attestation", overtaken, honest)
    with pytest.raises(Held):
        decision.wait()


def test_a_wait_reads_again_after_late_reports_of_a_retired_key(
    proxy, proxied, committee, alice, bob, overtaken, rotate
):
    decision = committee.open(b"pay", alice, no_reference=True)
    decision.approve(alice)
    decision.approve(bob)
    rotate(remove=["bob"])
    script(proxy, "/reports", lambda answer: time.sleep(OUTLASTS_A_PERMIT_S) or answer)
    assert proxied.decision(decision.id).wait().outcome == "approved"
    script(proxy, "/reports", overtaken, honest)
    with pytest.raises(Held):
        proxied.decision(decision.id).wait()


def test_a_wait_reads_the_reports_again_after_an_outage(
    proxy, proxied, committee, alice, bob, rotate
):
    decision = committee.open(b"pay", alice, no_reference=True)
    decision.approve(alice)
    decision.approve(bob)
    rotate(remove=["bob"])
    delays = [("/reports", OUTLASTS_A_PERMIT_S), ("/attestation", 2 * OUTLASTS_A_PERMIT_S)]
    reads = []

    def late(path, answer):
        route = path.partition("?")[0]
        if delays and route.endswith(delays[0][0]):
            time.sleep(delays.pop(0)[1])
        elif route.endswith("/reports"):
            reads.append(len(delays))
        return answer

    proxy.alter = late
    assert proxied.decision(decision.id).wait().outcome == "approved"
    assert 0 in reads


def test_a_balancer_that_repeats_old_replies_hides_no_freeze(proxy, proxied, approved, rotate):
    saved, decision = {}, proxied.decision(approved.id)

    def repeat(path, answer):
        route = path.partition("?")[0]
        is_read = route.endswith((proxied.name, "/attestation"))
        return saved.setdefault(route, answer) if is_read else answer

    proxy.alter = repeat
    proxied.refresh()
    assert decision.wait().outcome == "approved"
    rotate(frozen=True)
    with pytest.raises(Unknown, match="answers another request"):
        decision.wait()
    feed = proxy.client.feed(committee=proxied.name, pinned=[proxied])
    with feed, pytest.raises(Unknown, match="answers another request"):
        first_with_an_approval(feed)


def test_a_link_that_is_slower_than_a_permit_is_named(proxy, proxied, approved):
    decision = proxied.decision(approved.id)
    script(proxy, "/attestation", lambda answer: time.sleep(OUTLASTS_A_PERMIT_S) or answer)
    with pytest.raises(Unknown, match="too old to act on"):
        decision.wait()


def test_a_feed_keeps_no_cleared_page_across_a_warning(proxy, proxied, alice, rotate, request):
    proxied.open(b"first", alice, no_reference=True).withdraw(alice)
    request.getfixturevalue("approved")

    def newer(path, page):
        for ending in page.get("endings", ()):
            if ending["tally"]["outcome"] == "withdrawn":
                ending["tally"]["outcome"] = "escalated"
        return page

    proxy.alter = newer
    with proxy.client.feed(committee=proxied.name, pinned=[proxied]) as feed:
        with warnings.catch_warnings(), pytest.raises(UnrecognizedWarning):
            warnings.simplefilter("error", UnrecognizedWarning)
            first_with_an_approval(feed)
        rotate(frozen=True)
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", UnrecognizedWarning)
            assert first_with_an_approval(feed).certificates == []


def test_an_approval_is_not_sent_after_a_late_look(
    client, proxy, proxied, committee, alice, bob, overtaken
):
    decision = committee.open(b"pay", alice, no_reference=True)
    vote = from_inbox(client, proxied, decision, bob).sign_vote("approve", bob)
    script(proxy, committee.name, overtaken, honest)
    with pytest.raises(Refused, match="FROZEN"):
        proxy.client.submit(vote)
    assert decision.status().tally.approvals == 0


def test_an_approval_is_not_sent_again_after_a_freeze(
    client, proxy, proxied, committee, alice, bob, overtaken, monkeypatch
):
    decision = committee.open(b"pay", alice, no_reference=True)
    vote = from_inbox(client, proxied, decision, bob).sign_vote("approve", bob)
    nodes, leaves = proxy.client.transport._nodes, [overtaken]
    monkeypatch.setattr(nodes, "leave", lambda node: leaves and leaves.pop()(None))
    proxy.writes_to_delay = 1
    # The first copy may yet arrive, so it is no refusal.
    with pytest.raises(Unknown, match="FROZEN"):
        proxy.client.submit(vote)
    assert decision.status().tally.approvals == 0


def test_silent_and_slow_committees_keep_no_other_approval_of_a_batch_back(client, proxy):
    key = PrivateKey.generate()
    config = Config.of([Member.voter("only", key.public_key)], threshold=1)
    kinds = ["slow"] + ["sound", "silent"] * 24
    names = [f"{kind}-{nth}-{key.public_key[-12:]}" for nth, kind in enumerate(kinds)]
    committees = [proxy.client.found(name, config, [key]) for name in names]
    for committee in committees:
        committee.open(b"pay", key, no_reference=True)
    items = {}
    with closing(client.follow_inbox([key.public_key], pinned=committees)) as batches:
        while len(items) < len(names):
            items |= {it.committee.name: it for it in next(batches)}

    def late(path, answer):
        if "/silent-" in path or "/slow-" in path:
            time.sleep(OUTLASTS_A_PERMIT_S)
        return LOCKED_OUT if "/silent-" in path else answer

    votes = [items[name].sign_vote("approve", key) for name in names]
    proxy.alter = late
    results = proxy.client.batch(votes)
    assert [getattr(it, "outcome", it) for it in results[1::2]] == ["approved"] * 24


def test_a_decision_that_is_fetched_on_purpose_is_not_held_back(
    client, committee, alice, carol, rotate
):
    decision = committee.open(b"pay", alice, no_reference=True)
    vote = from_inbox(client, committee, decision, carol).sign_vote("approve", carol)
    rotate(frozen=True)
    with pytest.raises(Refused, match="FROZEN"):
        client.submit(vote)
    assert committee.decision(decision.id).approve(carol).approvals == 1


def test_only_a_chosen_committee_leads_to_a_payment(client, committee, approved):
    shown = client.committee(committee.name)
    with pytest.raises(Invalid, match="nobody has given the genesis"):
        shown.decision(approved.id).wait()
    with pytest.raises(Invalid, match="nobody has given the genesis"):
        client.feed(pinned=[shown])
    with pytest.raises(TypeError, match="pinned"):
        client.feed(committee=committee.name)
    chosen = client.committee(committee.name, genesis=committee.genesis)
    assert chosen.decision(approved.id).wait().outcome == "approved"


@pytest.mark.parametrize("pinned", [[], (), "", "treasury"])
def test_an_empty_list_of_pins_trusts_nobody(client, alice, pinned):
    with pytest.raises(Invalid, match="pinned"):
        next(client.follow_inbox([alice.public_key], pinned=pinned))
    with pytest.raises(Invalid, match="pinned"):
        client.feed(pinned=pinned)
