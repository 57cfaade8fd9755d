# Z57: Attestations of a down shard took a node past its memory, and stalled the sound shards

**Found by** a tester, a model that did not write the code, by sending the largest attestations with two of five nodes dead.

**How it showed.** The tenant had the manual's quota of 64 MiB, and kept 100 attestations of 200 names out on a node.

1. Each named two of the largest committees, on two shards that were down. A node with a budget of 512 MiB grew from 40 MiB to 1,750 MiB within six seconds.
2. Each named one committee of 1,000. Another tenant, on a shard with a majority, got 47 to 80 decisions approved in 20 s, against 300 to 365 in the control. There were 9 to 18 elections.

**Cause.** An attestation kept each read's whole answer until the last had come, and the server charged 2 KiB for each name. A read from the ledgers decoded a copy of the epoch for each name. Up to 20,000 such reads ran in one step of the loop, as in [Z56](z56-reads-of-a-founding-stopped-every-node.md).

**Fix.** Each answer is reduced to what will be signed as it arrives, which for a committee is about 200 bytes. The reads are [charged and paced](../charging-reads-of-the-ledgers.md). Reading a repeated name once would not have been enough, as the report says, since 200 different committees do the same.

An attestation of decisions had the same mistake. It keeps the key of every voter, up to 66 KB a decision, and was charged 2 KiB. A decision now weighs what a certificate does, and the reply pays for its size as a page's does. The tables of weights, prices and efforts now name every kind of request, and the linter refuses a wildcard in them. So a new kind does not compile until it is priced.

**Tests.** In [`costs.rs`](../../../crates/sim/tests/scripts/costs.rs), `an_attestation_that_waits_for_one_committee_keeps_no_epoch_of_another` counts who holds the epoch. The tests of Z56 cover the pace.

Both of the tester's scripts now exit with 0. These figures are from a build for tests, on a machine with a load of 90 to 130:

| | Before | Now |
|---|---|---|
| The node's peak | 1,750 MiB | 84 MiB, from 52 |
| The other tenant's decisions in 20 s | 47 to 80 | 170 and 171, at calm rates of 270 and 230 |
| Its worst wait | 3.2 s | 0.65 s and 1.04 s |
| Elections | 9 to 18 | 0 |

**Cost.** Each attested decision counted as 64 KiB of its credential's memory while the request was in flight. That brought [Y162](y162-attested-decisions-fill-a-node.md), whose fix counts the voters as they arrive. Nothing that is signed or stored has changed.

**What is left.** The flood still slows the other tenant, and no profile has said why. A guess is that routing each name costs more than the 2 µs at which it is priced. The test of every kind counts reads of the ledgers. It does not count memory or the leader's work, and it does not compare them with the server's prices.
