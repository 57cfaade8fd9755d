"""What a restore, a changed scope and a rate limit do to a watch."""

import json
import shutil
import time
from datetime import timedelta
from hashlib import sha256
from pathlib import Path

import pytest
from conftest import Cli
from msgspec.structs import replace
from test_restarts import EXPIRED, approve, told

from quorate import Client, Cluster, CursorExpired, Invalid, Position, Refused, from_json, to_json

LIMITED = {"error": "refused", "code": "limit_reached", "message": "", "details": {}}


def sealed(text):
    return f"{text}-{int.from_bytes(sha256(text.encode()).digest()[:4], 'big'):x}"


@pytest.fixture
def fleet(tmp_path):
    """A cluster of its own, in `net` and later in `restored`."""
    cli = Cli(tmp_path, tmp_path / "net/cluster.toml")
    cli("cluster", "up", "--dir", "net", "--nodes", 1, "--shards", 1, "--threads", 1)
    yield cli
    for each in ("net", "restored"):
        if (tmp_path / each).exists():
            cli("cluster", "down", "--dir", each)


def restore(cli):
    cli("cluster", "down", "--dir", "net")
    cli("cluster", "restore", "--from", "backup", "--dir", "restored")
    cli("cluster", "up", "--dir", "restored")
    restored = Cli(cli.directory, cli.directory / "restored/cluster.toml")
    restored("fleet", "close-proving", "-k", "net/fleet/operator.key", "--yes", "--timeout", "60s")
    return Client(restored.cluster, timeout=30)


