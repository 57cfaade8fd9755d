# Y310: the bench took a quota's refusals for broken promises

> On a credential with a quota, `quorate bench` reported violations that were none.

**Found by** a tester, a model that did not write the code, which used the bench as a tenant's flood.

**How it showed.** A run reported over 100,000 violations.

**Cause.** The checker knew one kind of limit that no history can show, and took it for a shard's answer. A shard refuses only new opens and proposals for a limit, and never the retry of one that it has accepted. But a quota is applied at the front, to any request, before a shard has seen it. The bench also gave up a vote or a read that a quota had refused.

**Fix.** A quota is a kind of its own. Its refusal says only that this send takes no effect, and the checker holds it to that. A pool of memory must still not refuse a retry or a vote, and in the simulator's whole histories a quota still excuses nothing. The bench sends anything but an open or a proposal again after `limit_reached`.

**Tests.** `nor_is_a_quota_that_refuses_votes_reads_and_retries` in [`bench.rs`](../../../crates/quorate/tests/bench.rs), on a real node, and `what_no_shard_has_seen_takes_no_effect_and_says_nothing_of_other_sends` in [`refusals.rs`](../../../crates/check/tests/doctored/refusals.rs).

**Cost.** None to the service. With `--cluster`, the checker cannot tell whether the credential has such a quota.
