"""A committee whose list of revoked keys is full."""

import pytest
from test_restores import propose

from quorate import Invalid, Member, PrivateKey, Refused
from quorate.epochs import MAX_REVOKED


def test_a_key_that_a_full_list_stands_for_gets_no_seat_again(
    committee, alice, bob, carol, monkeypatch
):
    strangers = [PrivateKey.generate().public_key for _ in range(MAX_REVOKED)]
    for keys in (strangers, [carol.public_key]):
        propose(committee, alice, bob, revoke=keys).wait(30)
    live = committee.refresh()

    def adding(key):
        return live.successor(live.config.changed(add=[Member.voter("newcomer", key.public_key)]))

    with pytest.raises(Invalid, match="never have a seat again"):
        committee.propose(adding(carol), bob)
    with monkeypatch.context() as careless:
        careless.setattr(committee, "check_added_keys", lambda _: None, raising=False)
        with pytest.raises(Refused, match="never have a seat again"):
            committee.propose(adding(carol), bob)
        # As if a node of release 0.5.0 had taken it.
        careless.setattr(committee.client, "submit", lambda _: None)
        rotation = committee.propose(adding(carol), bob)
    with pytest.raises(Invalid, match="never have a seat again"):
        rotation.approve(alice)
    committee.propose(adding(PrivateKey.generate()), bob).approve(alice)
