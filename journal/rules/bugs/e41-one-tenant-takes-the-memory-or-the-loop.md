# E41: one tenant took a shard's memory, or its loop

**Found by** model testers of 0.8.0, which did not write the code, on real processes.

## First reports passed the budget

**How it showed.** On a node with 128 MiB, a tenant founded 1,200 committees of 20 passkeys, and each member made the two reports that are always taken. The states held 83 MiB of their 32, and another tenant could have 9 decisions open.

**Cause.** A seat was charged 128 bytes, and those reports take up to 3,668.

**Fix.** A leader sets room aside for them when it takes the seat, by the kind of its key. It does the same for the waits of [H14](h14-reserved-proposals-pass-the-budget.md). The tester's script now founds 335 committees, the states hold 23 MiB, and the other tenant opens all its 1,000 decisions.

| Option | Fault |
|---|---|
| Keep no envelopes in memory | Every replica makes the freeze from memory, and needs the signatures |
| Charge the seat more in `committee_bytes` | A fleet of 0.8.0 may then be far over that pool, and would refuse revocations. The pool is also cut to what witnesses index |
| **A count of its own, which no revocation is asked about** | A second check, and the holes below |

**What failed.** At first a founder who was over the pool, as after an upgrade, left nothing to others. Two tests of shares caught that. A founder now counts for at most half of what larger ones leave, as it does among proposals.
The first pool was half the shard's part. The benchmark with an abuser, whose nodes have 2 GiB, could then not found its 4,000 committees. It is now 13/16.

**Cost.** By calculation a small fleet takes about an eighth as many committees of 18: 24,000 on five nodes of 4 GiB. One that is past that after the upgrade takes no founding and no further seat until it has more memory.

**Two more ways round, since closed.** A member's reports stand when she leaves, and her successor has first reports of her own. A quorum that kept replacing its keys could so leave 1,000 in each committee.
Such a committee now seats a new key only while it has room for reports, or if that rotation settles them. A revocation could also add eight seats for which nothing was set aside, and now may add none.
On a full shard the price is a pardon, or a revocation that only replaces.

**Left.** By reading, one rotation's leavers can pass the budget if their reports have the longest envelopes.

**Tests.** `budgets::every_members_first_reports_are_taken_and_stay_within_the_memory`, and those after it.

## So did the reports that enactments imply

They needed no room, since a thief who had filled the pool would otherwise keep out his removal. But five backers each report every key that a revocation names, at 256 bytes a report.

**Fix.** A docket now holds each key once, so an implied report takes 8 bytes. Room is set aside for all that a member can imply of seated keys. Only a second key without a seat asks for room, in an enactment too.
A vote or a lone proposal is asked no more than that either, so a full pool no longer refuses the revocation of two members.

| Option | Fault |
|---|---|
| Ask an enactment for room as a vote was | A thief with two keys could keep out their revocation |
| File only one backer's report | A later revocation of that backer could end it |

**Tests.** `budgets::so_do_the_reports_that_waiting_enactments_imply` passes unchanged. It ignores refusals, so the test after it demands that every revocation of seated keys is taken.

**Cost.** A seat in a committee of 18 has 3% more set aside. The stored form is unchanged, so a checkpoint still has about 70 bytes for each implied report.

## Executed proposals did too

An enactment needs no room, and stayed in memory until the next checkpoint, however many came before it. They now bring one on at a quarter of the shard's part, and a committee that rotates often is told `busy` until then.
The test is `enactments::those_that_have_executed_ask_for_a_checkpoint_and_only_frequent_ones_wait_for_it`.

## Large enactments stalled other tenants

**How it showed.** A tenant within its quota rotated committees of 1,000 P-256 keys. Another on that shard went from 37 to 3.5 decisions a second, and spent 15 s of 20 in waits of over half a second.

**Cause.** Each replica checked all 2,001 signatures in one step of its loop.

**Fix.** From level 7 the leader's reading threads check them, 256 at a time, before it logs the enactment with the hash of what they checked. A replica checks them itself only if the hash differs.
In one run of the tester's script on a busy machine, the other tenant went from 25 to 19 decisions a second. Its worst wait was 150 ms, and all 75 enactments executed.

The tester also proposed to charge such a request its whole price of 12 s. That makes stalls rarer and no shorter, and lets a thief with the token hold up a large removal.

**Cost.** A new command in the log, and a round of the leader's barrier for each 256 approvals.

That command had followers take their leader's word, so it was [taken out again](m44-followers-took-their-leaders-word.md). The figures above are from before that.

**Test.** `enactments::a_large_one_that_is_forged_before_or_after_its_check_has_no_effect`.
