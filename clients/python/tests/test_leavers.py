"""A key that leaves with or during a freeze must be revoked, and never is by a guess."""

import pytest

from quorate import Config, Epoch, Guardian, Invalid, PrivateKey, RecoveryQuorum

NOTARY, HEIR = (Guardian(name, PrivateKey.generate().public_key) for name in ("notary", "heir"))


def first(config, frozen):
    recovery = RecoveryQuorum.of([NOTARY, HEIR], threshold=2)
    return Epoch.first("11" * 32, "c", config.changed(frozen=frozen).safeguarded(recovery=recovery))


def assert_refuses(live, config):
    with pytest.raises(Invalid, match="carol would lose a seat"):
        live.successor(config)


@pytest.mark.parametrize("frozen", [False, True])
def test_every_way_to_drop_a_key_in_a_freeze_must_revoke_it(config, carol, frozen):
    live = first(config, frozen)
    for dropped in [
        live.config.changed(remove=["carol"], frozen=True),
        live.config.changed(remove=["carol"]).changed(frozen=True),
        Config.of(config.members[:2], threshold=2, frozen=True),
    ]:
        assert_refuses(live, dropped)
        revoked = live.successor(dropped.changed(revoke=[carol.public_key])).config.revoked
        assert revoked == (carol.public_key,)


def test_so_must_a_thaw_and_a_change_outside_a_freeze_need_not(config):
    frozen, calm = first(config, True), first(config, False)
    dropped = frozen.config.changed(frozen=False).changed(remove=["carol"])
    assert_refuses(frozen, dropped)
    assert calm.successor(dropped).config.revoked == ()


def test_a_guardian_may_leave_in_a_freeze_since_no_approval_rests_on_one(config):
    live = first(config, True)
    assert live.successor(live.config.safeguarded()).config.revoked == ()


def test_revoking_a_guardian_takes_its_seat(config):
    one = first(config, False).config.changed(revoke=[NOTARY.key])
    assert (one.guardians, one.recovery.threshold, one.revoked) == ((HEIR,), 1, (NOTARY.key,))
    assert one.changed(revoke=[HEIR.key]).safeguards is None