def restart_with_clock(fleet, monkeypatch, offset):
    fleet("cluster", "down", "--dir", "net")
    with monkeypatch.context() as fast:
        fast.setenv("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
        fast.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        fast.setenv("FAKETIME", offset)
        fleet("cluster", "up", "--dir", "net")


def roll_back(data, old):
    """With the token of its last start, the node takes the copy for a snapshot from that run."""
    for token in data.glob("id-*"):
        shutil.copy(token, old)
    shutil.rmtree(data)
    old.rename(data)


def back_up_a_branch_and_leave_it(fleet, on_the_branch):
    data, old = fleet.directory / "net/nodes/0/data", fleet.directory / "old"
    fleet("cluster", "down", "--dir", "net")
    shutil.copytree(data, old)
    fleet("cluster", "up", "--dir", "net")
    made = on_the_branch()
    fleet("fleet", "backup", "--out", "backup")
    fleet("cluster", "down", "--dir", "net")
    roll_back(data, old)
    fleet("cluster", "up", "--dir", "net")
    return made


def propose(committee, *keys, **changes):
    live = committee.refresh()
    return approve(
        committee.propose(live.successor(live.config.changed(**changes)), keys[0]), *keys
    )


def pardon_the_loss(client, *keys):
    vault = client.committee("vault")
    next_epoch = vault.epoch.successor(vault.epoch.config, pardon=["fingerprint:" + "0" * 16])
    approve(vault.propose(next_epoch, keys[0]), *keys).wait(30)


def until_the_gap(watch):
    heard = []
    with pytest.raises(CursorExpired) as missed:
        while event := watch.poll(30):
            heard.append(told(event))
    return heard, missed.value.details["ids"]


def test_a_watch_gets_past_proposals_whose_epoch_or_committee_a_restore_has_lost(
    fleet, config, alice, bob, carol
):
    locked = config.safeguarded(rotation_delay=timedelta(days=1))
    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", locked, [alice, bob, carol])
        fleet("fleet", "backup", "--out", "backup")
        propose(vault, alice, bob, frozen=True).wait(30)
        younger = client.found("younger", locked, [alice, bob, carol])
        lost = [propose(vault, alice, frozen=False), propose(younger, alice, remove=["bob"])]
        watch = client.watch(client.inbox(carol.public_key).position)
        vault.propose(vault.epoch.successor(locked), bob).withdraw(bob)
        assert watch.poll(30) and watch.poll(30)
    with restore(fleet) as client:
        watch = client.watch(watch.position)
        assert set(until_the_gap(watch)[1]) == {each.id for each in lost}
        propose(client.committee("vault"), alice, bob, remove=["carol"])
        assert [bool(watch.poll(30).alarm) for _ in range(2)] == [False, True]


def test_a_watch_that_last_saw_fast_clocks_tells_of_a_restore_and_what_followed(
    fleet, monkeypatch, config, alice, bob, carol
):
    with Client(fleet.cluster, timeout=30) as client:
        client.found("vault", config, [alice, bob, carol])
        fleet("fleet", "backup", "--out", "backup")
    restart_with_clock(fleet, monkeypatch, "+1h")
    with Client(fleet.cluster, timeout=30) as client:
        position = client.committee("vault").pending().position
    with restore(fleet) as client:
        paid = approve(client.committee("vault").open(b"pay", alice, no_reference=True), alice, bob)
        assert (paid.id, "approved") in until_the_gap(client.watch(position))[0]


def test_a_watch_tells_an_epoch_whose_number_it_has_told_of_another(
    fleet, config, alice, bob, carol
):
    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        fleet("fleet", "backup", "--out", "backup")
        propose(vault, alice, bob, remove=["carol"]).wait(30)
        position = vault.pending().position
    with restore(fleet) as client:
        takeover = propose(client.committee("vault"), bob, carol, remove=["alice"])
        heard, _ = until_the_gap(client.watch(position))
        assert {("epoch", 2), (takeover.id, "executed")} <= set(heard)


def test_a_watch_tells_a_proposal_that_makes_a_lost_epoch_again(fleet, config, alice, bob, carol):
    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        fleet("fleet", "backup", "--out", "backup")
        propose(vault, alice, bob, remove=["carol"]).wait(30)
        position = vault.pending().position
    with restore(fleet) as client:
        again = propose(client.committee("vault"), alice, bob, remove=["carol"])
        again.wait(30)
    for step in ("down", "up"):
        fleet("cluster", step, "--dir", "restored")
    with Client(fleet.directory / "restored/cluster.toml", timeout=30) as client:
        assert (again.id, "executed") in until_the_gap(client.watch(position))[0]


def test_a_position_without_hashes_opens_and_repeats_nothing(proxy, committee, alice):
    now = json.loads(to_json(committee.watch().position))
    memory = {"since_ms": now["memories"][0]["since_ms"], "surveyed": True}
    memory |= {"epochs": {committee.name: 1}, "items": {}, "gaps": [], "scope": 0}
    old = now | {"version": 2, "memories": [memory]}
    del old["unread"]
    sealed = json.dumps(list(old.values())[:-1], separators=(",", ":"))
    old["checksum"] = sha256(sealed.encode()).hexdigest()
    decision = committee.open(b"pay", alice, no_reference=True)
    proxy.alter = lambda path, answer: EXPIRED if "sequence=" in path else answer
    watch = proxy.client.watch(from_json(json.dumps(old), Position))
    assert told(watch.poll(30)) == (decision.id, "open")


def test_a_position_of_0_7_0_keeps_what_it_has_told_and_what_it_owes(cluster):
    saved = Path(__file__).with_name("position-0.7.0.json").read_text()
    with pytest.raises(Invalid, match="checksum"):
        from_json(saved.replace('"due"', '"open"'), Position)
    old = from_json(saved, Position)
    with Client(replace(Cluster.load(cluster), network=old.network)) as client:
        watch = client.watch(old)
        items = watch.position.memories[1]["items"]
        [due] = (id for id, it in old.memories[1]["items"].items() if "due" in it)
        assert told(watch.poll(0)) == (due, "open")
    assert items.keys() == old.memories[1]["items"].keys()
    [alarms] = (it["alarms"] for it in items.values() if "alarms" in it)
    assert alarms == {"recovery": False, "waiting": True, "veto_weight": 1}


@pytest.mark.parametrize("has_expired", [False, True])
def test_a_watch_does_not_move_under_another_scope(
    proxy, client, committee, alice, bob, has_expired
):
    def narrowed(path, answer):
        if has_expired and "sequence=" in path:
            return EXPIRED
        return answer | {"scope": 7} if "/events" in path else answer

    positions = committee.pending().position, client.inbox(bob.public_key).position
    committee.open(b"pay", alice, no_reference=True)
    proxy.alter = narrowed
    for position in positions:
        with pytest.raises(Invalid, match="another scope"):
            proxy.client.watch(position).poll(30)


def test_a_watch_outlasts_a_limit_that_refuses_every_other_read(proxy, committee, alice, bob):
    position, refused = proxy.client.inbox(bob.public_key).position, set()

    def limited(path, answer):
        refused.symmetric_difference_update([path])
        return LIMITED if path in refused else answer

    proxy.alter = limited
    decision = committee.open(b"pay", alice, no_reference=True)
    assert told(next(proxy.client.watch(position))) == (decision.id, "open")


@pytest.mark.parametrize("release", ["this", "0.7.0", "0.6.0", "0.2.0"])
def test_a_feed_from_now_withholds_what_a_restore_brings_from_before_it_began(
    fleet, config, alice, bob, carol, release
):
    def pay(committee, payload):
        decision = committee.open(payload, alice, no_reference=True)
        decision.approve(alice)
        decision.approve(bob)
        return decision.id

    def next_page(client, bookmark, **options):
        with client.feed(pinned="any", after={0: bookmark}, **options) as feed:
            return next(feed)

    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        # More than a page.
        old = vault.open_many([b"%d" % nth for nth in range(300)], alice, no_reference=True)
        votes = [each.sign_vote("approve", key) for each in old for key in (alice, bob)]
        back_up_a_branch_and_leave_it(fleet, lambda: client.batch(votes))
        with client.feed(pinned="any", from_now=True) as feed:
            bookmark = next(feed).bookmark
        if release != "this":
            start = "-s1a3185c5000-0" if release == "0.7.0" else ""
            bookmark = sealed(bookmark.partition("_")[0] + start)
        with pytest.raises((Invalid, Refused), match="damaged"):
            next_page(client, "1" + bookmark)
        if release == "0.2.0":
            bookmark = bookmark.rpartition(".")[0]
    with restore(fleet) as client:
        pardon_the_loss(client, alice, bob)
        new = [pay(client.committee("vault"), payload) for payload in (b"first", b"second")]
        pages = [next_page(client, bookmark, allow_gaps=True, from_now=release < "0.7.0")]
        while not pages[-1].caught_up:
            pages.append(next_page(client, pages[-1].bookmark, allow_gaps=True))
        assert [each.id for page in pages for each in page.certificates] == new
        withheld = {each for page in pages if page.gap == "loss" for each in page.withheld}
        assert withheld == {("vault", each.id) for each in old}
        assert next_page(client, pages[-1].bookmark).gap is None


def test_a_feed_from_now_withholds_what_fast_clocks_dated_before_it_began(
    fleet, config, alice, bob, carol, monkeypatch
):
    restart_with_clock(fleet, monkeypatch, "+1h")
    with Client(fleet.cluster, timeout=30, submit_within=timedelta(hours=2)) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        old = approve(vault.open(b"pay", alice, no_reference=True), alice)
        last_vote = old.sign_vote("approve", bob)
    fleet("cluster", "down", "--dir", "net")
    fleet("cluster", "up", "--dir", "net")
    with Client(fleet.cluster, timeout=30) as client:
        deadline = time.time() + 120
        while client.transport.get("/committees/vault/events", dict)["time_ms"] > 1000 * deadline:
            assert time.time() < deadline, "the time is not set back"
            time.sleep(0.1)
        back_up_a_branch_and_leave_it(fleet, lambda: client.batch([last_vote]))
        with client.feed(pinned="any", from_now=True) as feed:
            bookmark = next(feed).bookmark
    with (
        restore(fleet) as client,
        client.feed(pinned="any", after={0: bookmark}, allow_gaps=True) as feed,
    ):
        assert next(feed).withheld == (("vault", old.id),)


def test_a_feed_stops_at_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held(
    fleet, config, alice, bob, carol
):
    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        stolen = approve(vault.open(b"stolen", carol, no_reference=True), bob, carol)
        fleet("fleet", "backup", "--out", "backup")
        propose(vault, alice, bob, frozen=True).wait(30)
        with client.feed(pinned="any", committee="vault") as feed:
            page = next(page for page in feed if page.held)
    with restore(fleet) as client:
        assert client.committee("vault").decision(stolen.id).status().tally.clearance == "frozen"
        pardon_the_loss(client, alice, bob)
        resumed = {"committee": "vault", "after": {0: page.bookmark}}
        with client.feed(pinned="any", **resumed) as feed:
            for _ in range(2):
                with pytest.raises(CursorExpired):
                    next(feed)
        with client.feed(pinned="any", **resumed, allow_gaps=True) as feed:
            first = next(feed)
            assert (first.gap, first.certificates) == ("loss", [])
            assert next(each.id for page in feed for each in page.certificates) == stolen.id


def test_the_rest_of_a_page_in_hand_has_the_gap_of_a_loss_since(fleet, config, alice, bob, carol):
    data = fleet.directory / "net/nodes/0/data"
    with Client(fleet.cluster, timeout=30) as client:
        vault = client.found("vault", config, [alice, bob, carol])
        ids = [
            approve(vault.open(each, alice, no_reference=True), alice, bob).id
            for each in (b"first", b"second")
        ]
        fleet("cluster", "down", "--dir", "net")
        old = shutil.copytree(data, fleet.directory / "old")
        fleet("cluster", "up", "--dir", "net")
        with client.feed(
            pinned="any", committee="vault", allow_gaps=True, approvals_per_page=1
        ) as feed:
            assert next(each.id for page in feed for each in page.certificates) == ids[0]
            fleet("cluster", "down", "--dir", "net")
            roll_back(data, old)
            fleet("cluster", "up", "--dir", "net")
            assert next(feed).gap == "loss"
