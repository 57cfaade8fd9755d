# Y372: one shelved open decision stops a signer while the stores are down

> An inbox's page failed if one of its entries needed a store, and the signer then voted on nothing new. The shard now puts that decision off, and the stream is told of it once a store is back.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Z40](z40-an-open-decision-filled-the-disks.md). It breaks the manual's word that votes never wait for a store.

**To reproduce it.**

1. Start three nodes with one shard, disks of 170 MiB and `disk_reserve_mib = 48`. Order a shelf of two directories, with a window of 2 s.
2. Found two committees that each need Alice and Bob. Open a decision in one, with a life of an hour and only Alice's approval.
3. In a third committee, decide 900 payloads of 120 kB, and wait for 15 s. The disks are now tight, and the open decision's entry is only on the shelf.
4. Move both stores away. Open a new decision in each of the two committees, and start `quorate signer` with Bob's key.

**How it showed.** The signer never caught up, and signed no new decision for over 40 s, until a store returned. It said that the node was stopping or reached no shard. Other keys' streams on that node were cut now and then, but still signed. That showed in 3 runs of 3. With disks of 900 MiB it signed in 0.2 s.

**Cause.** In the shard's `state/streams/mod.rs`, a page of the inbox skips only an entry that is `Interrupted`. One that is `Busy` fails the page, and the server then ends the streams.

**Fix.** A node notes that its stores are failing when a fetch fails or outlasts its request, until one succeeds. Meanwhile no page of an inbox waits for the shelf. It has one entry fetched in the background, and puts a mark in the decision's place. That needs level 9.

The stream's node passes no mark on. It remembers each committee's first, sends all later decisions and news, and withholds `caught_up`. Once a second it asks again from that decision. It drops the answer if that begins with a mark, and otherwise sends it like any backlog. A decision that has ended meanwhile is no longer listed, which frees `caught_up` too. A stream has no cursor, so a new one lists everything again.

| Option, weighed by reading | Why not |
|---|---|
| Tell the decision as `lost` | That is false, and no client would hear of it again |
| End the committee's list at it | That committee's new decisions would still wait |
| Never wait for the shelf | With sound stores, each entry would then take a second to be told |

**Cost,** by calculation. Each waiting stream asks once a second for each such committee, and is charged for that like any backlog. The node asks the stores for one entry at a time. The first page after a store begins to hang still waits for its timeout. When the store is back, later decisions that still await the key come once more.

**What is left.** If just one entry stays unreadable, later ones of its committee that were put off beside it wait until its decision ends, or the stream is opened again. A signer is not caught up meanwhile, and says so.

**Tests.** `a_signer_is_told_of_a_new_decision_while_an_older_one_waits_for_the_stores`, which was expected to fail, and `a_decision_that_was_put_off_is_told_once_a_store_is_back` in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs). [`put_off.rs`](../../../crates/server/src/inbox/tests/put_off.rs) draws the node's part from 40 seeds. In the first case, on real processes, the signer signed the new decisions within half a second, and the old one 1.6 s after the stores were back.
