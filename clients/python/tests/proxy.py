"""A proxy that stands between the client and a real node, and can lose, delay or alter things."""

import json
from functools import partial
from http.server import BaseHTTPRequestHandler
from unittest.mock import patch
from urllib.parse import parse_qs

JSON = {"Content-Type": "application/json"}
BUSY = {"error": "unknown", "code": "busy", "message": "busy", "details": {}}
NOT_ADMITTED = BUSY | {"code": "not_admitted", "details": {"try_another_node": False}}
LOCKED_OUT = {"error": "refused", "code": "unauthenticated", "message": "\x1b[2J", "details": {}}


def hurried(proxy):
    """Shortens the client's timeout, around a call that is meant to run into it."""
    return patch.object(proxy.client.transport, "_timeout", 3)


class Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))) or None
        self.server.peers.add(self.client_address)
        if self.path.startswith("/v1/inbox?"):
            return self.stream(self.server.alter(self.path, []))
        send = partial(self.server.node.urlopen, self.command, self.path, body, JSON)
        if body and self.server.writes_to_delay:
            self.server.writes_to_delay -= 1
            self.server.deliver, answer = send, send().json() if self.server.is_balancer else None
        else:
            answer = self.server.alter(self.path, send().json())
        if answer is None:
            self.close_connection = True
            return
        data = json.dumps(answer).encode()
        self.send_response(400 if "error" in answer else 200)
        if not self.server.is_balancer:
            self.send_header("Connection", "keep-alive, direct")
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def stream(self, notices):
        data = "".join(f"data: {json.dumps(notice)}\n\n" for notice in notices).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    def log_message(self, *_):
        pass

    do_GET = do_POST = relay


def script(proxy, route, *steps):
    """Alters the next answers on a route, one step each. The last step repeats."""
    steps = list(steps)

    def alter(path, answer):
        if not path.partition("?")[0].endswith(route):
            return answer
        step = steps.pop(0) if len(steps) > 1 else steps[0]
        return step(answer) if callable(step) else step

    proxy.alter = alter


def silence(proxy, committee):
    """Loses every answer to a read of this committee, signed or not."""

    def alter(path, answer):
        route, _, query = path.partition("?")
        attested = ",".join(parse_qs(query).get("committees", [])).split(",")
        return None if route.endswith(committee.name) or committee.name in attested else answer

    proxy.alter = alter


def honest(answer):
    return answer
