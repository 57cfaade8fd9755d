# Z60: a bulk feed stalls behind nginx, and clients leave their balancer

> An attestation of 200 long names was too long a request for nginx. A client dropped its balancer's address together with the nodes that had it.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. A Python payer with `approvals_per_page=1000` read 250 vaults, with names of 42 characters, through a default nginx. It got none of the 250 approvals in two minutes, in 4 runs of 4. With a longer limit on the request's line it got all in 0.2 s.
2. Clients could reach only a balancer, and the fleet's three nodes were replaced by three others. A running Python client, and a signer that had reconnected a few times, then dialled only the new nodes' own addresses. The executor went on. That showed in 3 runs of 3.

**Cause.** Both were read. The attestation is a GET of about 9 KB, which nginx answers with 414. That is retried for 10 s inside the permit, which lapses before the fallback has read one committee. The same batch is then sent again, and after five tries one healthy committee is set aside. By calculation the page takes an hour. TypeScript has the same core.

For the second, Python's `Nodes.follow`, the Rust inbox's `candidates` and, by reading, TypeScript's `nodes.ts` keep a filed address only under its node's number.

**Fix.** 1. A payer attests the page's first committees whose names fit 7,000 bytes of a URL, which is 106 of the longest. If that request fails and has used up half of the permit, the next tries read the committees without it. The page to approve on asks for 120 names at once, where it asked for 200.
To send several attestations for a page was rejected, since on a slow link they would not fit one permit.

2. An address that all of a file's nodes share, and that no node lists as its own, is a balancer's. All three clients give it to new nodes too. The address of a file's only node may as well be a tunnel to that node alone, so it is kept beside the new nodes' own.

**Cost.** A page with over 106 committees of long names may be handed over in more parts. Python and TypeScript no longer reach new nodes directly if their balancer is down, which they never did for the file's nodes.

**What is left.** A file that spreads its nodes over several balancers still loses them with those nodes.

**Tests.** Both tests in [`test_balanced.py`](../../../clients/python/tests/test_balanced.py) were expected failures. `the_files_only_address_outlasts_its_nodes_unless_it_was_their_own` is in [Rust](../../../crates/client/src/dispatch/tests.rs) and in [TypeScript](../../../clients/typescript/test/nodes.test.js). Both of the tester's scripts exit with 0, and the feed gave its 250 approvals in 1.4 s from a debug build.
