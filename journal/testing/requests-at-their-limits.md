# Requests at their limits

> Small nodes under every request at its limits.

The aim: with `memory_mib = 256` under a kernel's cap of 384, no client input kills a node or holds a bystander for a second, with a token or without.

`sizes::extremes::no_request_at_its_limits_stops_a_node_or_a_bystander_or_the_next_start` makes a committee of 1,000 members, 1,000 guardians and 1,000 revoked keys, rotates all its keys, and has every member approve the largest payload.
It then floods three nodes with 31 requests: those writes, each kind of read, orders that name 10,000 nodes, and padded proofs. Each comes alone, in the fullest gRPC batch and, if it is a write, in JSON, first with no token and then with one.
Inbox streams of 10,000 keys follow. A bystander decides and rotates throughout. No node may stop or pass 384 MiB, and after all have restarted everything must still be answered. A seed picks the order and the nodes.

| By hand, on a machine with a load of 70 to 90 on 32 cores | Peak memory of a node | The bystander's slowest read |
|---|---|---|
| Debug build, four seeds | 233 MiB | 0.8 to 2.3 s |
| Release 0.5.0, three seeds | 217 MiB | 2.1 to 2.2 s |

So the memory holds, and the second does not: that is [H26](../serving/bugs/h26-large-answers-fill-the-link.md). No kernel's cap was set. The figures are peaks of resident memory, which leave out socket buffers.
The test leaves out reads over HTTP, backups and the feed's event stream.

**A wrong guess.** At first one credential sent every flood. The nodes slowed it down so much that one flood took a minute, and later ones tested little. Each flood now has a credential of its own.
