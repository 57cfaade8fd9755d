"""Waits, recoveries and vetoes, in watches, streams and lists."""

import threading
import time
from contextlib import suppress
from datetime import timedelta

import pytest
from msgspec.structs import replace
from proxy import BUSY, script

from quorate import Config, Guardian, Member, PrivateKey, RecoveryQuorum, Unknown


@pytest.fixture
def notary():
    return PrivateKey.generate()


@pytest.fixture
def vault(client, name, config, alice, bob, carol, notary):
    day = timedelta(days=1)
    guardians = RecoveryQuorum.of([Guardian("notary", notary.public_key)], threshold=1, delay=day)
    guarded = config.safeguarded(rotation_delay=day, recovery=guardians)
    return client.found(name, guarded, [alice, bob, carol, notary])


@pytest.fixture
def eviction(vault, config):
    return vault.epoch.successor(config.changed(remove=["carol"]))


def told(watch, count):
    events = [watch.poll(30) for _ in range(count)]
    return [event.alarm.cause if event.alarm else event.item.outcome for event in events]


def test_a_watch_gives_each_alarm_once_even_past_an_expired_cursor(
    client, vault, eviction, alice, bob, carol, notary
):
    watch = client.watch(vault.pending().position)
    takeover = vault.propose(eviction, alice)
    takeover.approve(alice)
    takeover.approve(bob)
    vault.propose(eviction, notary)
    assert told(watch, 4) == ["open", "waiting", "open", "recovery"]

    takeover.veto(carol)
    [cursor] = watch.position.cursors
    expired = (replace(cursor, sequence=10**9),)
    watch = client.watch(replace(watch.position, cursors=expired, checksum=None))
    assert told(watch, 1) == ["veto"]
    takeover.veto(bob)
    assert told(watch, 2) == ["veto", "vetoed"]


def test_a_stream_and_the_list_show_a_wait(client, vault, eviction, alice, bob, carol):
    batches = client.follow_inbox([carol.public_key], pinned=[vault])
    rotations = (item for batch in batches for item in batch if item.committee.name == vault.name)
    takeover = vault.propose(eviction, alice)
    assert next(rotations).seen.lock.approved_ms is None

    def alarming():
        return [view.id for view in client.proposals(carol.public_key, alarming=True)]

    takeover.approve(alice)
    assert takeover.id not in alarming()
    takeover.approve(bob)
    assert takeover.id in alarming()
    assert next(each for each in rotations if each.seen.lock.approved_ms) == takeover
    batches.close()


def test_a_new_watch_first_gives_what_is_waiting_and_only_once(
    client, vault, eviction, alice, bob, carol
):
    takeover = vault.propose(eviction, alice)
    takeover.approve(alice)
    takeover.approve(bob)
    watches = [vault.watch(), client.watch(client.inbox(carol.public_key).position)]
    assert [told(watch, 1) for watch in watches] == [["waiting"]] * 2
    takeover.veto(carol)
    assert [told(client.watch(watch.position), 1) for watch in watches] == [["veto"]] * 2


def next_alarm(watch):
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with suppress(Unknown):
            if (event := watch.poll(1)) and event.alarm:
                return event.alarm.cause
    return None


def test_a_watch_gives_alarms_once_while_the_history_cannot_be_read(
    client, proxy, vault, eviction, alice, bob, carol
):
    positions = [vault.pending().position, client.inbox(carol.public_key).position]
    takeover = vault.propose(eviction, alice)
    takeover.approve(alice)
    takeover.approve(bob)
    script(proxy, "/history", BUSY)
    new = proxy.client.committee(vault.name, trusted=vault.epoch).watch()
    assert next_alarm(new) == "waiting"

    saved = []
    for old in positions:
        expired = tuple(replace(cursor, sequence=10**9) for cursor in old.cursors)
        watch = proxy.client.watch(replace(old, cursors=expired, checksum=None))
        assert next_alarm(watch) == "waiting"
        saved.append(watch.position)
    takeover.veto(carol)
    assert [next_alarm(client.watch(position)) for position in saved] == ["veto"] * 2


