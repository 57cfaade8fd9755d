# M8: One tenant's lists and polls held up another's requests

**Found by** a tester, a model that did not write the code, by looking for queues that have no turns.

**How it showed.** Each tenant had a credential of its own, and kept within the fixed rates.

1. One listed her 500 committees 600 times a second. The other's list took 1.9 s in place of 20 ms, and his `key revoke` 6 to 7 s in place of 0.2.
2. She parked 200,000 polls through a node that did not lead their shards. His opens and votes through it were `not_admitted` for up to 10 s.

**Cause.** Pages that are read from the ledgers waited in one queue for all credentials. The router had one limit for all requests, and parked polls counted against it.

**Fix.** Credentials take turns at those pages. The router leaves out of its count the polls that were parked at its last tick, up to twice its limit. The server already bounds those by credential.

**Cost.** The router may hold three times as many requests, within what the server has admitted and charged.

**What is left.** The router walks all that it has sent at each tick. In the tester's script, on a machine with a load of 55, the other tenant was refused nothing, but his slowest decision rose from 0.08 s to 1.3 s as the polls piled up. Before, it took 3 to 4 s. His revocation beside the lists took 0.2 s again.

**Tests.** `a_list_of_committees_overtakes_another_credentials_lists` and `forwarded_polls_keep_no_other_request_from_its_leader`, in [`floods.rs`](../../../crates/sim/tests/scripts/floods.rs).
