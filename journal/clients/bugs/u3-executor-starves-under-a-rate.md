# U3: Under a low rate, an executor with a backlog hardly paid

**Found by** a tester of this release's fixes, a model that did not write them. Before the fix for T17 it stopped outright.

**How it showed.** With 600 approvals and `requests_per_s = 50`, it paid 28 in 35 s after its first burst, and logged nothing. Only `/healthz` failed. At 150 a second it
paid all in 10 s. A signer with a backlog crawled in the same way.

**Cause.** A refused read made the lane rest, which drops its proofs. It then fetched 64 certificates at once, which took all that had refilled, so the read
of the live epoch was refused again. A signer likewise began a decision anew at any refusal among its five requests.

**Fix.** Their requests wait out the rate in turn, as in [P2](p2-a-rate-stops-a-freeze.md). A live epoch that comes late still starts no payment.
A signer's approval must not wait behind its last look at the committee. So one that is refused keeps its signature, looks again and is resent, one at a time. The signer's two ways of voting now share that code.

**Test.** In `executor::rates`: `an_executor_with_a_backlog_does_not_spend_its_rate_on_refusals`, which paid 20 of 120 without the fix, and `a_signer_with_a_backlog_gives_up_no_decision_for_its_rate`, which also failed.

**Cost.** None.

**At the lowest rates** the next tester's signer approved nothing, 5 times of 5, and an executor paid nothing. A vote must follow the last look at the committee at once, so both must fit one burst.
At one request a second a burst was one request. At two or three, the signer tried again every half second, and its look took each request as it refilled. An executor's look came too late if it had waited, and left no room for the next.

A burst is now at least two requests. A refused approval waits in the client's line for a turn with room for both. [P21](p21-a-signer-retries-in-a-crowd.md) tells why the signer still needs its own queue. To let the vote rest on a look that is a second old would have undone [T14](t14-signer-approves-after-a-freeze.md).

That was my whole guess, and both still starved, for two more causes:

| What took the rate | Now |
|---|---|
| The client read the network's map every second, unasked, and twice as often once that was refused | After a refusal, maps take a sixteenth of the rate at most |
| The feed asked again at once for each refused shard. With 64 shards its idle polls alone make three requests a second | A refused page is reported once and then queues, and a read that asks to wait queues behind any others |

`an_executor_pays_although_its_feeds_alone_would_take_its_whole_rate`, `a_signer_approves_at_one_request_a_second`, `one_run_of_a_signer_gives_up_nothing_at_a_few_requests_a_second` and `an_executor_pays_at_one_request_a_second` failed before.

A credential with a rate of 1 gains one request of burst. Such rates were still slow, since a refused request waited behind one poll for each shard. With 20 shards at one request a second, an executor paid after 78 s, and then every 24 s.
With 64 shards at one a second, or 256 at three, it had paid nothing when those runs ended after 130 s, which is about one pass over its shards. That is slow, and not stuck: in a longer run with 64 shards, two payments came within 190 s and 300 s. Python's feed was not measured. `--committee` follows only one shard.

## The wait behind idle polls (K93)

**Fix.** The line has two queues, one for reads that ask to wait and one for the rest. Only the first of each holds a turn, so they alternate, and either has all turns while the other is empty. Together they still take half the rate.

| Option, by reasoning only | Why not |
|---|---|
| A line of their own for the polls | Two lines would leave nothing for the payer's last look, which is of no use once it has waited |
| Other reads always go first | One shard's backlog would keep the executor from hearing of any other shard's approvals |

**Cost.** A request that waits for a limit has a task. While other reads wait, a pass over the shards takes up to twice as long.

**What is left.** An approval is found only when its shard is polled. That takes up to two seconds for each shard at one request a second, and no order of requests could make it less than one.

**A second cause.** With 20 shards and a backlog of 30 at that rate, the executor paid none in 150 s before the fix, and only four after it. An attestation that had waited for its turn was followed by the feed's check, although its permit had lapsed. That took the rest of the burst, so the next attestation had to wait too. Such a check is now left out, since a lapsed permit starts nothing. The executor then paid twelve: the first after 83 s, and one every 6 s from there. These are single runs of a debug build. `a_word_whose_permit_has_lapsed_spends_no_request_on_a_check` in [`shell.rs`](../../../crates/executor/src/shell.rs) keeps the rule.

**Test.** `a_refused_read_does_not_wait_behind_idle_polls` in [`limits.rs`](../../../crates/client/src/limits.rs) was the expected failure. It is rewritten for the new line, with the same bound.
