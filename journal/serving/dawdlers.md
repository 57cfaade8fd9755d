# Clients that hold a resource and do nothing

> Whoever has held a resource idle for longest gives way.

A review found three ways for one client to stop a node. 32 connections that each announced 4 MiB took the whole budget for bodies,
for 20 s. Idle connections took every file descriptor, and the node stopped when its store could not open a file. A batch of 3.6 MiB that
repeated one vote on a 1,000-member proposal made a reply of 1.1 GB.

## Whoever has dawdled longest gives way

Charging bodies as they arrive is not enough: a client sends all but the last byte. Shorter timeouts only make it reconnect, and limits
for each address mean nothing behind a load balancer. So when a budget is full, the holder that the server has waited for longest loses
its share. An honest body or handshake takes a round trip, so it is never the oldest for long. Connections and bodies use the same code.

That was enough for one token. With tenants, one of them could still churn a room until an honest holder was the oldest. So a newcomer
now takes from the credential that holds most, and only within a credential does the longest idle give way (`server/src/room.rs`).
Connections that have shown no credential yet may take a sixteenth of a room from those that have. [Isolation](isolation.md) has the rest.

Closing strangers before idle clients that had shown a token looked safer. It is not: with the places full of such clients, each
newcomer would evict the one before it in the middle of its handshake.

## Replies

| Option | Why not |
|---|---|
| Weigh a proposal's votes by their largest reply | An honest rotation of 1,000 members would be shed, and one batch would fill the share kept for governance |
| Cut a batch's reply at some size, and say `busy` for the rest | That rotation would resend its votes for many rounds |
| Count a request as in flight until its reply is read | A client that does not read would hold everyone's capacity |
| Encode a reply as it is read, count what waits, and end the session that has most | Chosen |

The encoded reply to a single call waits in its connection's buffer, where that count cannot see it. Those buffers later got a room of their own, in
which the largest gives way. Still not counted are the answers that a shard builds in one step, before the front has them.

`server/tests/front/dawdlers.rs` has a test for each of these rules.
