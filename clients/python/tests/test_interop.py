"""The command line and this client run one committee together, and judge each other's proofs."""

import json
from functools import partial

import pytest
from msgspec.structs import replace

import quorate
from quorate import Certificate, Chain, Endorsement, Invalid, Member, PrivateKey
from quorate.messages import vote_message

DOES_NOT_VERIFY = 7


class Story:
    """Alice and Dana use the command line, Bob and Carol use Python. Then Bob leaves."""

    def __init__(self, cli, client, name):
        self.cli, self.trust, self.directory = cli, client.trust, cli.directory
        cli("key", "generate", "alice.key")
        cli("key", "generate", "dana.key", "--algorithm", "p256")
        self.alice = PrivateKey.load(cli.directory / "alice.key")
        self.bob = bob = PrivateKey.generate("p256")
        carol = PrivateKey.generate()
        bob.save(cli.directory / "bob.key")
        as_alice, as_dana = ("-k", "alice.key", "-y"), ("-k", "dana.key", "-y")

        members = ("alice.pub", f"bob={bob.public_key}", "--threshold", 2)
        founded = cli.json("committee", "found", name, *members, "-k", "bob.key", *as_alice)
        self.committee = committee = client.committee(name, genesis=founded["genesis"])

        opened = cli.json(
            "decision", "open", "--no-reference", name, "first", "--approve", *as_alice
        )
        self.first = committee.decision(opened["id"])
        assert self.first.payload == b"first"
        assert self.first.approve(bob).outcome == "approved"

        change = ("--add", f"carol={carol.public_key}", "--approve")
        rotation = committee.rotation(
            cli.json("rotation", "propose", name, *change, *as_alice)["id"]
        )
        rotation.approve(bob)
        assert rotation.approve(carol).outcome == "executed"

        dana = Member.voter("dana", quorate.load_public_key(cli.directory / "dana.pub"))
        live = committee.refresh()
        config = live.config.changed(remove=["bob"], add=[dana])
        rotation = committee.propose(live.successor(config), bob)
        rotation.approve(carol)
        cli("rotation", "consent", name, rotation.id, *as_dana)
        cli("rotation", "approve", name, rotation.id, *as_alice)
        assert rotation.wait(30).outcome == "executed"

        self.second = committee.open(b"second", carol, no_reference=True)
        self.second.approve(carol)
        cli("decision", "approve", name, self.second.id, *as_dana)

    def both_accept(self, chain, certificate):
        self.verify_in_python(chain, certificate)
        self.verify_in_rust(chain, certificate, code=0)

    def both_refuse(self, chain, certificate, reason):
        with pytest.raises(Invalid, match=reason):
            self.verify_in_python(chain, certificate)
        self.verify_in_rust(chain, certificate, code=DOES_NOT_VERIFY)

    def verify_in_python(self, chain, certificate):
        verified = quorate.verify_chain(chain, self.trust, genesis=self.committee.genesis)
        quorate.verify_certificate(certificate, verified, self.trust)

    def verify_in_rust(self, chain, certificate, code):
        (self.directory / "chain.json").write_bytes(quorate.to_json(chain))
        (self.directory / "proof.json").write_bytes(quorate.to_json(certificate))
        self.cli("verify", "chain.json", "proof.json", "--approved", code=code)


@pytest.fixture
def story(cli, client, name):
    return Story(cli, client, name)


def test_each_verifier_accepts_the_others_proofs(story, cli, name):
    cli("committee", "history", name, "--out", "rust-chain.json")
    chain = quorate.from_json((cli.directory / "rust-chain.json").read_bytes(), Chain)
    assert len(chain.links) == 3
    for decision in (story.first, story.second):
        story.both_accept(story.committee.chain(), decision.wait(30))
        cli("decision", "certificate", name, decision.id, "--out", decision.id)
        proof = quorate.from_json((cli.directory / decision.id).read_bytes(), Certificate)
        story.both_accept(chain, proof)