def test_a_strangers_invitations_keep_no_alarm_of_the_keys_own_committee_waiting(
    client, vault, eviction, alice, bob, carol, notary
):
    stranger, day = PrivateKey.generate(), timedelta(days=1)
    own = Config.of([Member("stranger", stranger.public_key, 1, True)], threshold=1)
    guardians = RecoveryQuorum.of([Guardian("notary", notary.public_key)], threshold=1, delay=day)
    own = own.safeguarded(rotation_delay=day, recovery=guardians)
    lure = client.found(f"{vault.name}-lure", own, [stranger, notary])
    watch = client.watch(client.inbox(carol.public_key).position)
    invitation = lure.epoch.successor(own.changed(add=[Member("carol", carol.public_key, 1, True)]))
    flood = len([lure.propose(invitation, notary) for _ in range(200)])
    assert next_alarm(watch) == "recovery"
    takeover = vault.propose(eviction, alice)
    takeover.approve(alice)
    takeover.approve(bob)
    causes = []
    while causes[-1:] != ["waiting"] and len(causes) < flood:
        causes.append(next_alarm(watch))
        time.sleep(0.3)  # Its user pages someone.
    assert causes[-1] == "waiting" and len(causes) < flood


def test_the_alarms_of_one_of_the_keys_committees_keep_none_of_another_waiting(
    client, vault, eviction, config, alice, bob, carol, notary
):
    noisy = client.found(f"{vault.name}-noisy", vault.epoch.config, [alice, bob, carol, notary])
    watch = client.watch(client.inbox(carol.public_key).position)
    noise = noisy.epoch.successor(config.changed(remove=["bob"]))
    flood = len([noisy.propose(noise, notary) for _ in range(250)])
    causes = []
    while causes[-1:] != ["waiting"] and len(causes) < flood:
        causes.append(next_alarm(watch))
        time.sleep(0.3)  # Its user pages someone.
        if len(causes) == 25:  # By now the lookout holds the flood too.
            takeover = vault.propose(eviction, alice)
            takeover.approve(alice)
            takeover.approve(bob)
    assert causes[-1] == "waiting" and len(causes) < flood


def test_a_slow_look_gives_no_alarm_of_a_proposal_that_has_ended_meanwhile(
    proxy, vault, eviction, notary, alice, bob, carol, monkeypatch
):
    looks, may_end, get = [], threading.Event(), proxy.client.transport.get

    def slowly(path, *arguments, **query):
        answer = get(path, *arguments, **query)
        if path.endswith("/proposals"):
            looks.append(threading.current_thread())
            may_end.wait()
        return answer

    watch = proxy.client.watch(vault.pending().position)
    takeover = vault.propose(eviction, notary)
    monkeypatch.setattr(proxy.client.transport, "get", slowly)
    # That keeps the watch behind until its first look.
    proxy.alter = lambda path, answer: BUSY if "/events" in path and not looks else answer
    assert next_alarm(watch) == "recovery"
    for member in (alice, bob, carol):
        if takeover.veto(member).outcome == "vetoed":
            break
    while next(watch).item.outcome != "vetoed":
        pass
    may_end.set()
    for look in looks:
        look.join()
    assert watch.poll(2) is None


def test_an_invited_key_gets_its_alarm_while_the_history_cannot_be_read(
    client, proxy, vault, config, notary
):
    key = PrivateKey.generate().public_key
    old = client.inbox(key).position
    vault.propose(vault.epoch.successor(config.changed(add=[Member("new", key, 1, True)])), notary)
    script(proxy, "/history", BUSY)
    expired = tuple(replace(cursor, sequence=10**9) for cursor in old.cursors)
    watch = proxy.client.watch(replace(old, cursors=expired, checksum=None))
    assert next_alarm(watch) == "recovery"
