"""What a newer release may send: no list or stream fails for it, and none of it gets signed."""

import json

import pytest
from proxy import script

from quorate import Invalid, Refused, Unrecognized, UnrecognizedWarning, to_json

COOLING_OFF = {"rotation_delay_ms": 1000, "veto_threshold": 2, "cooling_off_ms": 5}


def test_a_history_shows_a_new_outcome_and_leaves_out_a_proposal_with_a_new_safeguard(
    proxy, proxied, committee, alice
):
    opened = {committee.open(payload, alice, no_reference=True).id for payload in (b"one", b"two")}
    proposal = committee.propose(committee.epoch.successor(committee.epoch.config), alice)

    def newer(page):
        page["decisions"][0] |= {"priority": 3}
        page["decisions"][0]["tally"]["outcome"] = "escalated"
        page["proposals"][0]["proposal"]["body"]["next"]["config"]["safeguards"] = COOLING_OFF
        return page | {"gaps": [{"from_ms": 1, "until_ms": 2, "cause": "eclipse"}]}

    script(proxy, "/history", newer)
    with pytest.warns(UnrecognizedWarning, match=proposal.id):
        history = proxied.history()
    assert history.gaps[0].is_certain
    shown = {view.id: view.outcome for view in history}
    assert shown.keys() == opened and sorted(shown.values()) == ["open", "unrecognized"]

    def safeguarded(view):
        view["proposal"]["body"]["next"]["config"]["safeguards"] = COOLING_OFF
        return view

    script(proxy, proposal.id, safeguarded)
    with pytest.raises(Unrecognized, match="newer release"):
        proxied.rotation(proposal.id)


def test_a_list_of_committees_leaves_out_only_the_one_that_is_too_new(proxy, committee):
    def newer(page):
        for epoch in page["epochs"]:
            if epoch["committee"] == committee.name:
                epoch["config"]["members"][0]["key"] = "mldsa:00"
        return page

    script(proxy, "/committees", newer)
    with pytest.warns(UnrecognizedWarning, match=committee.name):
        names = {epoch.committee for epoch in proxy.client.committees().epochs}
    assert "fleet" in names and committee.name not in names


def test_a_watch_tells_of_a_new_kind_of_event_and_goes_on(proxy, proxied, committee, alice):
    watch = proxied.watch()
    first, second = (
        committee.open(payload, alice, no_reference=True).id for payload in (b"one", b"two")
    )

    def newer(page):
        for event in page["events"]:
            if event["change"]["item"]["id"] == first:
                event["change"] = {"renamed": {"to": "x"}}
        return page

    script(proxy, "/events", newer)
    assert watch.poll(30).change == "unrecognized"
    assert watch.poll(30).item.id == second


def test_an_inbox_passes_over_what_it_cannot_show_in_full(proxy, client, committee, alice, bob):
    def notice(payload):
        certificate = committee.certificate(committee.open(payload, alice, no_reference=True).id)
        fields = {"open": certificate.open, "epoch": 1, "epoch_hash": committee.epoch.hash}
        return {"decision": json.loads(to_json(fields))}

    hidden, plain = notice(b"hidden"), notice(b"plain")
    hidden["decision"]["open"]["body"]["pay_also"] = "mallory"
    script(proxy, "/inbox", [{"weather": {}}, hidden, plain])
    with pytest.warns(UnrecognizedWarning, match="pay_also"):
        batch = next(proxy.client.follow_inbox([bob.public_key]))
    assert [decision.payload for decision in batch] == [b"plain"]


def test_a_feed_names_the_outcomes_that_it_cannot_verify(proxy, committee, alice):
    with proxy.client.feed(pinned="any", committee=committee.name, from_now=True) as feed:
        start = next(feed)
    decisions = [
        committee.open(payload, alice, no_reference=True) for payload in (b"a", b"b", b"c")
    ]
    for decision in decisions:
        decision.withdraw(alice)

    def newer(path, page):
        for ending in page.get("endings", ()):
            if ending["id"] == decisions[0].id:
                ending["tally"]["outcome"] = "escalated"
            if ending["id"] == decisions[1].id:
                ending["proof"]["open"]["body"]["pay_also"] = "mallory"
        return page

    proxy.alter = newer
    feed = proxy.client.feed(
        pinned="any", committee=committee.name, after={start.shard: start.bookmark}, allow_gaps=True
    )
    with feed, pytest.warns(UnrecognizedWarning):
        # A checkpoint may end a page anywhere.
        pages = [next(feed)]
        while not pages[-1].caught_up:
            pages.append(next(feed))
    assert [id for page in pages for id in page.unrecognized] == [decisions[0].id, decisions[1].id]
    assert all(page.gap is None for page in pages)
    assert [each.payload for page in pages for each in page.certificates] == [b"c"]


@pytest.mark.parametrize("damage", [{}, {"pay_also": "mallory"}])
def test_a_feed_never_passes_an_approval_that_it_cannot_read(
    proxy, committee, alice, carol, damage
):
    with proxy.client.feed(pinned="any", committee=committee.name, from_now=True) as feed:
        start = next(feed)
    decision = committee.open(b"pay", alice, no_reference=True)
    decision.approve(alice)
    decision.approve(carol)
    after, spoils_certificates = {start.shard: start.bookmark}, True

    def spoil(path, answer):
        proofs = [ending["proof"] for ending in answer.get("endings", ())]
        if "/certificate" in path and spoils_certificates:
            proofs.append(answer)
        for proof in proofs:
            proof["open"]["body"] = damage and proof["open"]["body"] | damage
        return answer

    def read():
        with proxy.client.feed(
            pinned="any", committee=committee.name, after=after, allow_gaps=True
        ) as feed:
            for page in feed:
                assert page.gap is None and not page.unrecognized
                if page.certificates:
                    return [each.payload for each in page.certificates]

    proxy.alter = spoil
    with pytest.raises(Invalid, match="newer release" if damage else "malformed"):
        read()
    spoils_certificates = False
    assert read() == [b"pay"]


def test_a_new_refusal_is_a_refusal(proxy, proxied, alice):
    refusal = {"error": "refused", "code": "embargo", "message": "no", "details": {}, "hint": 1}
    script(proxy, "/decisions", refusal)
    with pytest.raises(Refused, match="embargo"):
        proxied.open(b"pay", alice, no_reference=True)
