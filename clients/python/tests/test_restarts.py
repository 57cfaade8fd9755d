"""What a restart of every node does to watches, open items and signed requests."""

import json
import math
import time
from collections import Counter
from datetime import timedelta
from unittest.mock import ANY

import pytest
from proxy import hurried

import quorate
from quorate import CursorExpired, Interrupted, Member, Position, PrivateKey, Unknown

EXPIRED = {"error": "refused", "code": "cursor_expired", "message": "", "details": {}}


def told(event):
    return (event.item.id, event.item.outcome) if event.item else ("epoch", event.epoch)


def hear(client, saved, until):
    """All that a watcher is told up to the event `until`, if it is restarted after each one."""
    heard = []
    while until not in heard:
        watch = client.watch(quorate.from_json(saved, Position))
        event = watch.poll(30)
        assert event, heard
        heard.append(told(event))
        saved = quorate.to_json(watch.position)
    return heard, saved


def approve(decision, *keys):
    for key in keys:
        decision.approve(key)
    return decision


def test_no_watch_misses_or_repeats_what_happened_before_a_restart(
    client, committee, rotate, restart, alice, bob, carol
):
    approve(committee.open(b"long ago", alice, no_reference=True), alice, carol)
    voted_on = approve(committee.open(b"not in bob's inbox", alice, no_reference=True), bob)
    untouched = committee.open(b"in bob's inbox", alice, no_reference=True)
    inbox = client.watch(client.inbox(bob.public_key).position)
    first = committee.open(b"heard", alice, no_reference=True)
    assert told(inbox.poll(30)) == (first.id, "open")
    positions = {
        "watch": committee.watch().position,
        "pending": committee.pending().position,
        "inbox": client.inbox(bob.public_key).position,
        "inbox watch": inbox.position,
    }

    approve(voted_on, alice)
    approve(untouched, alice, carol)
    approve(first, alice, carol)
    brief = approve(
        committee.open(b"opened and ended unseen", alice, no_reference=True), alice, bob
    )
    rotation = rotate()
    restart()
    last = committee.open(b"after", alice, no_reference=True)
    last.withdraw(alice)

    expected = [
        *((each.id, "approved") for each in (voted_on, untouched, first, brief)),
        *((each.id, "open") for each in (brief, rotation, last)),
        ("epoch", 2),
        (rotation.id, "executed"),
        (last.id, "withdrawn"),
    ]
    end = (committee.open(b"the end", alice, no_reference=True).id, "open")
    for way, position in positions.items():
        watch = client.watch(quorate.from_json(quorate.to_json(position), Position))
        wanted = [*expected, end]
        assert Counter(told(watch.poll(30)) for _ in wanted) == Counter(wanted), way
        assert watch.poll(0.2) is None, way

    # A position that is saved in the middle of a recovery is as good as any.
    heard, _ = hear(client, quorate.to_json(positions["watch"]), (last.id, "withdrawn"))
    assert len(heard) == len(set(heard)) and (brief.id, "approved") in heard


def test_an_inbox_hears_of_a_seat_that_came_and_went_unseen(
    client, committee, rotate, restart, alice
):
    dana = PrivateKey.generate()
    watch = client.watch(client.inbox(dana.public_key).position)
    before = committee.open(b"not dana's", alice, no_reference=True)
    rotate(dana, add=[Member.opener("dana", dana.public_key)])
    during = committee.open(b"dana's", dana, no_reference=True)
    during.withdraw(dana)
    rotate(remove=["dana"])
    before.withdraw(alice)
    restart()
    heard = [told(watch.poll(30)) for _ in range(8)]
    assert {("epoch", 2), ("epoch", 3), (during.id, "withdrawn")} <= set(heard)
    assert before.id not in dict(heard) and watch.poll(0.2) is None


def test_a_position_of_version_1_repeats_rather_than_misses(client, committee, alice, bob):
    decision = approve(committee.open(b"pay", alice, no_reference=True), alice, bob)
    cursors = [{"generation": 0, "sequence": 2**40}]
    saved = json.dumps({"cursors": cursors, "committee": committee.name, "key": None, "version": 1})
    heard, _ = hear(client, saved, (decision.id, "approved"))
    assert heard == [("epoch", 1), (decision.id, "open"), (decision.id, "approved")]


@pytest.mark.parametrize(
    ("error", "code"), [("refused", "past_retention"), ("unknown", "unsettled")]
)
def test_what_cannot_be_recovered_is_reported_once(proxy, proxied, committee, alice, error, code):
    gone = committee.open(b"dropped since", alice, no_reference=True)
    watch = proxied.watch()
    gone.withdraw(alice)
    gap = {"from_ms": 0, "until_ms": ANY, "cause": "retention"}
    details = {"reason": "not on record"} if code == "unsettled" else {}

    def forget(path, answer):
        if "sequence=" in path:
            return EXPIRED
        if gone.id in path:
            return EXPIRED | {"error": error, "code": code, "details": details}
        if "/locate" in path:
            return answer | {"gap": "retention", "from_ms": 0}
        return answer | {"decisions": []} if "/history" in path else answer

    proxy.alter = forget
    with pytest.raises(CursorExpired) as missed:
        watch.poll(30)
    assert missed.value.details == {"gaps": [gap], "ids": [gone.id]}
    proxy.alter = lambda path, answer: answer
    later = committee.open(b"later", alice, no_reference=True)
    assert told(watch.poll(30)) == (later.id, "open")


