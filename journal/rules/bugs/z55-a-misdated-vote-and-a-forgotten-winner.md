# Z55: a deferred vote is misdated, and an old winner reads `interrupted`

> Open. An audit dates a decision too early if a deferred vote approved it. After a shard's loss, only the last 64 winners are found.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** 1. A revoked key's approval was deferred, and approved the decision at its deadline. The spreadsheet's `decided` was 18 s before the service last showed the decision open, and that error can be its whole life. The vote itself was dated 7 s after it was sent. That showed in 4 runs of 4.
2. A shard lost its three disks in a fleet of seven. The deciding vote of a proposal that had executed 64 epochs earlier was sent again. It was refused as `interrupted`, and so was a read, although P3 says that a retried winner still says `executed`. That showed in 3 runs of 3, and not with 63 later epochs. Three random records found it first.

**Cause.** By reading, the report takes the last vote's time for the decision's end. `certificate.rs` dates a vote by its entry, and forces the times to rise in the order of counting. For the second, `WINNERS_SEARCHED` in `lookup.rs` is 64.

**Cures.** None has been tried. A deferred vote should get the time at which it counted, which makes both columns true. A retried vote should find the link after its `epoch_hash`, and a read should find a link by its proposal's id.

**Test.** `a_decision_is_dated_when_its_deferred_vote_counted` and `a_retried_winner_says_executed_however_many_epochs_have_followed` in [`answers.rs`](../../../crates/sim/tests/scripts/open_bugs/answers.rs). They are expected to fail.
