# E14: one stolen key could invent reporters, and so keep a committee frozen

**Found by** a model tester of 0.8.0, which did not write the code, on real processes.

**How it showed.** The thief proposed to add keys that he had just made and to revoke random ones, and his new keys consented. Each consent was filed as a report by that new key. One such pair of requests barred the waiting thaw that revoked him, five times of five. With 250 proposals, 4,000 keys stood reported after his revocation, and no pardon could settle so many.

**Cause.** The first four approvers of a revocation imply a report, and a consent counted as an approval. Every limit on reports is a reporter's own, and a thaw silences a thief by revoking him. Both assume that reporters have seats, and only signed reports checked that. The choice of the four was written four times.

**Fix.** One function, in `reports/backers.rs`, makes that choice for votes, enactments, proved links, the elders' inquiry and the check of room. It leaves out keys without a seat *before* it takes four, or four consents would still keep honest approvers from implying anything. Entries before level 7 replay as they did.

**What is already stored.** A docket cannot tell an invented reporter from a member who has left, so nothing is purged. But the limit on a pardon was a trap by itself: 63 honest members who each report 16 strangers pass it too.

| Option | Fault |
|---|---|
| A full pardon stands for every key without a seat, as a full list of revoked keys does | It would pardon a former member's stolen key that nobody had read of. It also changes how chains verify |
| A longer pardon | Any length can be passed, and every later epoch carries it |
| **A full pardon may leave reports out, unless it thaws** | Several rotations, each with its time lock |

Such a pardon must list 1,000 keys, among them all reported ones that have a seat. At first all 1,000 had to be reported, which [brought E6 back](e6-refused-requests-take-effect.md#it-came-back-with-the-fixes-of-e14-and-e25). What it leaves out is filed anew with no signature. The old signatures name an earlier pardon, so they could prove no freeze, and a salvage reads back only as far as the last pardon.

**Cost.** Each partial pardon writes the remaining reports to the ledger again. Until a fleet is at level 7, it has the bug.

**Tests.** In `thieves`: `a_key_that_a_proposal_only_adds_bars_no_thaw` runs at both levels, and sees the thaw barred at 6. `consents_take_no_members_place_among_the_first_four_approvers`. `more_keys_than_one_pardon_holds_are_pardoned_in_turn` fills a docket at level 6 and empties it at 7.
Its first version made each proposal and its consents in turn, and the limit on leavers' reports stopped it. The thief must make all the proposals first, as the tester's did.
`whatever_a_thief_sends_the_others_revoke_him_and_thaw_and_nothing_of_his_is_clear` draws 60 thieves. It has no salvage and no upgrade.
`revoking::thieves` draws 16 more on a real node. The stolen key is a voter's, a heavier voter's, an opener's or a guardian's. The members run the guide's commands, and the executor must pay their one decision and nothing else. The thief acts between their commands, and not during one.

The checker no longer expects a report from an added key's consent. A record does not show the level, so it does not forbid one either.

## A shard's loss in the middle of a partial pardon

A model found this by reading. The ledger had the pardon's epoch first, and then the reports that it left out. The witnesses may hold any prefix, so a salvage could find the pardon alone, and forget acknowledged reports.

Those reports now come first, under the number of the pardon that follows. If only they are witnessed, they are read beside their originals. They may then stand again after a later pardon of that number and a second salvage, which costs one more pardon.
`thieves::no_prefix_of_the_ledger_has_a_partial_pardon_without_the_reports_that_it_leaves` checks the order. No test loses a shard at that moment.
