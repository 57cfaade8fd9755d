"""The client against a real cluster."""

import os
import signal
import socket
from dataclasses import replace
from datetime import timedelta
from itertools import islice
from pathlib import Path

import pytest
from conftest import Cli
from msgspec import structs

import quorate
from quorate import (
    Client,
    Cluster,
    Guardian,
    Invalid,
    Member,
    NotFound,
    Position,
    PrivateKey,
    RecoveryQuorum,
    Refused,
    Stale,
    StillOpen,
)


def open_briefly(committee, key, seconds=3):
    """On a starved machine an open can take longer than its life, and is then rightly refused."""
    try:
        return committee.open(b"pay", key, life=timedelta(seconds=seconds), no_reference=True)
    except Refused as refusal:
        if refusal.code != "too_late" or seconds > 12:
            raise
        return open_briefly(committee, key, 2 * seconds)


def test_a_decision_ends_in_each_way(committee, alice, bob, carol):
    approved, rejected, withdrawn = (
        committee.open(b"pay", alice, no_reference=True) for _ in range(3)
    )
    expired = open_briefly(committee, bob)
    with pytest.raises(StillOpen):
        approved.wait(0.05)
    for key in (alice, bob):
        approved.approve(key)
        rejected.reject(key)
    withdrawn.withdraw(alice)

    outcomes = [each.wait(30).outcome for each in (approved, rejected, withdrawn, expired)]
    assert outcomes == ["approved", "rejected", "withdrawn", "expired"]
    assert {vote.voter for vote in approved.status().votes} == {"alice", "bob"}
    with pytest.raises(Refused) as late:
        approved.approve(carol)
    assert late.value.code == "decision_ended"


def test_a_takeover_is_vetoed_and_guardians_recover(client, name, config, alice, bob, carol):
    notary, heir = PrivateKey.generate(), PrivateKey.generate()
    guardians = [Guardian("notary", notary.public_key)]
    locked = config.safeguarded(rotation_delay=timedelta(days=1))
    vault = client.found(name, locked, [alice, bob, carol])
    takeover = vault.propose(vault.epoch.successor(config.changed(remove=["carol"])), alice)
    takeover.approve(alice)
    assert takeover.approve(bob).lock.approved_ms
    with pytest.raises(Refused, match="already_approved"):
        takeover.withdraw(alice)
    assert [takeover.veto(key).outcome for key in (bob, carol)] == ["open", "vetoed"]

    delay = timedelta(milliseconds=300)
    guarded = config.safeguarded(recovery=RecoveryQuorum.of(guardians, threshold=1, delay=delay))
    estate = client.found(f"{name}.estate", guarded, [alice, bob, carol, notary])
    heirs = quorate.Config.of([Member.voter("heir", heir.public_key)], threshold=1)
    recovery = estate.propose(estate.epoch.successor(heirs), notary)
    for key in (notary, heir):
        recovery.approve(key)
    assert recovery.wait(30).outcome == "executed"
    chain = quorate.from_json(quorate.to_json(estate.chain(times=True)), quorate.Chain)
    head = quorate.verify_chain(chain, client.trust, genesis=estate.genesis).head
    assert head.config == heirs.changed(revoke=chain.links[0].epoch.config.revoked)
    assert chain.links[1].activated_ms >= chain.links[0].activated_ms + 300


def test_a_decision_is_judged_by_the_epoch_that_it_captured(client, committee, rotate, alice, bob):
    id = committee.open(b"before", alice, no_reference=True).id
    dana = PrivateKey.generate("p256")
    rotation = rotate(dana, remove=["bob"], add=[Member.voter("dana", dana.public_key)])
    rotate()
    assert bob.public_key in rotation.parent().config.by_key

    resumed = client.committee(committee.name, trusted=committee.epoch)
    decision = resumed.decision(id)
    assert decision.payload == b"before"
    with pytest.raises(Refused, match="not_a_voter"):
        decision.approve(dana)
    decision.approve(bob)
    assert decision.approve(alice).outcome == "approved"
    assert decision.wait(30).epoch.number == 1


def test_a_rival_rotation_makes_others_stale(committee, rotate, alice, bob):
    freeze = committee.epoch.successor(committee.epoch.config.changed(frozen=True))
    loser = committee.propose(freeze, bob)
    rotate()
    assert loser.wait(30).outcome == "stale"
    with pytest.raises(Stale):
        loser.approve(alice)
    with pytest.raises(Stale):
        committee.propose(freeze, bob)


