"""The published vectors: the bytes that are signed, and the verdict on each proof."""

import json
from contextlib import nullcontext

import pytest
from conftest import REPOSITORY
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from msgspec.structs import replace

import quorate
from quorate import (
    Certificate,
    Chain,
    Endorsement,
    Epoch,
    Invalid,
    Open,
    PrivateKey,
    Proposal,
    RosterHistory,
    Trust,
    Vote,
)
from quorate.keys import check_enrollable, check_signature
from quorate.messages import Link, PassedProposal, epoch_receipt_message, vote_message


def load(name):
    vectors = json.loads((REPOSITORY / "vectors" / f"{name}.json").read_text())
    assert vectors["version"] == 1
    return vectors


MESSAGES, SIGNATURES = load("messages"), load("signatures")
CHAINS, CERTIFICATES, ROSTERS = load("chains"), load("certificates"), load("rosters")
SAFEGUARDS, REVOCATIONS = load("safeguards"), load("revocations")
REPORTS, RULES = load("reports"), load("rules")
GENERATIONS, ENVELOPES = load("generations"), load("envelopes")
FOUNDINGS, PAYMENTS = load("foundings"), load("payments")


def each(cases):
    return pytest.mark.parametrize("case", cases, ids=lambda case: case["what"])


def parse(value, kind):
    return quorate.from_json(json.dumps(value), kind)


def verdict(valid):
    return nullcontext() if valid else pytest.raises(Invalid)


def key_named(name):
    entry = next(key for key in MESSAGES["keys"] if key["name"] == name)
    if entry["public"].startswith("p256:"):
        key = PrivateKey(ec.derive_private_key(int(entry["secret"], 16), ec.SECP256R1()))
    else:
        key = PrivateKey(
            ed25519.Ed25519PrivateKey.from_private_bytes(bytes.fromhex(entry["secret"]))
        )
    assert key.public_key == entry["public"]
    return key


def assert_signs(vector, message):
    assert message.hex() == vector["message"]
    key = key_named(vector["signer"])
    check_signature(key.public_key, message, vector["signature"])
    check_signature(key.public_key, message, key.sign(message).hex())


def test_epoch_hashes():
    for vector in (
        MESSAGES["epochs"]
        + SAFEGUARDS["epochs"]
        + REVOCATIONS["epochs"]
        + REPORTS["epochs"]
        + RULES["epochs"]
        + FOUNDINGS["epochs"]
        + PAYMENTS["epochs"]
    ):
        assert parse(vector["epoch"], Epoch).hash == vector["hash"]


def test_founding_message():
    assert_signs(MESSAGES["found"], parse(MESSAGES["epochs"][0]["epoch"], Epoch).founding_message)


@pytest.mark.parametrize(("name", "kind"), [("open", Open), ("proposal", Proposal)])
def test_requests(name, kind):
    vector = MESSAGES[name]
    body = parse(vector["body"], kind)
    assert body.id == vector["id"]
    assert json.loads(quorate.to_json(body)) == vector["body"]
    assert_signs(vector, body.message)


def test_votes():
    for vector in MESSAGES["votes"]:
        vote = parse(vector["vote"], Vote)
        assert_signs(vector, vote_message(vote.subject, vote.epoch_hash, vote.id, vote.choice))


def test_epoch_receipt():
    vector = MESSAGES["epoch_receipt"]
    [epoch] = (it["epoch"] for it in MESSAGES["epochs"] if it["hash"] == vector["epoch_hash"])
    assert_signs(vector, epoch_receipt_message(parse(epoch, Epoch)))


def test_shards():
    for vector in MESSAGES["shards"]:
        assert quorate.shard_of(vector["name"], vector["shards"]) == vector["shard"]


@each(SIGNATURES["keys"])
def test_enrolment(case):
    with verdict(case["enrollable"]):
        check_enrollable(case["key"])


@each(SIGNATURES["signatures"] + ENVELOPES["signatures"] + PAYMENTS["signatures"])
def test_signature(case):
    with verdict(case["valid"]):
        check_signature(case["key"], bytes.fromhex(case["message"]), case["signature"])


@each(
    load("invalid-epochs")["cases"]
    + SAFEGUARDS["invalid_epochs"]
    + REVOCATIONS["invalid_epochs"]
    + REPORTS["invalid_epochs"]
    + RULES["invalid_epochs"]
    + ENVELOPES["invalid_epochs"]
    + PAYMENTS["invalid_epochs"]
)
def test_invalid_epoch(case):
    with pytest.raises(Invalid):
        parse(case["epoch"], Epoch)


