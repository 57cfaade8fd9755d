"""Lost answers and lies, from a proxy that stands between the client and a real node."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import urllib3
from msgspec.structs import replace

from quorate import Client, Cluster, Decision, Invalid, Refused, Unknown

BUSY = {"error": "unknown", "code": "busy", "message": "busy", "details": {}}
LOCKED_OUT = {"error": "refused", "code": "unauthenticated", "message": "\x1b[2J", "details": {}}


class Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        headers = {"Content-Type": "application/json"}
        upstream = self.server.node.urlopen(self.command, self.path, body, headers)
        self.server.peers.add(self.client_address)
        answer = self.server.alter(self.path, upstream.json())
        if answer is None:
            self.close_connection = True
            return
        data = json.dumps(answer).encode()
        self.send_response(400 if "error" in answer else 200)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = relay


@pytest.fixture
def proxy(cluster):
    """`alter(path, answer)` gives what the client sees, or `None` to drop the connection."""
    cluster = Cluster.load(cluster)
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as proxy:
        proxy.node = urllib3.connection_from_url(f"http://{cluster.nodes[0].address}")
        proxy.peers, proxy.alter = set(), lambda path, answer: answer
        address = f"127.0.0.1:{proxy.server_port}"
        cluster.nodes = tuple(replace(node, address=address) for node in cluster.nodes)
        threading.Thread(target=proxy.serve_forever, args=[0.01]).start()
        with Client(cluster, timeout=3) as proxy.client:
            yield proxy
        proxy.shutdown()


@pytest.fixture
def proxied(proxy, committee):
    return proxy.client.committee(committee.name, trusted=committee.epoch)


def script(proxy, route, *steps):
    """Alters the next answers on a route, one step each. The last step repeats."""
    steps = list(steps)

    def alter(path, answer):
        if not path.partition("?")[0].endswith(route):
            return answer
        step = steps.pop(0) if len(steps) > 1 else steps[0]
        return step(answer) if callable(step) else step

    proxy.alter = alter


def honest(answer):
    return answer


def test_one_connection_serves_many_requests(proxy, proxied):
    for _ in range(5):
        proxied.refresh()
    assert len(proxy.peers) == 1


def test_a_write_whose_answers_are_lost_runs_once(proxy, proxied, committee, alice):
    script(proxy, "/decisions", None, BUSY, {"nonsense": 1}, honest)
    decision = proxied.open(b"once", alice)
    assert [view.id for view in committee.history()] == [decision.id]


def test_unknown_carries_the_request_and_outranks_a_later_lockout(
    proxy, proxied, client, committee, alice
):
    script(proxy, "/decisions", None, LOCKED_OUT)
    with pytest.raises(Unknown) as unknown:
        proxied.open(b"once", alice)
    request = unknown.value.request
    assert client.submit(request).tally.outcome == "open"
    assert [view.id for view in committee.history()] == [request.body.id]


def test_a_lockout_alone_is_a_refusal_that_is_safe_to_print(proxy, proxied):
    script(proxy, proxied.name, LOCKED_OUT)
    with pytest.raises(Refused) as refused:
        proxied.refresh()
    assert str(refused.value).isprintable()


def test_a_batch_resends_only_what_is_unknown(proxy, proxied, alice):
    sizes = []

    def last_is_busy(answers):
        sizes.append(len(answers))
        return [*answers[:-1], BUSY]

    script(proxy, "/batch", last_is_busy, last_is_busy, LOCKED_OUT)
    first, second, third = proxied.open_many([b"1", b"2", b"3"], alice)
    assert sizes == [3, 1]
    assert isinstance(first, Decision) and isinstance(second, Decision)
    assert isinstance(third, Unknown) and third.request.body.payload == b"3"


def test_a_list_is_partial_only_on_request(proxy, alice):
    script(proxy, "/committees", lambda page: page | {"unreachable": [2]})
    assert proxy.client.committees(alice.public_key, partial=True).unreachable == (2,)
    with pytest.raises(Unknown):
        proxy.client.committees(alice.public_key)
    script(proxy, "/2", BUSY)
    assert proxy.client.inbox(alice.public_key, partial=True).unreachable == (2,)
    with pytest.raises(Unknown):
        proxy.client.inbox(alice.public_key)


def test_a_server_cannot_swap_what_is_voted_on(proxy, proxied, committee, config, alice):
    def fetch(path):
        return proxy.node.request("GET", f"/v1/committees/{committee.name}/{path}").json()

    shown, meant = (committee.open(payload, alice) for payload in (b"shown", b"meant"))
    script(proxy, "/certificate", fetch(f"decisions/{shown.id}/certificate"))
    with pytest.raises(Invalid, match="another decision"):
        proxied.decision(meant.id)

    shown, meant = (
        committee.propose(committee.epoch.successor(config.changed(threshold=n)), alice)
        for n in (3, 1)
    )
    script(proxy, meant.id, fetch(f"proposals/{shown.id}") | {"id": meant.id})
    with pytest.raises(Invalid, match="another proposal"):
        proxied.rotation(meant.id)


def test_a_server_cannot_invent_or_rewind_epochs(proxy, proxied, committee, rotate, alice):
    script(proxy, "/decisions", lambda opened: opened | {"epoch_hash": "1" * 64})
    with pytest.raises(Invalid, match="verified chain"):
        proxied.open(b"pay", alice)

    old = proxy.node.request("GET", f"/v1/committees/{committee.name}").json()
    rotate()
    assert proxied.refresh().number == 2
    script(proxy, committee.name, old)
    with pytest.raises(Invalid, match="reached 2"):
        proxied.refresh()


@pytest.mark.parametrize(("index", "reason"), [(0, "breaks"), (-1, "does not lead")])
def test_a_server_cannot_rewrite_what_precedes_a_trusted_epoch(
    index, reason, proxy, committee, rotate
):
    def rewritten(page):
        if len(page["links"]) > 1:
            page["links"][index]["rotation"]["proposal"]["body"]["next"]["config"]["frozen"] = True
        return page

    rotate()
    rotate()
    resumed = proxy.client.committee(committee.name, trusted=committee.epoch)
    script(proxy, "/chain", rewritten)
    with pytest.raises(Invalid, match=reason):
        resumed.epoch_at(2)
