# X6: The fuzzers had not been run, and found two panics

**Found by** `fuzz/run`, within four minutes, once a reviewer had noted that nobody had run it. Both were in code of 0.4.0, and in no release.

| Target | Input | Cause | Fix | Test |
|---|---|---|---|---|
| `store` | A twin's head of 10 bytes, with a good checksum | It was sliced at 28 | A record that no segment can have makes the twin unreadable | `a_twin_whose_record_has_its_checksum_and_makes_no_sense_is_refused` |
| `core` | A peer's report that counts nodes beyond the roster | A subtraction overflowed. In a release build the start would have gone unheard | Such a report is ignored | `a_report_that_counts_a_node_beyond_the_roster_is_ignored` |

Both tests failed before the fixes. Neither input comes from a fault that the promises cover. **Cost:** none.

`protobuf` failed too, but there the target was wrong: it demanded a round trip of a reply with an outcome that the client does not recognize, which has no wire form.

A later run of `store` timed out on a record that named an offset of gigabytes, which made a sparse file to search. No damage can give such a record its checksum, so the target's disk now has a size.
The run after that found an empty seal at such an offset, which grew the file without a write. It is now among the impossible records.

After 12 minutes `store` timed out again, in a `flush` that inspected and rewrote one segment without end. The forged head gave a mark to that segment's draft, so each new draft was taken for another
store's and begun again. A draft is never inherited, so its mark is now ignored: `a_mark_makes_no_draft_a_strangers`, which failed before. I had first guessed at a loop between the twin and the seal.
The next run of `store`, of 25 minutes and 1.9 million inputs, found nothing.

The other targets found nothing in 15 minutes each: `batch`, the node's own decoder, in 38 million inputs, `protobuf` in 44 million, `json` in 65, `proof` in 23, `frame` in 84,
`shard` in 20, `archive` in 3.7 and `core` in 0.3.