@each(
    CHAINS["cases"]
    + SAFEGUARDS["cases"]
    + REVOCATIONS["cases"]
    + REPORTS["cases"]
    + RULES["chains"]
    + ENVELOPES["chains"]
    + GENERATIONS["chains"]
    + FOUNDINGS["chains"]
    + PAYMENTS["chains"]
)
def test_chain(case):
    trust, chain = parse(CHAINS["trust"], Trust), parse(case["chain"], Chain)
    trusted = case["trusted"] and parse(case["trusted"], Epoch)
    with verdict(case["valid"]):
        quorate.verify_chain(chain, trust, trusted=trusted, genesis="any")


@each(CERTIFICATES["cases"] + GENERATIONS["certificates"])
def test_certificate(case):
    trust = parse(CERTIFICATES["trust"], Trust)
    chain = quorate.VerifiedChain.trusting(parse(CERTIFICATES["captured"], Epoch))
    certificate = parse(case["certificate"], Certificate)
    with verdict(case["valid"]):
        quorate.verify_certificate(certificate, chain, trust)


@each(ENVELOPES["certificates"])
def test_certificate_with_envelopes(case):
    chain = quorate.VerifiedChain.trusting(parse(ENVELOPES["captured"], Epoch))
    certificate = parse(case["certificate"], Certificate)
    with verdict(case["valid"]):
        quorate.verify_certificate(certificate, chain, parse(ENVELOPES["trust"], Trust))


@each(RULES["cases"])
def test_certificate_under_a_rule(case):
    chain = quorate.VerifiedChain.trusting(parse(RULES["captured"], Epoch))
    certificate = parse(case["certificate"], Certificate)
    with verdict(case["valid"]):
        quorate.verify_certificate(certificate, chain, parse(RULES["trust"], Trust))


@each(PAYMENTS["cases"])
def test_certificate_with_a_stop_or_a_reason(case):
    chain = quorate.VerifiedChain.trusting(parse(PAYMENTS["captured"], Epoch))
    with verdict(case["valid"]):
        certificate = parse(case["certificate"], Certificate)
        quorate.verify_certificate(certificate, chain, parse(PAYMENTS["trust"], Trust))


@each(REVOCATIONS["clearances"])
def test_clearance(case):
    live = parse(REVOCATIONS["epochs"][case["live"]]["epoch"], Epoch)
    with verdict(case["provable"]):
        assert parse(case["certificate"], Certificate).clearance(live) == case["clearance"]


@each(ROSTERS["cases"])
def test_roster(case):
    trust = parse(case["trust"], Trust)
    with verdict(case["valid"]):
        nodes = trust.extended(parse(case["history"], RosterHistory)).nodes
    assert not case["valid"] or nodes == set(case["nodes"])


def endorsements(message):
    return tuple(Endorsement.by(key_named(name), message) for name in ("alice", "bob", "carol"))


@pytest.mark.parametrize(
    "change", [{}, {"number": 3}, {"committee": "x"}, {"genesis": "1" * 64}, {"parent": "1" * 64}]
)
def test_a_fully_signed_rotation_must_follow_its_parent(change):
    trust, parent = parse(CHAINS["trust"], Trust), parse(CERTIFICATES["captured"], Epoch)
    epoch = replace(parent.successor(parent.config), **change)
    body = replace(parse(MESSAGES["proposal"]["body"], Proposal), next=epoch)
    signed = quorate.SignedProposal(body, key_named("alice").sign(body.message).hex())
    approvals = endorsements(vote_message("proposal", parent.hash, body.id, "approve"))
    receipt = Endorsement.by(key_named("node"), epoch_receipt_message(epoch))
    chain = Chain((Link(rotation=PassedProposal(signed, approvals)),), receipt, epoch.number)
    with verdict(not change):
        quorate.verify_chain(chain, trust, trusted=parent, genesis=parent.hash)
    with pytest.raises(Invalid):
        quorate.verify_chain(chain, trust, trusted=parent, genesis="2" * 64)


