# H13: Three limits counted the wrong thing

**Found by** a tester of 0.3.0, a model that did not write the code.

**How it showed.** With `requests_per_s` under the number of shards, the list of alarms and the feed's stream were refused every time. One `committee found` during an
outage used up the day's foundings. And 40 feed streams were served under `streams = 4`.

**Cause.** The node charged a caller for each request that the node itself made to answer one call. Every attempt at a founding was counted, and clients resend. The feed
never asked for a place.

**Fix.** Such a call is charged once, and its parts go under a grant with no rate (`Grant::prepaid`); the throttle still prices them. An account remembers the last 1,024
geneses that it has paid for. All three kinds of stream take their place through `Room::take_for`.

**Test.** `quotas::a_call_that_asks_every_shard_counts_once_against_the_rate`, `a_founding_that_is_sent_again_counts_once` and `feeds_count_as_streams` in the server's
`front` tests. All failed before the fix. `credentials::a_quota_is_named_and_spares_governance_and_other_credentials` sent one genesis twice to reach the quota, and now
sends two.

**Cost.** `requests_per_s` no longer bounds the pages of a feed's stream, as it never did an inbox's. `streams` does.

**Considered.** Refunding a founding that fails. That needs a hook on every response, and an unknown outcome may have founded after all.
