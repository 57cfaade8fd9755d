# B9: A failure blanked the id of a stream

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A feed that began `from_now` was resumed over server-sent events during an outage. The reader came back with no id, and skipped an approval with no gap.

**Cause.** The `failure` event had no `id`, which by the HTML standard clears the reader's. Chromium keeps it anyway, so our test passed.

**Fix.** The failure carries the id that was sent: [event-ids](../event-ids.md#a-failure-blanked-it).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes, unchanged.

- [`the_id_of_128_shards_is_short_and_outlasts_an_outage`](../../../crates/quorate/tests/users/streams.rs)
- [`a_reader_that_is_turned_away_at_the_door_keeps_its_place`](../../../crates/server/src/http/streams.rs)
