"""Trust in nodes follows the fleet committee's orders, with no file handed out again."""

import shutil

import pytest
from conftest import Cli
from msgspec import UNSET
from msgspec.structs import replace

import quorate
from quorate import Certificate, Chain, Client, Cluster, Invalid


@pytest.fixture
def cluster(tmp_path):
    """A fleet of its own, since the test replaces all of it."""
    cli = Cli(tmp_path, tmp_path / "net/cluster.toml")
    try:
        cli("cluster", "up", "--dir", "net", "--nodes", 3, "--shards", 2, "--threads", 1)
        yield cli.cluster
    finally:
        cli("cluster", "down", "--dir", "net")


def verify_in_both(cli, cluster_file, chain, certificate, **options):
    for name, proof in (("chain.json", chain), ("proof.json", certificate)):
        (cli.directory / name).write_bytes(quorate.to_json(proof))
    trust = Cluster.load(cluster_file).trust
    chain = quorate.from_json((cli.directory / "chain.json").read_bytes(), Chain)
    certificate = quorate.from_json((cli.directory / "proof.json").read_bytes(), Certificate)
    quorate.verify_certificate(
        certificate, quorate.verify_chain(chain, trust, genesis="any"), trust, **options
    )
    shutil.rmtree(cli.directory / "home", ignore_errors=True)
    cli("verify", "chain.json", "proof.json", "--cluster", cluster_file)


def test_a_client_and_its_proofs_outlive_every_founding_node(
    monkeypatch, cli, cluster, committee, alice, bob
):
    monkeypatch.setattr("quorate.transport.FOLLOW_NODES_EVERY_S", 0)
    old_file = shutil.copy(cluster, cli.directory / "old.toml")
    founders = Cluster.load(old_file).trust.nodes
    decision = committee.open(b"pay", alice, no_reference=True)
    decision.approve(alice)
    decision.approve(bob)
    before = (committee.chain(), decision.wait(30))
    assert before[1].roster is UNSET

    with Client(old_file, timeout=30) as running:
        cli("cluster", "grow", "--dir", "net", "--nodes", 3)
        followed = running.committee(committee.name)
        cli("cluster", "remove", "--dir", "net", 0, 1, 2)
        after = (followed.chain(), followed.certificate(decision.id))
        with running.feed(pinned="any", committee=committee.name) as feed:
            fed = next(each for page in feed for each in page.certificates)
    verify_in_both(cli, old_file, after[0], fed)
    assert founders.isdisjoint(proof.receipt.key for proof in after)
    for cluster_file in (old_file, cluster):
        verify_in_both(cli, cluster_file, *after)
        verify_in_both(cli, cluster_file, *before, allow_departed=True)
    cli("fleet", "trust", "--yes")
    with pytest.raises(Invalid, match="has left the fleet"):
        verify_in_both(cli, cluster, *before)
    with Client(cluster, timeout=30) as told:
        history = told.transport.get("/roster", quorate.RosterHistory)
        for trust in (told.trust, Cluster.load(old_file).trust.extended(history)):
            verified = quorate.verify_chain(before[0], trust, genesis="any")
            with pytest.raises(Invalid, match="has left the fleet"):
                quorate.verify_certificate(before[1], verified, trust)
        with pytest.raises(Invalid, match="has left the fleet"):
            told.committee(committee.name).verify(before[1])

    trust = Cluster.load(old_file).trust
    cli("audit", "export", committee.name, "--out", "audit.jsonl")
    assert quorate.verify_audit(cli.directory / "audit.jsonl", trust, genesis="any").outcomes == {
        "approved": 1
    }
    chain = after[0]
    with pytest.raises(Invalid, match="not from a node"):
        quorate.verify_chain(replace(chain, roster=UNSET), trust, genesis="any")
    with pytest.raises(Invalid, match="distrusted"):
        quorate.verify_chain(
            chain, replace(trust, distrusted=frozenset([chain.receipt.key])), genesis="any"
        )
