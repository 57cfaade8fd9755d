"""Each decision names a rule, and every clause of that must hold."""

import pytest

from quorate import Config, Invalid, Member, PrivateKey, ReferenceTaken, Refused, Rule

RULES = ["small=1 of a,b,c,d", "large=1 of a,b except opener; 1 of c,d"]


@pytest.fixture
def keys():
    return {name: PrivateKey.generate() for name in "abcd"}


@pytest.fixture
def members(keys):
    return [Member.voter(name, key.public_key) for name, key in keys.items()]


def test_a_decision_keeps_the_rule_that_it_captured(client, name, keys, members):
    a, b, c, d = keys.values()
    vault = client.found(name, Config.of(members, rules=RULES), keys.values())
    with pytest.raises(Refused) as refused:
        vault.open(b"pay", a, no_reference=True)
    assert (refused.value.code, refused.value.details["rules"]) == (
        "wrong_rule",
        ["large", "small"],
    )
    decision = vault.open(b"pay", a, rule="large", reference="w-1")
    with pytest.raises(ReferenceTaken):
        vault.open(b"pay", a, rule="small", reference="w-1")
    with pytest.raises(Refused, match="no vote"):
        decision.approve(a)

    easier = vault.epoch.config.changed(rules=["large=1 of a,b,c,d"], remove_rules=["small"])
    vault.enact(vault.epoch.successor(easier), [a, b, c]).wait(30)
    assert [decision.approve(key).outcome for key in (c, d, b)] == ["open", "open", "approved"]
    assert (decision.wait(30).rule, vault.find("w-1").rule) == ("large", "large")
    assert vault.refresh().config.rules == (Rule.parse("large=1 of a,b,c,d"),)


def test_a_config_has_a_threshold_or_rules_and_no_unsafe_default(members):
    with pytest.raises(Invalid, match="threshold 0"):
        Config.of(members)
    with pytest.raises(Invalid, match="has no threshold"):
        Config.of(members, threshold=2, rules=RULES)
    config = Config.of(members, rules=RULES)
    with pytest.raises(Invalid, match="no rotation threshold is safe"):
        config.changed(remove=["d"])
    with pytest.raises(Invalid, match="threshold 0"):
        config.changed(remove_rules=["small", "large"])
