# Slow name servers, and files that change under a client

> A lookup now outlives the attempt that began it, so one dead name server locks nobody out (V20). The libraries read the token and the authority again after a failure (V24). Two small faults of deployment (V25, V28) are recorded here too.

## One dead name server (V20)

With the first of two name servers down, each lookup takes the resolver's five seconds. A model that tried the product from outside saw a freeze with `--timeout 20s` fail in three runs of three, a signer and an executor make at most one of two payments in 50 s, and TypeScript never connect. Nodes, curl and Python went on.

The cause was that a lookup belonged to one connection. The Rust client gives a silent stream up after a few seconds, and TypeScript after 2.5 s. The next attempt then began the same lookup again, and was given up again.

| Option | Verdict |
|---|---|
| Start the clock once the lookup has answered, as the nodes do | The dispatcher, the inbox and undici each have their own clock, so it needs three cures. Each new connection would still cost five seconds |
| Longer patience | Every failover from a dead node would be slower |
| A resolver library with a cache | It would bypass the system's own configuration of names |
| **The lookup runs by itself, and leaves its answer for the next attempt** | Chosen. No clock changes |

Each attempt still asks anew, and waits 100 ms for the fresh answer before it takes the last one. So a healthy name server is followed as promptly as before. With a slow one, a node that has moved costs one failed attempt. TLS checks the name either way.

The outside script now exits with 0, and its freeze took 6 s, in one run on a busy machine. Python needed no change, since its lookup has no limit. If every name server is down from the start, the message still calls the nodes silent until a lookup has failed.

## The token and the authority (V24)

The page's server and both libraries read `ca.pem` and the token once. Old connections went on, so the documented change looked complete until the nodes restarted.

| Option | Verdict |
|---|---|
| Add a restart to the runbook | A warning is no fix |
| Read both for each connection, as Rust does | Over HTTP/1.1 the token goes with each request, so an old connection would keep an old token |
| Read them for each request | It puts two files and a parse of certificates on the path of a vote |
| **Read them again after any failed attempt** | Chosen. A stale file always shows as a failure, and a calm client pays nothing |

A new token also clears the count of nodes that have turned the request away, or else a client with one address would fail once. A file that cannot be read leaves the old content in force. In TypeScript, a value that the program has put in the place of a file's content is kept.

## Deployment (V25, V28)

- The budget of memory now heeds `memory.high` of the node's cgroup and its parents. `sysinfo` reads only `memory.max`. Both tests use a mock of the cgroup's files, so the throttling itself was not seen.
- The systemd unit waited 20 s for a stop that may take 26, and now waits 30.
- Kubernetes cannot change the size of a set's volumes, so the chart's README gives the steps. They follow the documents of Kubernetes, and were not run.
- The refusal of a compressed gRPC message now has `grpc-accept-encoding`.