@pytest.mark.parametrize(
    ("in_request", "in_epoch"),
    [({}, {}), ({"committee": "x"}, {}), ({"genesis": "1" * 64}, {}), ({}, {"threshold": 1})],
)
def test_a_fully_signed_certificate_must_belong_to_the_chain(in_request, in_epoch):
    trust, first = parse(CHAINS["trust"], Trust), parse(CERTIFICATES["captured"], Epoch)
    epoch = first.successor(first.config.changed(**in_epoch))
    body = replace(parse(MESSAGES["open"]["body"], Open), **in_request)
    certificate = replace(
        parse(CERTIFICATES["cases"][0]["certificate"], Certificate),
        open=quorate.SignedOpen(body, key_named("bot").sign(body.message).hex()),
        epoch=epoch,
        approvals=endorsements(vote_message("decision", epoch.hash, body.id, "approve")),
        rejections=(),
    )
    receipt = Endorsement.by(key_named("node"), certificate.receipt_message)
    chain = quorate.VerifiedChain.trusting(first.successor(first.config))
    with verdict(not (in_request or in_epoch)):
        quorate.verify_certificate(replace(certificate, receipt=receipt), chain, trust)


def leaves(value, path=()):
    if isinstance(value, dict | list):
        for key, child in value.items() if isinstance(value, dict) else enumerate(value):
            yield from leaves(child, (*path, key))
    else:
        yield path, value


def spoiled(proof):
    """Copies of a proof, each with one value replaced by a near miss or by nonsense."""
    for path, value in leaves(proof):
        wrong = [None, -1, 2**64, 1.5, "", "\n", [], {}]
        if isinstance(value, str):
            wrong += [value[:-1] + ("1" if value[-1] == "0" else "0"), value + "\n"]
        elif value is not None:
            wrong.append(not value if isinstance(value, bool) else value + 1)
        for replacement in wrong:
            if replacement != value and path != ("live",):
                copy = holder = json.loads(json.dumps(proof))
                for key in path[:-1]:
                    holder = holder[key]
                holder[path[-1]] = replacement
                yield copy


def test_no_value_of_a_certificate_can_be_changed():
    trust = parse(CERTIFICATES["trust"], Trust)
    chain = quorate.VerifiedChain.trusting(parse(CERTIFICATES["captured"], Epoch))
    for copy in spoiled(CERTIFICATES["cases"][0]["certificate"]):
        with pytest.raises(Invalid):
            quorate.verify_certificate(parse(copy, Certificate), chain, trust)


def test_no_value_of_a_roster_can_be_changed():
    case = ROSTERS["cases"][1]
    trust = parse(case["trust"], Trust)
    for copy in spoiled(case["history"]):
        with pytest.raises(Invalid):
            trust.extended(parse(copy, RosterHistory))


@each([CHAINS["cases"][0], SAFEGUARDS["cases"][0]])
def test_no_value_of_a_chain_can_be_changed(case):
    trust = parse(CHAINS["trust"], Trust)
    for copy in spoiled(case["chain"]):
        with pytest.raises(Invalid):
            quorate.verify_chain(parse(copy, Chain), trust, genesis="any")


def test_an_old_chain_with_a_number_above_2_to_the_53_still_verifies():
    trust, first = parse(CHAINS["trust"], Trust), parse(CERTIFICATES["captured"], Epoch)
    epoch = replace(first, config=replace(first.config, max_life_ms=2**63 + 1))
    keys = (key_named(member.name) for member in epoch.config.members)
    founders = tuple(Endorsement.by(key, epoch.founding_message) for key in keys)
    receipt = Endorsement.by(key_named("node"), epoch_receipt_message(epoch))
    saved = quorate.to_json(Chain((Link(quorate.Genesis(epoch, founders)),), receipt, 1))
    assert quorate.verify_chain(quorate.from_json(saved, Chain), trust, genesis="any").head == epoch


def test_references():
    vectors = load("references")
    for case in vectors["opens"]:
        assert parse(case["signed"]["body"], Open).id == case["id"]
    for reference in vectors["invalid"]:
        with pytest.raises(Invalid):
            parse(vectors["opens"][0]["signed"]["body"] | {"reference": reference}, Open)
    chain = quorate.VerifiedChain.trusting(parse(vectors["captured"], Epoch))
    for case in vectors["cases"]:
        with verdict(case["valid"]):
            certificate = parse(case["certificate"], Certificate)
            quorate.verify_certificate(certificate, chain, parse(vectors["trust"], Trust))
