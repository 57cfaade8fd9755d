# H19: padded orders were kept for ever, until the roster's history could not be read (partly open)

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Whoever submits the fleet committee's orders adds 999 valid signatures by strangers to each. With `memory_mib = 256`, after 200 such orders `GET /v1/roster`, `fleet trust`, backups and growth fail for good.

**Cause.** Signatures by keys with no seat were ignored, but kept. The history is one reply, and one larger than `buffer_bytes` evicts its own connection.

**Fix.** Before an order is logged or given to the witnesses, it loses all but the first signature of each of the committee's keys. Replay is unchanged.
To refuse such an order instead would break a program that signs with every key that it has, as `cluster grow` does.

**Test.** `signatures_that_a_submitter_adds_to_an_order_are_not_kept` failed before the fix. The tester's script passes unchanged.

**Left.** Orders that were kept padded stay so, and the history is still one reply. A fleet whose history has outgrown `buffer_bytes` needs more memory.
With `memory_mib = 128` that takes some 80 orders of 1,000 signatures, or tens of thousands of a small fleet committee. Only that committee can add to it.
`sizes::the_history_of_the_roster_can_be_read_however_long_it_is` is expected to fail. The cure is a request for a page of it, in the API and in every client, and was not tried.
