"""Waits, recoveries and vetoes, in watches, streams and lists."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from quorate import Guardian, PrivateKey, RecoveryQuorum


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
