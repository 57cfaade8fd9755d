"""A key that leaves with or during a freeze is revoked, however the change was put together."""

from datetime import timedelta

import pytest

from quorate import Config, Epoch, Guardian, Member, PrivateKey, RecoveryQuorum

NOTARY, HEIR = (Guardian(name, PrivateKey.generate().public_key) for name in ("notary", "heir"))


def first(config, frozen):
    recovery = RecoveryQuorum.of([NOTARY, HEIR], threshold=2)
    return Epoch.first("11" * 32, "c", config.changed(frozen=frozen).safeguarded(recovery=recovery))


@pytest.mark.parametrize("frozen", [False, True])
def test_every_way_to_drop_a_key_revokes_it(config, carol, frozen):
    live = first(config, frozen)
    whole = Config.of(config.members[:2], threshold=2, frozen=True)
    for dropped, revoked in [
        (live.config.changed(remove=["carol"], frozen=True), {carol.public_key}),
        (live.config.changed(remove=["carol"]).changed(frozen=True), {carol.public_key}),
        (whole, {carol.public_key, NOTARY.key, HEIR.key}),
        (live.config.changed(frozen=True).safeguarded(), {NOTARY.key, HEIR.key}),
    ]:
        assert set(live.successor(dropped).config.revoked) == revoked
        assert live.successor(dropped, routine=True).config.revoked == ()


def test_a_key_that_leaves_with_the_thaw_is_revoked_and_one_outside_a_freeze_is_not(config, carol):
    for frozen, revoked in [(True, (carol.public_key,)), (False, ())]:
        live = first(config, frozen)
        thaw = live.config.changed(frozen=False).changed(remove=["carol"])
        assert live.successor(thaw).config.revoked == revoked


def test_routine_excuses_only_the_keys_that_left_in_that_call(config, bob, carol):
    live = first(config, True)
    routine = live.config.changed(remove=["carol"], routine=True)
    later = routine.safeguarded(rotation_delay=timedelta(1), recovery=routine.recovery)
    later = later.changed(remove=["bob"], threshold=1)
    assert live.successor(later).config.revoked == (bob.public_key,)

    back = live.successor(routine.changed(add=[Member.voter("carol", carol.public_key)]))
    assert back.config.revoked == ()
    again = back.successor(back.config.changed(remove=["carol"]))
    assert again.config.revoked == (carol.public_key,)


def test_revoking_a_guardian_takes_its_seat(config):
    one = first(config, False).config.changed(revoke=[NOTARY.key])
    assert (one.guardians, one.recovery.threshold, one.revoked) == ((HEIR,), 1, (NOTARY.key,))
    assert one.changed(revoke=[HEIR.key]).safeguards is None


def test_a_routine_departure_in_a_freeze_still_verifies(client, committee, rotate):
    rotate(remove=["bob"], frozen=True, routine=True)
    assert client.committee(committee.name).chain().links[-1].epoch.config.revoked == ()
