"""Three real nodes behind a TCP balancer, with links between them that can be cut."""

import json
import re
import socket
import struct
import threading
from contextlib import ExitStack, contextmanager, suppress
from types import SimpleNamespace

from quorate import Client


class Relay:
    """Passes each connection on to `choose()`.

    It resets the first on which an answer follows one of the texts in `reset_after`.
    """

    def __init__(self, choose):
        self.choose, self.sockets, self.is_cut, self.reset_after = choose, [], False, ()
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                near = self.server.accept()[0]
                threading.Thread(target=self.serve, args=[near], daemon=True).start()

    def serve(self, near):
        with suppress(OSError), near, socket.create_connection(self.choose().split(":")) as far:
            self.sockets += [near, far]
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            is_doomed = threading.Event()
            asking = threading.Thread(target=self.ask, args=[near, far, is_doomed], daemon=True)
            asking.start()
            with suppress(OSError):
                while not self.is_cut and (data := far.recv(1 << 16)) and not is_doomed.is_set():
                    near.sendall(data)
            if is_doomed.is_set():
                near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            near.shutdown(socket.SHUT_RD)
            asking.join()

    def ask(self, near, far, is_doomed):
        with suppress(OSError):
            while (data := near.recv(1 << 16)) and not self.is_cut:
                if any(it in data for it in self.reset_after):
                    self.reset_after = ()
                    is_doomed.set()
                far.sendall(data)
        with suppress(OSError):
            far.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for each in self.sockets:
            with suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.cut()
        self.server.shutdown(socket.SHUT_RDWR)
        self.server.close()


class Balanced:
    """The balancer sends to the nodes of `route` in turn, and stays with the last.

    `client` reaches the nodes directly, and the file `cli.cluster` names only the balancer.
    """

    def __init__(self, cli, replicas, stack):
        self.cli, self.route, self.links = cli, [0], []
        stack.callback(self.nodes, "down")
        self.nodes("up", "--nodes=3", "--shards=3", "--threads=1", f"--replicas={replicas}")
        direct = cli.directory / "net/cluster.toml"
        self.client = stack.enter_context(Client(direct, timeout=60))
        charter = json.loads((cli.directory / "net/charter.json").read_text())
        roster = [SimpleNamespace(**it) for it in charter["nodes"]]
        self.nodes("down")
        for node in roster:
            dial = ["", "[dial]"]
            for peer in (it for it in roster if (it.id == 0) != (node.id == 0)):
                self.links.append(Relay(lambda address=peer.peer_address: address))
                dial.append(f'{peer.id} = "{self.links[-1].address}"')
            with open(cli.directory / f"net/nodes/{node.id}/node.toml", "a") as settings:
                print(*dial, sep="\n", file=settings)
        self.balancer = Relay(lambda: roster[self.next_node()].client_address)
        for relay in (*self.links, self.balancer):
            stack.callback(relay.close)
        self.nodes("up")
        cli.cluster = cli.directory / "balanced.toml"
        address = f'address = "{self.balancer.address}"'
        cli.cluster.write_text(re.sub('address = ".*"', address, direct.read_text()))

    def next_node(self):
        return self.route.pop(0) if len(self.route) > 1 else self.route[0]

    def nodes(self, command, *rest):
        self.cli("cluster", command, "--dir", "net", *rest)

    def cut_off_node_0(self):
        for link in self.links:
            link.cut()


@contextmanager
def balanced(cli, replicas):
    with ExitStack() as stack:
        yield Balanced(cli, replicas, stack)
