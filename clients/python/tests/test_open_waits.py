"""Bugs that are still open, and make a caller wait. Each test fails by raising `Waited`."""

import itertools
import json
import threading
import time
from contextlib import closing
from unittest.mock import patch

import pytest
from proxy import BUSY, NOT_ADMITTED, honest, hurried, script

from quorate import Refused, Unknown, to_json


class Waited(AssertionError):
    pass


def open_bug(id):
    return pytest.mark.xfail(strict=True, raises=Waited, reason=f"open bug {id}")


@open_bug("Y198")
def test_a_revoked_opener_is_refused_although_its_first_copy_was_lost(
    proxy, proxied, committee, alice, bob, carol
):
    without = committee.epoch.config.changed(revoke=[carol.public_key], rotation_threshold=2)
    committee.enact(committee.epoch.successor(without), [alice, bob, carol])
    proxy.writes_to_delay = 1
    with hurried(proxy), pytest.raises((Refused, Unknown)) as failed:
        proxied.open(b"pay", carol, no_reference=True)
    assert not proxy.writes_to_delay
    if failed.type is not Refused:
        raise Waited(failed.value.code)


@open_bug("Y311")
def test_an_open_that_is_shed_again_and_again_is_given_up_early(proxy, proxied, alice):
    script(proxy, "/decisions", NOT_ADMITTED)
    began = time.monotonic()
    with patch.object(proxy.client.transport, "_timeout", 6), pytest.raises(Unknown):
        proxied.open(b"pay", alice, no_reference=True)
    if time.monotonic() - began > 4:
        raise Waited("it was sent again until the timeout")


@open_bug("Y312")
def test_a_read_soon_leaves_a_silent_node(proxy, proxied):
    is_over = threading.Event()
    script(proxy, proxied.name, lambda _: is_over.wait(60) and None, honest)
    began = time.monotonic()
    try:
        proxied.refresh()
    finally:
        is_over.set()
    if time.monotonic() - began > 2:
        raise Waited("it asked no other node for 2 s")


@open_bug("M77")
def test_a_chain_that_cannot_be_read_keeps_no_others_items_out_of_an_inbox(
    proxy, client, committee, rotate, config, alice, bob, carol
):
    def notice(of):
        certificate = of.certificate(of.open(b"due", alice, no_reference=True).id)
        fields = {"open": certificate.open, "epoch": of.epoch.number, "epoch_hash": of.epoch.hash}
        return {"decision": json.loads(to_json(fields))}

    vault = client.found(committee.name + "v", config, [alice, bob, carol])
    pinned = [proxy.client.committee(it.name, trusted=it.epoch) for it in (committee, vault)]
    rotate()
    notices = [notice(committee), notice(vault)]

    def first_batch(unread):
        def alter(path, answer):
            if path.startswith("/v1/inbox?"):
                return notices
            return BUSY if f"/{unread}/chain" in path else answer

        proxy.alter = alter
        return next(proxy.client.follow_inbox([bob.public_key], pinned=pinned))

    try:
        with hurried(proxy):
            batch = first_batch(committee.name)
    except Unknown as failed:
        assert len(first_batch("nobody")) == 2
        raise Waited(failed.code) from failed
    assert batch


@open_bug("Y500")
def test_an_inbox_outlasts_a_thaw_at_which_a_held_back_decision_cannot_be_read(
    client, committee, rotate, alice, carol
):
    """A node answers `busy` while only the shelf has that decision, and both stores are down."""
    committee.open(b"shelved", alice, no_reference=True)
    batches = client.follow_inbox([carol.public_key])
    items = itertools.chain.from_iterable(itertools.islice(batches, 120))
    shelved = next(items)
    rotate(frozen=True)
    [held] = client.batch([shelved.sign_vote("approve", carol)])
    assert held.code == "held_back"
    rotate(frozen=False)
    later = committee.open(b"later", alice, no_reference=True)
    attempt, refused = client.transport._attempt, []

    def without_the_stores(node, path, *rest):
        if shelved.id in path:
            refused.append(path)
            raise Unknown("busy", "busy")
        return attempt(node, path, *rest)

    with (
        closing(batches),
        patch.object(client.transport, "_timeout", 3),
        patch.object(client.transport, "_attempt", without_the_stores),
    ):
        try:
            assert later.id in (it.id for it in items)
        except Unknown as failed:
            assert refused
            raise Waited(failed.code) from failed
