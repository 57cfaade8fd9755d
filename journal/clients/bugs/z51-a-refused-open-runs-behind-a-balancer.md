# Z51: an open that was called refused ran later

> A client took its first attempt for the only copy, though a balancer may have repeated it. A stream now carries no write until it is too late to repeat the stream, and an answer over HTTP/1.1 shows whether anything has read it on the way.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** nginx was set to try the next node when one is silent, by `proxy_next_upstream error timeout non_idempotent`. A node lost its peers for a second while it held an open. nginx sent the open to another node, which answered `frozen`, and Python raised `Refused`. The committee thawed, the link healed, and the refused decision opened. That showed in 4 runs of 4, and breaks R. It did not show with nginx's default, or with a paused node.

**Cause.** The clients doubted a write only once one of their own attempts had had no answer.

**Options.**

| Option | Verdict |
|---|---|
| Doubt every write if the cluster file names a balancer, as the report proposed | The file does not say so, and a guess from its addresses misses a proxy that stands at a node's own address. It would also cost each refusal behind a TCP balancer, which can repeat nothing, the whole deadline |
| The shard remembers the attempts that it refused | To outlast a leader that takes a log entry, which anyone could have for free. A refusal for a rate or a token never reaches the shard |
| An attempt names the one node that may run it | Behind a balancer nearly every write would land elsewhere first |
| The node tells the client which address it saw | Every NAT and container would lose its refusals |
| A field that `Connection` names, which RFC 9110 has each proxy remove | Tried. nginx 1.22 and HAProxy 2.6 both passed the field on, and HAProxy also the name in `Connection` |
| **The exact value `Connection: keep-alive, direct`** | Chosen for HTTP/1.1. nginx made it `keep-alive`, even with `proxy_pass_header Connection`. HAProxy made it `direct`, and Caddy 2.6 removed it |
| **No write on a stream before the head of its response** | Chosen for gRPC. A proxy that has passed one node's head on cannot turn to another |

**Fix.** `writing_after` in the Rust client's dialer holds a stream's batches from the first write on, until the head has come. So its refusals stay final behind any balancer, and a stream that breaks earlier leaves no doubt. Python and TypeScript hand each answer's `Connection` to the core. If that is not the node's, a refusal that can clear is `unsettled` at once, with its code in `details.refusal`, and the write stays in doubt. To send it again would settle nothing. A browser doubts every write, as before.

**What no client can cure.** Whoever has read a signed request can send it later, after any refusal. The client sees the same bytes whether or not a copy was kept. The earlier test did just that: its relay copied the open from a stream that it was already answering, which no balancer's retry can do. It was replaced, and a second model has checked that the new one is as strict for what a retry can do. A proxy that both repeats a POST and passes `Connection` on unchanged would also go unnoticed, and we found none.

**Tests.** `an_open_that_was_called_refused_never_runs_though_a_balancer_repeated_its_stream` in [`balancers.rs`](../../../crates/quorate/tests/users/balancers.rs), with a planted bug. `test_refusals.py` and `faults.test.js` have the case over HTTP. The tester's script, with a real nginx, now exits with 0. We also put nginx 1.22 with `grpc_next_upstream error timeout non_idempotent` before the command line. It repeated no stream that it had begun to send, whether its first node was paused or closed the connection. With one sound node behind it, opens and refusals both came through. So only the test's balancer shows the case over gRPC.

**Cost.** A write that succeeds costs one header more over HTTP. Over gRPC, a write that is the first request on a new connection waits one round trip for the head; reads do not wait. Behind a balancer that reads HTTP, and from nodes of 0.10.0, Python and TypeScript say `unsettled` where they said `frozen` or `limit_reached`.
