"""A key that leaves with or during a freeze is never revoked or spared by a guess."""

from datetime import timedelta

import pytest

from quorate import Config, Epoch, Guardian, Invalid, Member, PrivateKey, RecoveryQuorum

NOTARY, HEIR = (Guardian(name, PrivateKey.generate().public_key) for name in ("notary", "heir"))


def first(config, frozen):
    recovery = RecoveryQuorum.of([NOTARY, HEIR], threshold=2)
    return Epoch.first("11" * 32, "c", config.changed(frozen=frozen).safeguarded(recovery=recovery))


def assert_asks(live, config, key=""):
    with pytest.raises(Invalid, match=f"{key} leaves in a freeze"):
        live.successor(config)


@pytest.mark.parametrize("frozen", [False, True])
def test_every_way_to_drop_a_key_must_say_whether_it_was_stolen(config, carol, frozen):
    live = first(config, frozen)
    whole = Config.of(config.members[:2], threshold=2, frozen=True)
    for dropped, revoked in [
        (live.config.changed(remove=["carol"], frozen=True), {carol.public_key}),
        (live.config.changed(remove=["carol"]).changed(frozen=True), {carol.public_key}),
        (whole, {carol.public_key, NOTARY.key, HEIR.key}),
        (live.config.changed(frozen=True).safeguarded(), {NOTARY.key, HEIR.key}),
    ]:
        assert_asks(live, dropped)
        assert set(live.successor(dropped.changed(revoke=revoked)).config.revoked) == revoked
        assert live.successor(dropped, routine=True).config.revoked == ()


def test_so_must_a_thaw_and_a_change_outside_a_freeze_need_not(config):
    frozen, calm = first(config, True), first(config, False)
    dropped = frozen.config.changed(frozen=False).changed(remove=["carol"])
    assert_asks(frozen, dropped)
    assert calm.successor(dropped).config.revoked == ()


def test_routine_excuses_only_the_keys_that_left_in_that_call(config, bob, carol):
    live = first(config, True)
    routine = live.config.changed(remove=["carol"], routine=True)
    later = routine.safeguarded(rotation_delay=timedelta(1), recovery=routine.recovery)
    later = later.changed(remove=["bob"], threshold=1)
    assert_asks(live, later, bob.public_key)

    back = live.successor(routine.changed(add=[Member.voter("carol", carol.public_key)]))
    assert back.config.revoked == ()
    assert_asks(back, back.config.changed(remove=["carol"]), carol.public_key)


def test_revoking_a_guardian_takes_its_seat(config):
    one = first(config, False).config.changed(revoke=[NOTARY.key])
    assert (one.guardians, one.recovery.threshold, one.revoked) == ((HEIR,), 1, (NOTARY.key,))
    assert one.changed(revoke=[HEIR.key]).safeguards is None


def test_a_routine_departure_in_a_freeze_still_verifies(client, committee, rotate):
    rotate(remove=["bob"], frozen=True, routine=True)
    first, *_, last = client.committee(committee.name).chain().links
    assert last.epoch.config.revoked == first.epoch.config.revoked
