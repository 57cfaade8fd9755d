"""Reports freeze a committee, and no thaw passes until it has settled them."""

from itertools import islice

import pytest
from test_holds import approve

from quorate import Held, Invalid, Refused, verify_chain


def thawed(live, **changes):
    return live.config.changed(frozen=False, **changes)


def test_reports_freeze_and_only_a_thaw_that_revokes_passes(client, committee, alice, bob, carol):
    sound, stolen = approve(committee, b"a", alice, bob), approve(committee, b"b", alice, carol)
    watch = committee.watch()
    first = committee.report(carol.public_key, alice)
    assert (first.epoch.config.frozen, first.keys[0].weight, first.stop_threshold) == (False, 1, 2)
    live = committee.report(carol.public_key, bob).epoch
    assert live.config.frozen
    changes = [event.change for event in islice(watch, 3)]
    assert [it.reported.reporter for it in changes[:2]] == [alice.public_key, bob.public_key]
    assert changes[2] == "epoch_activated"
    with pytest.raises(Held, match="frozen"):
        stolen.wait(30)
    with pytest.raises(Invalid, match="must revoke or pardon"):
        live.successor(thawed(live))

    thaw = live.successor(thawed(live, revoke=[carol.public_key]))
    assert committee.enact(thaw, [alice, bob]).wait(30).outcome == "executed"
    assert sound.wait(30).outcome == "approved"
    with pytest.raises(Held, match="revoked"):
        stolen.wait(30)
    assert committee.reports().keys == ()
    assert (
        verify_chain(committee.chain(times=True), client.trust, genesis=committee.genesis).head
        == thaw
    )


def test_an_unfinished_revocation_bars_a_thaw_until_a_pardon(committee, rotate, alice, bob, carol):
    rotate(frozen=True)
    live = committee.refresh()
    earlier = committee.propose(live.successor(thawed(live)), alice)
    committee.propose(live.successor(live.config.changed(revoke=[carol.public_key])), bob)
    assert earlier.wait(30).outcome == "barred"
    with pytest.raises(Refused) as refused:
        committee.enact(live.successor(thawed(live)), [alice, bob])
    assert (refused.value.code, refused.value.details["keys"]) == ("reported", [carol.public_key])

    committee.enact(live.successor(thawed(live), pardon=[carol.public_key]), [alice, bob])
    assert committee.refresh().pardoned == (carol.public_key,)
    rotate(stop_threshold=1)
    assert committee.report(carol.public_key, carol).epoch.config.frozen
