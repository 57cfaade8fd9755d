# Z56: One tenant stopped every node by reading a founding

**Found by** a tester, a model that did not write the code, by comparing each request's price with the code that answers it.

**How it showed.** A tenant with the manual's quota founded one committee of 1,000 passkeys with the longest assertions, and asked each node for its `founding` on one stream. There was no fault. Another tenant got 9 to 17 decisions approved in 20 s, against about 390 in the control, and one waited for up to 16 s. The fleet had 11 to 14 elections.

**Cause.** The answer is 16 bytes, but the node decoded the whole genesis for it, which took about a millisecond. It did that on the core's loop, for all waiting requests in one step. Lists and chains had turns and a pace, but this read and the read of a down shard's committee went around both. The server priced it by its request and its reply, and neither shows the size of the record.

**Fix.** Every read of the ledgers now goes through the one queue, and is charged for [what it took from the store](../charging-reads-of-the-ledgers.md). The same mistake was in four more places:

- A page of a chain decoded up to 1,000 links, and then kept those that fit. It now reads eight at a time.
- A list was charged for its epochs, but decoded their links. A page now also ends at 2 MiB of links.
- A read of a committee could walk all of its shard's names, to learn whether it is an elder. It now looks up the one name.
- All credentials and the operator shared the 20,000 places for requests that wait for the witnesses. Each credential now has so many.

**Tests.** [`costs.rs`](../../../crates/sim/tests/scripts/costs.rs) floods a node with every kind of request about a committee of 1,000, with its shard up and with it down. It counts what the loop reads from the ledgers, and has another credential read meanwhile. It fails if the enum has a kind that it does not send. With the planted bug `reads-of-the-ledger-are-free`, the loop read 14 MB in 0.1 s, against the 4.5 MB that the test allows. No test covers the list's 2 MiB.

The tester's script now exits with 0. On a machine with a load of 90, and with a build for tests, the other tenant got 244 decisions in 20 s, at a calm rate of 260. Its worst wait was 0.11 s, and there was no election.

**Cost.** By calculation, a node now reads about 9,000 different committees of 18 members a second from its ledgers, or 230 of 1,000 members. Before, it read as many as its loop could, and did nothing else. That matters only while their shard is down, or for foundings of names that are taken. It does not depend on the fleet's size or its regions.