def test_a_short_longest_life_shortens_the_default(committee, rotate, alice):
    rotate(max_life=timedelta(minutes=10))
    view = committee.open(b"soon", alice, no_reference=True).status()
    assert view.deadline_ms - view.opened_ms <= 600_000


def test_a_request_is_void_after_submit_within(cluster, committee, alice):
    late = Client(cluster, submit_within=timedelta(minutes=-1))
    with late, pytest.raises(Refused, match="too_late"):
        late.committee(committee.name).open(b"slow", alice, no_reference=True)


def test_what_is_missing_or_pinned_otherwise_is_an_error(client, committee, alice):
    with pytest.raises(NotFound):
        client.committee("nobody")
    # Only the terms show that an id is of no lost generation.
    sent = committee.open(b"pay", alice, no_reference=True)
    unsent = replace(sent, request=structs.replace(sent.request, payload_hex="00"))
    with pytest.raises(NotFound):
        unsent.status()
    with pytest.raises(Invalid, match="another genesis"):
        client.committee(committee.name, genesis="1" * 64)
    with pytest.raises(Invalid, match="not a name"):
        client.committee("../fleet")


def test_batches_and_lists_span_pages(client, committee, alice, bob, carol):
    decisions = committee.open_many((b"%d" % n for n in range(1100)), alice, no_reference=True)
    ids = sorted(decision.id for decision in decisions)
    assert sorted(view.id for view in committee.pending().decisions) == ids
    assert sorted(view.id for view in client.inbox(carol.public_key).decisions) == ids

    votes = [each.sign_vote("approve", key) for each in decisions for key in (alice, bob)]
    stranger = decisions[0].sign_vote("approve", PrivateKey.generate())
    refused, *tallies = client.batch([stranger, *votes])
    assert isinstance(refused, Refused)
    assert all(isinstance(tally, quorate.Tally) for tally in tallies)
    assert [view.tally.outcome for view in committee.history()] == ["approved"] * 1100


def test_the_largest_payloads_are_split_over_batches(committee, alice):
    decisions = committee.open_many([bytes(131_072)] * 20, alice, no_reference=True)
    assert committee.decision(decisions[-1].id).payload == bytes(131_072)
    with pytest.raises(Invalid):
        committee.open(bytes(131_073), alice, no_reference=True)


def test_committees_and_chains_span_pages(
    monkeypatch, client, committee, rotate, config, alice, bob, carol
):
    monkeypatch.setattr("quorate.lists.PAGE", 2)
    get = client.transport.get

    def two_links_at_most(path, *arguments, **query):
        if path.endswith("/chain"):
            query["limit"] = min(int(query["limit"]), 2)
        return get(path, *arguments, **query)

    monkeypatch.setattr(client.transport, "get", two_links_at_most)
    names = [f"{committee.name}-{n}" for n in range(4)]
    client.batch(client.sign_genesis(name, config, [alice, bob, carol]) for name in names)
    listed = client.committees(bob.public_key).epochs
    assert [epoch.committee for epoch in listed] == [committee.name, *names]

    for _ in range(5):
        rotate()
    assert client.committee(committee.name).epoch == committee.epoch
    resumed = client.committee(committee.name, trusted=committee.epoch)
    assert resumed.epoch_at(1).hash == committee.genesis
    assert len(resumed.chain().links) == 6


def test_a_watch_resumes_on_another_node(cluster, client, committee, rotate, alice, bob):
    watch = client.watch(client.inbox(bob.public_key).position)
    assert watch.poll(0.05) is None
    ids = [committee.open(b"%d" % n, alice, no_reference=True).id for n in range(3)]
    assert watch.poll(30).item.id == ids[0]
    saved = quorate.to_json(watch.position)

    with Client(cluster, via=3) as other:
        resumed = other.watch(quorate.from_json(saved, Position))
        assert [event.item.id for event in islice(resumed, 2)] == ids[1:]

    watch = committee.watch()
    rotate()
    assert next(event for event in watch if not event.item).epoch_hash == committee.epoch.hash


