# G2: A feed of 128 shards could not be resumed

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** An event's id had 8,441 bytes, which a default nginx refuses.

**Cause.** 0.3.0 added the network, scope and a checksum to each shard's bookmark.

**Fix.** The id packs them once, in 3,432 bytes: [event-ids](../event-ids.md#it-outgrew-the-headers).

**Tests.** The record does not say whether each was seen to fail without the fix. The tester's script passes unchanged, through Debian's nginx 1.22.

- [`the_id_of_128_shards_is_short_and_outlasts_an_outage`](../../../crates/quorate/tests/users/streams.rs)
- [`the_bookmarks_of_128_old_shards_take_under_5000_characters_of_base64`](../../../crates/protocol/src/stream/bookmark.rs)
