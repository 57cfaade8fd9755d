"""One real cluster for the whole run, started with the binary that QUORATE_BIN names."""

import json
import os
import secrets
import subprocess
import threading
from dataclasses import dataclass
from http.server import ThreadingHTTPServer
from pathlib import Path

import pytest
import urllib3
from msgspec.structs import replace
from proxy import Relay

from quorate import Client, Cluster, Config, Member, PrivateKey

REPOSITORY = Path(__file__).parents[3]


@dataclass
class Cli:
    """Runs `quorate` in a directory that holds its files, away from the user's own settings."""

    directory: Path
    cluster: Path

    def __call__(self, *arguments, code=0):
        done = self.run(*arguments)
        assert done.returncode == code, done.stderr
        return done.stdout

    def environment(self):
        env = {name: value for name, value in os.environ.items() if not name.startswith("QUORATE")}
        home = self.directory / "home"
        return env | {"QUORATE_HOME": str(home), "QUORATE_CLUSTER": str(self.cluster)}

    def run(self, *arguments):
        binary = Path(os.environ["QUORATE_BIN"]).absolute()
        return subprocess.run(
            [binary, *map(str, arguments)],
            cwd=self.directory,
            env=self.environment(),
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=180,
        )

    def json(self, *arguments):
        return json.loads(self(*arguments, "--json"))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """The path of `cluster.toml`."""
    directory = tmp_path_factory.mktemp("cluster")
    cli = Cli(directory, directory / "net/cluster.toml")
    try:
        cli("cluster", "up", "--dir", "net", "--nodes", 5, "--shards", 4, "--threads", 1)
        yield cli.cluster
    finally:
        cli("cluster", "down", "--dir", "net")


@pytest.fixture
def cli(cluster, tmp_path):
    return Cli(tmp_path, cluster)


@pytest.fixture
def client(cluster):
    with Client(cluster, timeout=30) as client:
        yield client


@pytest.fixture
def proxy(cluster):
    """`alter(path, answer)` gives what the client sees, or `None` to drop the connection.

    The next `writes_to_delay` writes get no answer, and `deliver()` lets the last of them arrive.
    It stands for the wire to one node, unless it `is_balancer`. Then a second copy gets the answer.
    """
    cluster = Cluster.load(cluster)
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.node = urllib3.connection_from_url(f"http://{cluster.nodes[0].address}")
        proxy.peers, proxy.alter = set(), lambda path, answer: answer
        proxy.writes_to_delay, proxy.is_balancer = 0, False
        address = f"127.0.0.1:{proxy.server_port}"
        cluster.nodes = tuple(replace(node, address=address) for node in cluster.nodes)
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        with Client(cluster, timeout=30) as proxy.client:
            yield proxy
        proxy.shutdown()


@pytest.fixture
def proxied(proxy, committee):
    return proxy.client.committee(committee.name, trusted=committee.epoch)


@pytest.fixture
def restart(cli):
    """Stops every node and starts them again, which begins a new generation of each shard."""

    def restart():
        cli("cluster", "down", "--dir", cli.cluster.parent)
        cli("cluster", "up", "--dir", cli.cluster.parent)

    return restart


@pytest.fixture
def alice():
    return PrivateKey.generate()


@pytest.fixture
def bob():
    return PrivateKey.generate("p256")


@pytest.fixture
def carol():
    return PrivateKey.generate()


@pytest.fixture
def name():
    return "c" + secrets.token_hex(8)


@pytest.fixture
def config(alice, bob, carol):
    keys = {"alice": alice, "bob": bob, "carol": carol}
    return Config.of(
        (Member.voter(name, key.public_key) for name, key in keys.items()), threshold=2
    )


@pytest.fixture
def committee(client, name, config, alice, bob, carol):
    return client.found(name, config, [alice, bob, carol])


@pytest.fixture
def rotate(committee, alice, carol):
    """Moves `committee` on by one epoch. Added keys are passed so that they can consent."""

    def rotate(*added, **changes):
        live = committee.refresh()
        rotation = committee.propose(live.successor(live.config.changed(**changes)), alice)
        for key in (*added, alice, carol):
            rotation.approve(key)
        assert rotation.wait(30).outcome == "executed"
        return rotation

    return rotate
