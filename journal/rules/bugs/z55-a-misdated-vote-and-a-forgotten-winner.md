# Z55: a deferred vote is misdated, and an old winner reads `interrupted`

> Fixed. An audit dated a decision too early if a deferred vote approved it. After a shard's loss, only the last 64 winners were found.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. A revoked key's approval was deferred, and approved the decision at its deadline. The spreadsheet's `decided` was 18 s before the service last showed the decision open, and that error can be its whole life. The vote itself was dated 7 s after it was sent. That showed in 4 runs of 4.
2. A shard lost its three disks in a fleet of seven. The deciding vote of a proposal that had executed 64 epochs earlier was sent again. It was refused as `interrupted`, and so was a read, although P3 says that a retried winner still says `executed`. That showed in 3 runs of 3, and not with 63 later epochs. Three random records found it first.

**Cause.** By reading, the report takes the last vote's time for the decision's end. `certificate.rs` dated a vote by its entry, and forces the times to rise in the order of counting. For the second, `WINNERS_SEARCHED` in `lookup.rs` was 64.

**Fix of the date.** A deferred approval counts only at the deadline, and its entry shows that it was deferred, since it is logged with no weight. So a certificate now gives it the deadline as its time. Nothing stored changes, and old decisions get the right time when they are read again. After a pardon, a copy of the vote counts at once. That copy has a weight, so it keeps the time of its entry, even if the deferred copy is in the same entry. That last case has no test.

**Fix of the search.** A replica keeps eight bytes of the id of each link's proposal, for each chain that it has been asked to search (`winners.rs`). A lookup reads at most 64 newer and 64 older links that are not yet known, and is prepared again if that neither finds the winner nor completes the chain. It begins at the live epoch, so a recent winner is found in the first step. What has been read outlasts the request, so a retry goes on where a timeout stopped. A stranger can thus have each link read once in a replica's life, where each of his requests used to read 64.

| Option that was not built | Why not |
|---|---|
| Search the whole chain for each request | Any id would cost a stranger one request, and the node the whole chain |
| Find the link after the vote's `epoch_hash` | Nothing maps a hash to its number, and a read has no such hash |
| Bisect the chain by the id's `submit_by_ms` | That time may be a day after the link's, and dates can be set back |
| Write every winner into the archive at a rebuild | It changes the rules of applying, and does not help a shard that was rebuilt earlier |

**Cost.** It takes eight bytes of memory for each link of a searched chain, which nothing charges or frees before the replica's state is replaced. The first `interrupted` for a committee waits until its whole chain has been read. Each lookup scans that chain's marks in memory. Indexing an entry for certificates takes one more pass over its votes. These are calculated, not measured.

**A lead that remains.** An id of the present generation is not sought in the chain. So a vote for a winner whose record the retention has dropped reads `past_retention`, and one whose history was lost without a new generation may read `interrupted`. That is by reading only.

**Tests.** `a_decision_is_dated_when_its_deferred_vote_counted` and `a_retried_winner_says_executed_however_many_epochs_have_followed` in [`answers.rs`](../../../crates/sim/tests/scripts/answers.rs). The second retries each of 140 winners, oldest first, and a proposal that never ran. Its planted bug is `old-winner-is-forgotten`.

On real processes both of the testers' scripts now exit with 0.