def test_a_position_that_is_damaged_or_of_another_network_is_refused(client, committee, alice):
    watch = committee.watch()
    committee.open(b"pay", alice, no_reference=True)
    assert watch.poll(30)
    saved = quorate.to_json(watch.position)
    assert quorate.from_json(saved, Position) == watch.position
    for place in range(len(saved)):
        flipped = saved[:place] + bytes([saved[place] ^ 1]) + saved[place + 1 :]
        with pytest.raises(quorate.Invalid, match=r"(?i)position"):
            quorate.from_json(flipped, Position)
    with pytest.raises(quorate.Invalid, match="another network"):
        client.watch(structs.replace(watch.position, network="0" * 64, checksum=None))


def test_no_new_epoch_holds_a_number_that_json_readers_round(
    client, committee, config, alice, bob, carol
):
    def living(ms):
        return config.changed(max_life=timedelta(milliseconds=ms))

    client.found(f"{committee.name}-a", living(2**53 - 1), [alice, bob, carol]).open(
        b"", alice, no_reference=True
    )
    with pytest.raises(Invalid, match="max_life_ms is over"):
        client.found(f"{committee.name}-b", living(2**53), [alice, bob, carol])
    with pytest.raises(Invalid, match="max_life_ms is over"):
        committee.propose(committee.epoch.successor(living(2**53)), alice)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
def test_failover(fault, cluster, cli, committee, alice, bob):
    node = cli.json("cluster", "status", "--dir", cluster.parent)["nodes"][0]
    with Client(cluster, via=node["id"], timeout=30) as client:
        committee = client.committee(committee.name, genesis=committee.genesis)
        watch = committee.watch()
        decision = committee.open(b"before", alice, no_reference=True)
        assert next(watch).item.outcome == "open"
        os.kill(node["pid"], fault)
        try:
            tallies = client.batch(decision.sign_vote("approve", key) for key in (alice, bob))
            assert "approved" in {tally.outcome for tally in tallies}
            assert decision.wait(30).outcome == "approved"
            assert next(watch).item.outcome == "approved"
        finally:
            if fault == signal.SIGSTOP:
                os.kill(node["pid"], signal.SIGCONT)
            cli("cluster", "up", "--dir", cluster.parent)


def free_port_pair():
    while True:
        with socket.create_server(("127.0.0.1", 0)) as first:
            port = first.getsockname()[1]
            try:
                socket.create_server(("127.0.0.1", port + 1)).close()
            except (OSError, OverflowError):
                continue
            return port


def test_tls_and_token(tmp_path, config, alice, bob, carol):
    cli = Cli(tmp_path, tmp_path / "net/cluster.toml")
    machine = f'host = "127.0.0.1"\nzone = "a"\nbase_port = {free_port_pair()}'
    (tmp_path / "fleet.toml").write_text(f"replicas = 1\nshards = 1\n[[machine]]\n{machine}\n")
    for out in ("net", "other"):
        cli("cluster", "found", "fleet.toml", "--out", out)

    def read(timeout=30, **changes):
        cluster = Cluster.load(cli.cluster)
        for field, value in changes.items():
            setattr(cluster, field, value)
        with Client(cluster, timeout=timeout) as client:
            return client.committee("fleet", genesis=cluster.fleet_genesis)

    try:
        cli("cluster", "up", "--dir", "net/machines/127.0.0.1")
        assert read().epoch.number == 1
        with Client(cli.cluster, timeout=30) as client:
            large = client.found("vault", config, [alice, bob, carol]).open(
                bytes(100_000), alice, no_reference=True
            )
            assert next(filter(None, client.follow_inbox([bob.public_key])))[0].id == large.id
        with pytest.raises(Refused, match="unauthenticated"):
            read(token_file=tmp_path / "other/client.token")
        with pytest.raises(Refused, match="wrong_network"):
            read(network="1" * 64)
        with pytest.raises(Refused, match="wrong_network"):
            read(restore="1" * 64)
        with pytest.raises(quorate.Unknown, match="CERTIFICATE_VERIFY_FAILED"):
            read(timeout=1, ca_file=tmp_path / "other/ca.pem")
        # A running client follows a change of either file.
        for field, name in ("ca_file", "ca.pem"), ("token_file", "client.token"):
            cluster, path = Cluster.load(cli.cluster), tmp_path / f"changing-{name}"
            right = Path(getattr(cluster, field)).read_bytes()
            path.write_bytes((tmp_path / "other" / name).read_bytes())
            setattr(cluster, field, str(path))
            with Client(cluster, timeout=30) as client:
                path.write_bytes(right)
                assert client.committee("fleet", genesis=cluster.fleet_genesis).epoch.number == 1
    finally:
        cli("cluster", "down", "--dir", "net/machines/127.0.0.1")
