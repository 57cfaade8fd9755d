# A name's addresses are raced

Clients and nodes connect to whichever address of a name answers first.

## The problem

Each machine's name had an IPv6 and an IPv4 address, and the IPv6 path dropped every packet. `curl` was served, and neither client reached any node.
Both tried the addresses in turn. The Rust client gave a stream up after about two seconds, while the kernel was still trying the first address, and the next stream began there again.
The Python client did reach the second address, but only once the attempt's three seconds were spent. Nodes got through, a second late for each dead address.

## Options

| Option | Verdict, by reading |
|---|---|
| A short timeout for each address | It cuts off a distant node, and every connection pays it |
| hyper's connector | It races the two families, and tries the addresses of one family in turn. Two A records with a dead first one would still fail |
| Remember the address that worked | A command that runs once has no memory |
| Start the next address after 100 ms, and keep the earlier ones running | Chosen |

The RFC's default is 250 ms. The Rust client calls a new stream silent after 600 ms, which would leave room for only two dead addresses. A node over 100 ms away now gets a second connection that is closed unused, and only if its name has two addresses.

`quorate-dial` serves the Rust client and the nodes. Python has no such call outside `asyncio`, so `dialing.py` replaces the method by which urllib3 opens a socket.

## Tests

A listener whose queue is full drops packets, on loopback and with no firewall. Both tests list such an address before a sound one.
