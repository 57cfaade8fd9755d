# P43: Under a low rate, Python's feed and inbox never got through

**Found by** a model tester, with `requests_per_s = 10` and 20 shards.

**How it showed.** The documented payer, `feed(from_now=True)`, `inbox` and `follow_inbox` raised `limit_reached` at every start.

**Cause.** Each begins with more reads than one burst allows, and keeps nothing when one is refused. Only the watch asked again.

**Fix.** Every read, and the opening of a stream, asks again for the client's `timeout`.

**Test.** `test_a_feed_and_an_inbox_outlast_a_limit_that_refuses_every_other_read` failed without the fix. The tester's script now holds.

**Cost.** A read that stays refused raises after the timeout, where it raised at once.
