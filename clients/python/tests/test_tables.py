"""The command line and this client, on the tables that TypeScript is held to as well."""

import json
import re
import ssl

import pytest
from conftest import REPOSITORY

import quorate
from quorate import Certificate, Chain, Client, Cluster, Invalid, from_json, to_json

NAN = float("nan")


def rows(name):
    table = json.loads((REPOSITORY / f"clients/tables/{name}.json").read_text())
    return pytest.mark.parametrize("row", table, ids=lambda row: row["what"])


def read_by_python(cli, name, genesis):
    try:
        cluster = Cluster.load(cli.cluster)
        with Client(cluster, timeout=60) as client:
            client.committee(name, genesis=genesis)
        chain = from_json((cli.directory / "chain.json").read_bytes(), Chain)
        proof = from_json((cli.directory / "proof.json").read_bytes(), Certificate)
        verified = quorate.verify_chain(chain, cluster.trust, genesis=genesis)
        quorate.verify_certificate(proof, verified, cluster.trust)
    except (Invalid, ssl.SSLError):
        return "refused"
    assert (proof.outcome, proof.payload) == ("approved", b"pay")
    return "read"


def read_by_the_command_line(cli, name, genesis):
    for command in (
        ["committee", "show", name],
        ["verify", "--approved", "chain.json", "proof.json"],
    ):
        done = cli.run(*command, "--genesis", genesis, "--timeout", "60s", "--json")
        if done.returncode:
            assert done.returncode in (1, 2, 7), done.stderr
            return "refused"
    assert '"706179"' in done.stdout
    return "read"


@rows("inputs")
def test_odd_inputs(row, cli, cluster, committee, alice, bob):
    decision = committee.open(b"pay", alice)
    for key in (alice, bob):
        decision.approve(key)
    files = {
        "cluster.toml": cluster.read_text(),
        "chain.json": to_json(committee.chain()).decode(),
        "proof.json": to_json(decision.wait(60)).decode(),
        "genesis": committee.genesis,
        "empty": "",
    }
    keys = json.dumps([it.key for it in Cluster.load(cluster).nodes])
    put = row["put"].replace("NODE_KEYS", keys)
    files[row["file"]], count = re.subn(row["find"], lambda _: put, files[row["file"]], count=1)
    assert count == 1
    for name, text in files.items():
        (cli.directory / name).write_text(text, encoding="utf-8")
    cli.cluster = cli.directory / "cluster.toml"
    for read in (read_by_python, read_by_the_command_line):
        assert read(cli, committee.name, files["genesis"]) in row["verdict"], read.__name__


@pytest.mark.parametrize("field", ["threshold", "rotation_threshold", "stop_threshold", "frozen"])
def test_nan_is_not_taken_for_not_given(config, field):
    with pytest.raises(Invalid, match=field):
        config.changed(**{field: NAN})


@pytest.mark.parametrize("shards", [[], [0, 4]])
def test_a_feed_follows_all_the_shards_that_it_is_given_or_fails(client, committee, shards):
    with pytest.raises(Invalid, match="shard"):
        client.feed(pinned=[committee], shards=shards)
