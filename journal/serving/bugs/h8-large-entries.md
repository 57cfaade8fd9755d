# H8: Valid proposals made an entry too large for the log, and nodes exited

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** One tenant, within its quota, sent proposals that each named 1,000 guardians. Three nodes of five exited with "an entry which no log can hold". Copies
of one proof did the same to a restored fleet.

**Cause.** A leader closed an entry by an estimate that counted 70 bytes for any proposal, founding, proof or order, and trusted a window of *prices* to bound the rest.
The prices counted members and not guardians.

**Fix.** Prices had already come to count guardians, through `Epoch::size`, when revoked keys were added, so the first cases passed before this change. The cause was
still there: by reading, orders padded with approvals were priced at 4 KiB and took 97 KB. Now `entry_bytes` in `shard/leader/queue.rs` measures the encoding of every
write that holds a list, so an entry is at most 256 KiB and one request, whatever any price says.

**Test.** `leader::queue::tests::an_entry_is_closed_by_its_bytes_however_cheap_its_requests_were_thought` put 200 padded orders, 19 MB, in one entry before the fix.
`sizes::proposals_that_name_a_thousand_guardians_stop_no_node_and_are_listed_in_pages` runs the first case on real nodes, and restarts them; it was written after the
prices were mended, and was not seen to fail.

**Cost.** One pass over each proposal, founding, proof and order, with no allocation. Opens with large payloads now fill an entry at 256 KiB and not 512. Not measured.
