# E23: a thief kept out his own removal

**Found by** model testers of 0.8.0, which did not write the code, on real processes.

**How it showed.**

1. The thief filled a shard's pool of reports from committees of his own. A removal of two keys that brought all its approvals was refused as `report_bytes`.
2. He had the members' token, and kept as many connections open as its quota allows. `key revoke` could not connect.
3. He used up the token's `requests_per_s`. `key revoke` had not ended after 40 s.

**Causes.** An enactment had to find room for the reports that it implies. A connection past the quota was refused, and no idle one gave way. The reads that a removal needs shared one rate, which went to whoever came first.

**Fix.** An enactment asks for no room among the reports. A new connection takes the place of its credential's longest idle one, or else of the oldest in its newer half. Once a quota is used up, each connection still has an allowance of ten requests a second, of the kinds that a removal needs.

The tester proposed to share the rate among connections by turns. But a thief can have hundreds of them, and the members' part would shrink with each. The allowance begins empty, so that to connect again gains nothing.

**What failed.** The first list of those kinds passed its test on a mock, and the third case still showed. `key revoke` also reads events to learn its scope, and reads and rejects decisions. With those added it showed again, since the command reads the shard's time from the feed. A test of the command under a rate had passed by luck, so it now fills the quota of memory, which lets nothing through. That found a third gap: the client does not repeat a rejection that was refused for memory, so those are now exempt.

At first the very oldest gave way. A model tester then showed that a thief who kept connecting delayed the members' running watch by up to 19 s, which 0.8.0 did not allow. `quotas::no_number_of_newcomers_ends_the_oldest_stream` tests that. A watch that starts during such a flood can still be closed.

**Cost.** A credential with many connections can pass its `requests_per_s` for those kinds, by up to ten a second for each, so set `connections` too. A program that opens more than `connections` has its older ones closed, where it used to get a refusal.
The audit's check of a quota now reads the history, since a read of an epoch has the allowance.

**Left.** By reading, a thief who uses up the rate, and also opens half of `connections` anew every tenth of a second, closes the members' before they earn anything. The operator must then give the members a token of their own. `key signed` reads the history, and has no allowance.

**Tests.** `enactments::a_full_pool_of_reports_keeps_out_no_removal`, `quotas::at_the_quota_of_connections_an_idle_one_gives_way_before_a_busy_one`, `quotas::whoever_uses_up_a_quota_leaves_another_connection_what_a_removal_needs`, and on a real node `revoking::thieves::a_thief_who_uses_up_the_tokens_quota_is_revoked_all_the_same`.

## Second cases: watches and the page

**Found by** a model tester of the fix above, on real processes, with `requests_per_s = 20` and one flooding connection to each node.

**How it showed.** Of eight takeovers, a running `watch -k` gave two to four alarms until the flood stopped. The libraries' watches gave some up to 40 s late, and others only then. The page loaded in none of 15 tries, so a member with a passkey could neither veto nor report.

**Causes.** Only a read of events that does not wait had the allowance, and every watch waits. The page's server checked the token by one read, and took its refusal as final. It also relayed each refusal, though its new connections have nothing in hand.

**Fix.** A read of events has the allowance whether or not it waits, and so has the read that places a resumed watch. While the quota of memory is used up, such a wait is cut to a second. That rule is in the node, so it serves old clients too.
The page's server takes a used-up quota as proof of the token. It sends a refused read, report, rejection, proposal or vote on one again, on a connection of its own, since a thief can spend the pooled ones through that same server. It never sends an approval of a decision late.

**Cost.** A connection can start ten waits a second past its rate. A request that the quota refuses costs the page's server a connection, and up to 1.1 s.

**Left.** A watch whose cursor has expired reads the history, which has no allowance. It gives the alarms of open proposals meanwhile, and the rest once the flood ends.

**Tests.** `quotas::whoever_uses_up_a_quota_silences_no_watch`, and `page-quota.test.js` in a browser. Both failed before.
