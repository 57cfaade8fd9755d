"""A veto waits for no chain."""

from datetime import timedelta

import pytest

from quorate import Invalid


def test_a_takeover_is_vetoed_while_no_chain_can_be_read(
    client, proxy, name, config, alice, bob, carol
):
    locked = config.safeguarded(rotation_delay=timedelta(days=1))
    vault = client.found(name, locked, [alice, bob, carol])
    takeover = vault.propose(vault.epoch.successor(config.changed(remove=["carol"])), alice)
    for key in (alice, bob):
        takeover.approve(key)
    proxy.alter = lambda path, answer: None if "/chain" in path else answer

    with pytest.raises(Invalid, match="another genesis"):
        proxy.client.vetoable(name, genesis="1" * 64)
    [found] = proxy.client.vetoable(name, genesis=vault.genesis)
    assert (found.id, found.next) == (takeover.id, takeover.next)
    assert [found.veto(key).outcome for key in (bob, carol)] == ["open", "vetoed"]
