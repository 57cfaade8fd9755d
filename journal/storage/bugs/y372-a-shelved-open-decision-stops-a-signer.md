# Y372: one shelved open decision stops a signer while the stores are down (open)

> An inbox's page fails if one of its entries needs a store. The signer then votes on nothing new, in any of its committees.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Z40](z40-an-open-decision-filled-the-disks.md). It breaks the manual's word that votes never wait for a store.

**To reproduce it.**

1. Start three nodes with one shard, disks of 170 MiB and `disk_reserve_mib = 48`. Order a shelf of two directories, with a window of 2 s.
2. Found two committees that each need Alice and Bob. Open a decision in one, with a life of an hour and only Alice's approval.
3. In a third committee, decide 900 payloads of 120 kB, and wait for 15 s. The disks are now tight, and the open decision's entry is only on the shelf.
4. Move both stores away. Open a new decision in each of the two committees, and start `quorate signer` with Bob's key.

**How it showed.** The signer never caught up, and signed no new decision for over 40 s, until a store returned. It said that the node was stopping or reached no shard. Other keys' streams on that node were cut now and then, but still signed. That showed in 3 runs of 3. With disks of 900 MiB it signed in 0.2 s.

**Cause.** In the shard's `state/streams/mod.rs`, a page of the inbox skips only an entry that is `Interrupted`. One that is `Busy` fails the page, and the server then ends the streams.

**Fix.** None was tried. The page could go on without that entry, but the signer must still be told of it once a store is back.

**Test.** `a_signer_is_told_of_a_new_decision_while_an_older_one_waits_for_the_stores` in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs) is expected to fail. It reads a new stream's backlog from a simulated shard.