def test_a_report_that_comes_during_a_recovery_is_told(proxy, proxied, committee, alice, bob):
    watch = proxied.watch()

    def report(path, answer):
        if "/history" in path:
            committee.report(bob.public_key, alice)
            proxy.alter = lambda path, answer: answer
        return EXPIRED if "sequence=" in path else answer

    proxy.alter = report
    assert watch.poll(30).reported.stolen == bob.public_key


def test_an_inbox_that_was_only_listed_hears_of_a_freeze_by_reports(proxy, committee, alice, bob):
    position = proxy.client.inbox(bob.public_key).position
    for key in (alice, bob):
        committee.report(bob.public_key, key)
    proxy.alter = lambda path, answer: EXPIRED if "sequence=" in path else answer
    watch = proxy.client.watch(position)
    first, second, freeze = (watch.poll(30) for _ in range(3))
    assert first.change.reported and second.change.reported and told(freeze) == ("epoch", 2)


def test_what_ends_during_a_first_look_is_told(proxy, committee, alice, bob):
    decision = approve(committee.open(b"not in bob's inbox", alice, no_reference=True), bob)
    time.sleep(0.01)
    committee.open(b"moves the shard's time on", alice, no_reference=True)
    position, pages = proxy.client.inbox(bob.public_key).position, []
    own = f"/{quorate.shard_of(committee.name, len(position.cursors))}/events?"

    def end(path, answer):
        if own not in path:
            return answer
        decision.approve(alice)
        pages.append(answer)
        return answer if len(pages) == 1 else EXPIRED

    proxy.alter = end
    watch = proxy.client.watch(position)
    assert (decision.id, "approved") in map(told, iter(lambda: watch.poll(30), None))


def test_a_refusal_ends_no_watch_if_the_shard_went_back_while_it_was_catching_up(
    proxy, proxied, committee, restart, alice
):
    watch = proxied.watch()
    missed = committee.open(b"missed", alice, no_reference=True)
    lost = watch.position.memories[0]["bookmark"]
    restart()

    def go_back(path, answer):
        if "/history" in path:
            proxy.alter = lambda path, answer: answer
            return EXPIRED | {"code": "invalid"}
        return answer | {"bookmark": lost} if "bookmark" in answer else answer

    proxy.alter = go_back
    with pytest.raises(Unknown, match="busy"):
        watch.poll(30)
    assert told(watch.poll(30)) == (missed.id, "open")


def test_a_restart_interrupts_and_nothing_is_signed_anew(
    proxy, proxied, client, committee, restart, cli, alice, bob
):
    kept, doubted = (
        approve(committee.open(b"pay", alice, no_reference=True), alice) for _ in range(2)
    )
    proxy.writes_to_delay = math.inf
    with hurried(proxy), pytest.raises(Unknown) as unknown:
        proxied.open(b"never arrives", alice, no_reference=True)
    restart()

    with pytest.raises(Interrupted):
        client.submit(unknown.value.request)
    assert kept.approve(bob).outcome == "approved"
    assert doubted.withdraw(alice).outcome == "interrupted"
    certificate = doubted.wait(30)
    assert certificate.outcome == "interrupted"
    for name, proof in (("chain.json", committee.chain()), ("proof.json", certificate)):
        (cli.directory / name).write_bytes(quorate.to_json(proof))
    cli("verify", "chain.json", "proof.json")
    fresh = committee.open(b"signed for the new generation", alice, no_reference=True)
    assert {view.id for view in committee.history()} == {kept.id, doubted.id, fresh.id}


def test_a_returning_watch_raises_the_alarms_of_what_ran_and_of_what_was_interrupted(
    client, name, config, restart, alice, bob, carol
):
    def take_over(name, delay):
        locked = config.safeguarded(rotation_delay=delay)
        vault = client.found(name, locked, [alice, bob, carol])
        position = vault.pending().position
        rotation = vault.propose(vault.epoch.successor(locked.changed(remove=["carol"])), alice)
        return position, approve(rotation, alice, bob)

    def alarms(position):
        watch = client.watch(position)
        return [event.alarm.cause for event in (watch.poll(30) for _ in range(4)) if event.alarm]

    before_waiting, _ = take_over(name, timedelta(days=1))
    before_running, rotation = take_over(f"{name}-quick", timedelta(milliseconds=100))
    assert rotation.wait(30).outcome == "executed"
    restart()
    assert alarms(before_waiting) == ["waiting", "interrupted"]
    assert alarms(before_running) == ["waiting"]
