"""The command line and this client, on the tables that TypeScript is held to as well."""

import json
import os
import re
import ssl
import subprocess
import threading
import time
from contextlib import closing

import pytest
from balanced import balanced
from conftest import REPOSITORY, Cli

import quorate
from quorate import Certificate, Chain, Client, Cluster, Invalid, Unknown, from_json, to_json
from quorate.encoding import shard_of

NAN = float("nan")


def rows(name):
    table = json.loads((REPOSITORY / f"clients/tables/{name}.json").read_text())
    return pytest.mark.parametrize("row", table, ids=lambda row: row.get("what") or row["fault"])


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
    decision = committee.open(b"pay", alice, no_reference=True)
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


def cause(fault, fleet, name):
    if fault == "a node is cut off but answers":
        fleet.cut_off_node_0()
        fleet.route = [1]
    elif fault == "a reset after a write was sent":
        fleet.balancer.reset_after = (b"wages", b"wages".hex().encode())
    elif fault == "no shard serves":
        fleet.nodes("stop", 1, 2)
    else:
        assert fault == "another shard is away"
        [own] = fleet.client.network.shards[shard_of(name, 3)].replicas
        fleet.nodes("stop", 2 if own == 1 else 1)


class Python:
    def __init__(self, fleet, committee, timeout, caplog):
        self.caplog = caplog
        self.opener, self.follower = (self.connect(fleet, committee, timeout) for _ in range(2))

    def connect(self, fleet, committee, timeout):
        client = Client(fleet.cli.cluster, timeout=60)
        assert client.network
        own = client.committee(committee.name, genesis=committee.genesis)
        client.transport._timeout = timeout
        return own

    def open(self, alice):
        try:
            self.opener.open(b"wages", alice, no_reference=True)
        except Unknown:
            return "unknown"
        return "opened once"

    def inbox(self, bob, waiting):
        began = time.monotonic()
        batches = self.follower.client.follow_inbox([bob.public_key], pinned=[self.follower])
        try:
            for nth, batch in enumerate(batches):
                waited = time.monotonic() - began
                assert waited < 120 and nth < 20 + 4 * waited, "it is not served, or does not pause"
                yield from ("item" for it in batch if it.id == waiting.id)
                yield from ("outage" for it in self.caplog.records if it.name == "quorate")
        except Unknown:
            yield "outage"


class CommandLine:
    def __init__(self, fleet, committee, timeout, _):
        self.fleet, self.cli, self.name = fleet, fleet.cli, committee.name
        self.timeout = f"--timeout={timeout}s"
        self.cli("committee", "show", self.name, "--genesis", committee.genesis, "--timeout=60s")

    def begin(self, key, file):
        """Each command is a new client, whose first connection goes to node 0."""
        key.save(self.cli.directory / file)
        self.fleet.route.insert(0, 0)
        return self.timeout, "-k", file

    def open(self, alice):
        done = self.cli.run(
            "decision",
            "open",
            "--no-reference",
            self.name,
            "wages",
            "-y",
            *self.begin(alice, "a.key"),
        )
        return {0: "opened once", 6: "unknown"}.get(done.returncode, done.stderr)

    def inbox(self, bob, waiting):
        options = self.begin(bob, "b.key")
        command = [os.path.abspath(os.environ["QUORATE_BIN"]), "signer", "--json", *options]
        log = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        place = {"cwd": self.cli.directory, "env": self.cli.environment()}
        with subprocess.Popen([*command, "--", "echo", "abstain"], **log, **place) as signer:
            limit = threading.Timer(120, signer.kill)
            limit.start()
            try:
                for line in signer.stdout:
                    print(line)
                    if waiting.id in line:
                        yield "item"
                    if "waiting for the cluster" in line:
                        yield "outage"
            finally:
                limit.cancel()
                signer.kill()


@rows("faults")
@pytest.mark.parametrize("kind", [Python, CommandLine])
def test_faults(row, kind, tmp_path, caplog, name, config, alice, bob, carol):
    with balanced(Cli(tmp_path, tmp_path / "net/cluster.toml"), row["replicas"]) as fleet:
        committee = fleet.client.found(name, config, [alice, bob, carol])
        waiting = committee.open(b"waits", alice, no_reference=True)
        client = kind(fleet, committee, row["timeout_s"], caplog)
        cause(row["fault"], fleet, name)

        assert client.open(alice) == row["open"]
        if row["open"] == "opened once":
            assert len(committee.pending().decisions) == 2
        assert not fleet.balancer.reset_after

        told = set()
        with closing(client.inbox(bob, waiting)) as news:
            while not told.issuperset(row["inbox"]) and (it := next(news, None)):
                told.add(it)
        assert sorted(told) == row["inbox"]