def test_both_refuse_tampered_proofs(story):
    chain, proof = story.committee.chain(), story.second.wait(30)
    other_payload = replace(proof.open, body=replace(proof.open.body, payload_hex="00"))
    story.both_refuse(chain, replace(proof, open=other_payload), "signature")
    story.both_refuse(chain, replace(proof, approvals=proof.approvals[:1] * 2), "do not support")
    story.both_refuse(chain, replace(proof, opened_ms=proof.opened_ms + 1), "signature")

    first, second, third = chain.links
    short = replace(third, rotation=replace(third.rotation, approvals=third.rotation.approvals[1:]))
    story.both_refuse(replace(chain, links=(first, second, short)), proof, "epoch 3")
    story.both_refuse(replace(chain, links=(first, third)), proof, "does not follow")


def test_both_refuse_a_retired_quorum(story):
    """Alice and Bob were all of epoch 1. Every signature is good; only a node's is missing."""
    genuine, quorum = story.first.wait(30), (story.alice, story.bob)
    body = replace(genuine.open.body, payload_hex=b"never submitted".hex())
    approval = vote_message("decision", genuine.epoch.hash, body.id, "approve")
    forged = replace(
        genuine,
        open=quorate.SignedOpen(body, story.alice.sign(body.message).hex()),
        approvals=tuple(Endorsement.by(key, approval) for key in quorum),
    )
    chain = story.committee.chain()
    story.both_refuse(chain, forged, f"signature of {genuine.receipt.key}")
    own_receipt = Endorsement.by(story.bob, forged.receipt_message)
    story.both_refuse(chain, replace(forged, receipt=own_receipt), "not from a node")


def test_audit_exports(story, cli, name):
    path = cli.directory / "audit.jsonl"
    cli("audit", "export", name, "--out", path)
    seen = []
    audit = quorate.verify_audit(
        path, story.trust, genesis=story.committee.genesis, on_certificate=seen.append
    )
    assert (audit.outcomes, audit.unverified) == ({"approved": 2}, {"proposal": 2})
    assert {certificate.payload for certificate in seen} == {b"first", b"second"}

    assert audit.coverage.complete_from_ms == 0
    assert audit.coverage.complete_until_ms >= max(each.opened_ms for each in seen)

    lines = path.read_text().splitlines()
    at = next(n for n, line in enumerate(lines) if "receipt" in line and "opened_ms" in line)
    tampered = json.dumps(json.loads(lines[at]) | {"approvals": []})
    for spoiled in (
        lines[:-1],
        lines[:at] + lines[at + 1 :],
        [*lines[:at], tampered, *lines[at + 1 :]],
    ):
        path.write_text("\n".join(spoiled) + "\n")
        with pytest.raises(Invalid):
            quorate.verify_audit(path, story.trust, genesis=story.committee.genesis)
        cli("verify", path, code=DOES_NOT_VERIFY)


def test_an_export_from_which_an_approval_was_cut(story, cli, name):
    path = cli.directory / "audit.jsonl"
    cli("audit", "export", name, "--out", path)
    verify = partial(quorate.verify_audit, path, story.trust, genesis=story.committee.genesis)
    audit = verify()
    assert audit.complete_ms == range(audit.coverage.complete_until_ms)

    def write(lines):
        lines[-1]["end"]["lines"] = len(lines) - 1
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))

    lines = list(map(json.loads, path.read_text().splitlines()))
    lines.remove(next(line for line in lines if "open" in line))
    write(lines)
    with pytest.raises(Invalid, match="its certificate was cut out"):
        verify(allow_unlisted=True)
    write([line for line in lines if "listing" not in line])
    with pytest.raises(Invalid, match="no signed list"):
        verify()
    assert verify(allow_unlisted=True).complete_ms is None


def test_one_committee_is_verified_in_an_export_of_many(client, cli, committee, alice, bob):
    decision = committee.open(b"pay", alice, no_reference=True)
    for key in (alice, bob):
        decision.approve(key)
    cli("audit", "export", committee.name, "fleet", "--out", "both.jsonl")
    path, found = cli.directory / "both.jsonl", []
    quorate.verify_audit(
        path,
        client.trust,
        committee=committee.name,
        genesis=committee.genesis,
        on_certificate=found.append,
    )
    assert [len(it.voted_ms) for it in found] == [2]
    assert not quorate.verify_audit(path, client.trust, committee="fleet", genesis="any").outcomes
    for name, words in ((None, "name one `committee`"), ("absent", "does not hold absent")):
        with pytest.raises(quorate.Invalid, match=words):
            quorate.verify_audit(path, client.trust, committee=name, genesis="any")
