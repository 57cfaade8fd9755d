# J16: a lost segment that held a whole term

**Found by** a reviewer, a model that did not write the code. [The earlier entry](../end-of-a-term.md) has the case.

**How it showed.** The last holder lost a segment in which a term both began and ended. That term's leader had every entry and lent none, and the shard waited.

**Cause.** The segment took its entries' checksums along, so a lender had to prove that it had the same log, and no entry that was left named that term.

**Fix.** The [twin](b11-one-bad-sector.md) has the checksums. A missing segment is made again with zeros for its entries, and each is fetched by its checksum, from any node and with no proof.
That needed no new form of entry, and covers a skipped term too.

**Test.** `an_old_leader_lends_all_of_its_term_by_the_checksums_in_the_twins`, which fails when the twin is ignored. The two older tests there now remove the twins as well, so that they still test the proof. Seeds remove the twin half of the time.

**What failed.** At first each entry was asked for by itself. Every test passed, and a real segment of 32,701 entries was still not back after 200 s. They are now asked for 256 at a time, with `Want::AnyOf`,
and the lender leaves empty those that it lacks. `a_lost_segment_is_wanted_in_bulk_and_an_entry_with_no_copy_holds_up_no_other` covers that.

**Cost.** One more kind of message between peers.

**Left.** If the segment and its twin are both lost, the node waits as before, and `docs/storage.md` says when.

The row's other half, the tail of latencies after a pause at the peak, is a matter of speed. I did not measure it.
