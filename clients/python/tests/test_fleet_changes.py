"""What a client makes of a fleet whose limits or nodes are not those that it first met."""

import time
from datetime import timedelta

from test_restarts import approve, told
from test_restores import fleet, pardon_the_loss, restore  # noqa: F401

from quorate import Client


def test_a_watch_recovers_an_old_decision_whatever_the_limit_on_lives_is_by_now(
    fleet,  # noqa: F811
    config,
    alice,
    bob,
    carol,
):
    def limit_lives(ms):
        fleet("fleet", "limits", f"max_life_ms={ms}", "-k", "net/fleet/operator.key", "--yes")

    with Client(fleet.cluster, timeout=30) as early, Client(fleet.cluster, timeout=30) as late:
        vault = early.found("vault", config, [alice, bob, carol])
        limit_lives(60_000)
        assert early.network.limits.max_life_ms == 60_000
        limit_lives(3_600_000)
        early.submit_within = timedelta(seconds=45)
        decision = approve(
            vault.open(b"old", alice, life=timedelta(minutes=30), no_reference=True), bob
        )
        time.sleep(107)  # Past its `submit_by_ms`, by more than the least limit.
        limit_lives(60_000)
        positions = {client: client.inbox(bob.public_key).position for client in (early, late)}
        decision.approve(alice)
        fleet("cluster", "down", "--dir", "net")
        fleet("cluster", "up", "--dir", "net")
        for client, position in positions.items():
            watch = client.watch(position)
            assert (decision.id, "approved") in map(told, iter(lambda w=watch: w.poll(30), None))


def test_a_stand_ins_receipt_is_looked_for_in_the_roster_only_briefly_and_once(
    fleet,  # noqa: F811
    config,
    alice,
    bob,
    carol,
    monkeypatch,
):
    fleet("fleet", "backup", "--out", "backup")
    with restore(fleet) as client:
        paths, get = [], client.transport.get

        def counted(path, *arguments, **query):
            paths.append(path)
            return get(path, *arguments, **query)

        monkeypatch.setattr(client.transport, "get", counted)
        vault = client.found("vault", config, [alice, bob, carol])
        pardon_the_loss(client, alice, bob)
        for payload in (b"first", b"second"):
            assert (
                approve(vault.open(payload, alice, no_reference=True), alice, bob).wait(30).outcome
                == "approved"
            )
        assert paths.count("/roster") <= 5
