"""Policies, stoppers and the reasons of rejections."""

import pytest

import quorate
from quorate import Client, Config, Invalid, Member, Refused

ACME = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
POLICY = f"""
chain = 1
max_fee = "0.005 ETH"
limits = [{{ amount = "500 ETH", per = "24h" }}]
assets.ETH = {{ decimals = 18 }}
addresses.Acme = "{ACME}"
tiers.large = {{ up_to = ["40 ETH"] }}
"""


@pytest.fixture
def vault(client, name, alice, bob, carol):
    keys = {"alice": alice, "bob": bob, "carol": carol}
    config = Config.of(
        (Member.voter(who, key.public_key) for who, key in keys.items()),
        rules=["large=1 of alice,bob; 1 of carol"],
        rotation_threshold=2,
        policy=client.add_policy(POLICY),
        stoppers=["bob"],
    )
    return client.found(name, config, keys.values())


def test_nobody_backs_a_policy_without_its_document(cluster, client, vault, alice, bob, carol):
    text = POLICY.replace("40 ETH", "90 ETH")
    edit = vault.epoch.successor(vault.epoch.config.changed(policy=client.add_policy(text)))
    rotation = vault.propose(edit, alice)
    rotation.approve(alice)
    with Client(cluster, timeout=30) as other:
        theirs = other.committee(vault.name, genesis=vault.genesis)
        for attempt in (
            lambda: theirs.rotation(rotation.id).approve(bob),
            lambda: theirs.propose(edit, bob),
            lambda: other.found("unread", edit.config, [alice, bob, carol]),
        ):
            with pytest.raises(Invalid, match="that document is not here"):
                attempt()
        theirs.rotation(rotation.id).reject(carol)
        other.add_policy(text)
        assert theirs.rotation(rotation.id).approve(bob).outcome == "executed"


def test_a_whole_new_config_keeps_the_policy_and_needs_no_document(
    cluster, vault, config, alice, bob
):
    with Client(cluster, timeout=30) as other:
        theirs = other.committee(vault.name, genesis=vault.genesis)
        theirs.enact(theirs.epoch.successor(config), [alice, bob])
        assert theirs.refresh().config.policy == vault.epoch.config.policy
        assert theirs.epoch.successor(config, end_policy=True).config.policy is None


def test_a_stop_keeps_the_reference(vault, alice, bob, carol):
    payload = quorate.transfer("20 ETH", ACME)
    decision = vault.open(payload, alice, reference="w-1", rule="large")
    decision.approve(bob)
    with pytest.raises(Refused):
        decision.stop(carol)
    assert decision.stop(bob).outcome == "withdrawn"
    again = vault.open(payload, alice, reference="w-1", rule="large")
    assert (again.id, again.wait(30).stopper) == (decision.id, "bob")


def test_a_rejection_says_why(vault, alice, bob, carol):
    decision = vault.open(b"pay", alice, reference="w-1", rule="large")
    for choice, reason in [("reject", ""), ("reject", "two\nlines"), ("approve", "fine")]:
        with pytest.raises(Invalid):
            decision.sign_vote(choice, bob, reason=reason)
    decision.reject(bob, reason="Zoë has left")
    decision.reject(carol)
    certificate = decision.wait(30)
    assert (certificate.outcome, certificate.stopper) == ("rejected", None)
    assert certificate.reasons == {"bob": "Zoë has left"}
