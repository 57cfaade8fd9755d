"""Lost answers and lies."""

import time

import pytest
from proxy import BUSY, LOCKED_OUT, NOT_ADMITTED, honest, hurried, script

from quorate import Decision, Interrupted, Invalid, PastRetention, Refused, Unknown
from quorate.transport import PATIENCE_S


def test_one_connection_serves_many_requests(proxy, proxied):
    for _ in range(5):
        proxied.refresh()
    assert len(proxy.peers) == 1


def test_a_write_whose_answers_are_lost_runs_once(proxy, proxied, committee, alice):
    script(proxy, "/decisions", None, BUSY, {"nonsense": 1}, honest)
    decision = proxied.open(b"once", alice, no_reference=True)
    assert [view.id for view in committee.history()] == [decision.id]


def test_unknown_carries_the_request_and_outranks_a_later_lockout(
    proxy, proxied, client, committee, alice
):
    script(proxy, "/decisions", None, LOCKED_OUT)
    with hurried(proxy), pytest.raises(Unknown) as unknown:
        proxied.open(b"once", alice, no_reference=True)
    request = unknown.value.request
    assert client.submit(request).tally.outcome == "open"
    assert [view.id for view in committee.history()] == [request.body.id]


def test_a_lockout_alone_is_a_refusal_that_is_safe_to_print(proxy, proxied):
    script(proxy, proxied.name, LOCKED_OUT)
    with pytest.raises(Refused) as refused:
        proxied.refresh()
    assert str(refused.value).isprintable()


def test_a_batch_resends_only_what_is_unknown(proxy, proxied, alice):
    sizes = []

    def two_are_busy(answers):
        sizes.append(len(answers))
        return [*answers[:-2], BUSY, BUSY]

    script(proxy, "/batch", two_are_busy, two_are_busy, LOCKED_OUT)
    first, second, *rest = proxied.open_many([b"1", b"2", b"3", b"4"], alice, no_reference=True)
    assert sizes == [4, 2]
    assert isinstance(first, Decision) and isinstance(second, Decision)
    assert [it.request.body.payload for it in rest if isinstance(it, Unknown)] == [b"3", b"4"]


def test_a_list_is_partial_only_on_request(proxy, alice):
    script(proxy, "/committees", lambda page: page | {"unreachable": [2]})
    assert proxy.client.committees(alice.public_key, partial=True).unreachable == (2,)
    with hurried(proxy), pytest.raises(Unknown):
        proxy.client.committees(alice.public_key)
    script(proxy, "/2", BUSY)
    with hurried(proxy):
        assert proxy.client.inbox(alice.public_key, partial=True).unreachable == (2,)
    with hurried(proxy), pytest.raises(Unknown):
        proxy.client.inbox(alice.public_key)


def test_a_server_cannot_swap_what_is_voted_on(proxy, proxied, committee, config, alice):
    def fetch(path):
        return proxy.node.request("GET", f"/v1/committees/{committee.name}/{path}").json()

    shown, meant = (
        committee.open(payload, alice, no_reference=True) for payload in (b"shown", b"meant")
    )
    script(proxy, "/certificate", fetch(f"decisions/{shown.id}/certificate"))
    with pytest.raises(Invalid, match="another decision"):
        proxied.decision(meant.id)

    shown, meant = (
        committee.propose(committee.epoch.successor(config.changed(threshold=n)), alice)
        for n in (3, 1)
    )
    script(proxy, meant.id, fetch(f"proposals/{shown.id}") | {"id": meant.id})
    with pytest.raises(Invalid, match="another proposal"):
        proxied.rotation(meant.id)


def test_a_server_cannot_invent_or_rewind_epochs(proxy, proxied, committee, rotate, alice):
    script(proxy, "/decisions", lambda opened: opened | {"epoch_hash": "1" * 64})
    with pytest.raises(Unknown, match=r"bad_answer.*verified chain"):
        proxied.open(b"pay", alice, no_reference=True)

    old = proxy.node.request("GET", f"/v1/committees/{committee.name}").json()
    rotate()
    assert proxied.refresh().number == 2
    script(proxy, committee.name, old)
    with pytest.raises(Invalid, match="reached 2"):
        proxied.refresh()


@pytest.mark.parametrize(("index", "reason"), [(0, "breaks"), (-1, "does not lead")])
def test_a_server_cannot_rewrite_what_precedes_a_trusted_epoch(
    index, reason, proxy, committee, rotate
):
    def rewritten(page):
        if len(page["links"]) > 1:
            page["links"][index]["rotation"]["proposal"]["body"]["next"]["config"]["frozen"] = True
        return page

    rotate()
    rotate()
    resumed = proxy.client.committee(committee.name, trusted=committee.epoch)
    script(proxy, "/chain", rewritten)
    with pytest.raises(Invalid, match=reason):
        resumed.epoch_at(2)


@pytest.mark.parametrize(("cause", "error"), [("retention", PastRetention), ("loss", Interrupted)])
def test_a_history_names_its_gaps_and_fails_if_asked_for_more(cause, error, proxy, proxied, alice):
    decision = proxied.open(b"kept", alice, no_reference=True)
    gaps = [
        {"from_ms": 0, "until_ms": 999, "cause": cause},
        {"from_ms": 2000, "until_ms": 2999, "cause": "restart"},
    ]
    script(proxy, "/history", lambda page: page | {"gaps": gaps, "dating": None})
    assert [gap.cause for gap in proxied.history().gaps] == [cause, "restart"]
    assert [view.id for view in proxied.history(since_ms=1000)] == [decision.id]
    with pytest.raises(error, match="complete only from 1000 ms"):
        proxied.history(since_ms=999)


def test_a_history_whose_page_has_failed_does_not_seem_to_end(monkeypatch, proxy, proxied, alice):
    monkeypatch.setattr("quorate.lists.PAGE", 1)
    opened = {proxied.open(payload, alice, no_reference=True).id for payload in (b"one", b"two")}
    history = proxied.history()
    first = next(history)
    script(proxy, "/history", LOCKED_OUT | {"code": "forbidden"}, honest)
    with pytest.raises(Refused):
        next(history)
    assert {first.id, *(view.id for view in history)} == opened


def test_a_try_that_was_not_admitted_puts_no_refusal_in_doubt(proxy, proxied, alice):
    frozen = {"error": "refused", "code": "frozen", "message": "frozen", "details": {"epoch": 1}}
    script(proxy, "/decisions", NOT_ADMITTED, frozen)
    with pytest.raises(Refused):
        proxied.open(b"alone", alice, no_reference=True)
    script(proxy, "/batch", [NOT_ADMITTED] * 2, [frozen] * 2)
    answer, _ = proxied.open_many([b"in a batch"] * 2, alice, no_reference=True)
    assert isinstance(answer, Refused)


def test_a_caller_hears_not_admitted_only_if_no_try_was(proxy, proxied, alice):
    for first, heard in [(NOT_ADMITTED, "not_admitted"), (None, "busy")]:
        script(proxy, "/batch", first and [first] * 2, [NOT_ADMITTED] * 2)
        with hurried(proxy):
            answer, _ = proxied.open_many([heard.encode()] * 2, alice, no_reference=True)
        assert answer.code == heard


def test_a_node_whose_every_answer_is_slow_is_waited_for(proxy, proxied):
    def slowly(answer):
        time.sleep(PATIENCE_S + 0.5)
        return answer

    script(proxy, proxied.name, slowly)
    assert proxied.refresh().number == 1
