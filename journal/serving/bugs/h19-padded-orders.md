# H19: padded orders were kept for ever, until the roster's history could not be read

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Whoever submits the fleet committee's orders adds 999 valid signatures by strangers to each. With `memory_mib = 256`, after 200 such orders `GET /v1/roster`, `fleet trust`, backups and growth fail for good.

**Cause.** Signatures by keys with no seat were ignored, but kept. The history is one reply, and one larger than `buffer_bytes` evicts its own connection.

**Fix.** Before an order is logged or given to the witnesses, it loses all but the first signature of each of the committee's keys. Replay is unchanged.
To refuse such an order instead would break a program that signs with every key that it has, as `cluster grow` does.

**Test.** `signatures_that_a_submitter_adds_to_an_order_are_not_kept` failed before the fix. The tester's script passes unchanged.

**The rest of it.** Orders that were kept padded stay so, and a large fleet committee's are large anyway: with `memory_mib = 128`, some 80 orders of 1,000 signatures outgrew `buffer_bytes`.
So the history now comes in pages of about 4,096 signatures. A reader says how many links and orders it has, so no node keeps any state, and each page may come from another node.
Only the last page has receipts. That needs no new field in a type that is also saved beside proofs, and an older node's whole reply reads as a last page.

`sizes::the_history_of_the_roster_can_be_read_however_long_it_is` now reads it as the clients do. A program that asks for the whole still meets the limit, and so would the receipts of some 80,000 orders.
