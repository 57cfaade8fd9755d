# Z60: a bulk feed stalls behind nginx, and clients leave their balancer

> Open. An attestation of 200 long names is too long a request for nginx. A client drops its balancer's address together with the nodes that had it.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. A Python payer with `approvals_per_page=1000` read 250 vaults, with names of 42 characters, through a default nginx. It got none of the 250 approvals in two minutes, in 4 runs of 4. With a longer limit on the request's line it got all in 0.2 s.
2. Clients could reach only a balancer, and the fleet's three nodes were replaced by three others. A running Python client, and a signer that had reconnected a few times, then dialled only the new nodes' own addresses. The executor went on. That showed in 3 runs of 3.

**Cause.** Both were read. The attestation is a GET of about 9 KB, which nginx answers with 414. That is retried for 10 s inside the permit, which lapses before the fallback has read one committee. The same batch is then sent again, and after five tries one healthy committee is set aside. By calculation the page takes an hour. TypeScript has the same core.

For the second, Python's `Nodes.follow`, the Rust inbox's `candidates` and, by reading, TypeScript's `nodes.ts` keep a filed address only under its node's number.

**Cures.** None has been tried. The request must stay under 8 KB, and after a failed batch the feed should take a new permit and read the committees without it. New nodes should get the balancer's address, as `keep_gateways` does for the file.

**Test.** Both tests in [`test_open_bugs.py`](../../../clients/python/tests/test_open_bugs.py). They are expected to fail. The signer's and TypeScript's cases have no test.
