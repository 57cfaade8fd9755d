# Wrong payments that can still happen

A model read this journal for what its fixes had left. [M32](bugs/m32-a-thief-was-paid-while-his-revocation-waited.md), [T1](bugs/t1-only-the-executor-held-a-leavers-approvals.md), [P13](bugs/p13-a-repeated-approval-seems-unpaid.md) and [C7](bugs/e46-a-payers-child-outlived-the-executor.md) have since been fixed. The four below have an expected-to-fail test in [`open_bugs.rs`](../../crates/quorate/tests/users/executor/open_bugs.rs). A second model accepts each pair of executions, but [names a cure](../testing/open-finds.md#fixes-that-are-left-to-try) for all four.

## M36: a restore loses a revocation

Take two fleets with one backup. In the first a key is revoked after it, and in the second nothing happens. Both are restored, nobody proves an epoch, and a payer that saw nothing after the backup is told to pass the gap. Nodes and payer hold the same bytes in both, so they pay in both or in neither.

Paying in neither is a way out, so **this is not shown to have no fix.** We tried it. One line in `is_revoking` holds every approval of a restored committee until it pardons `lost`, and the case then passes. But 12 other tests of restores failed and one hung, since the documented steps no longer lead to any payment. Every committee would need a rotation after a restore, and would wait out its time lock for it. A thief who has the rotation quorum could sign that pardon himself. Safety outranks those costs, so it should land, but there was no time to adapt the tests, the judges and the guide.

The line is `|| self.may_have_lost_reports(self.live_in(slot).committee())`, in [`unfinished.rs`](../../crates/shard/src/state/reports/unfinished.rs). As it stands it would also hold an elder whose history is only trimmed, and a witness's answer would not show the hold. Of restores we ran only the tests of the executor and the guide. These are the 13, under `users::executor`:

- `restores::a_hold_outlasts_a_restore_that_has_lost_its_revocation`
- `restores::a_library_tells_the_gap_of_a_restore_before_it_gives_what_a_lost_freeze_held`
- `restores::a_restored_fleets_own_approval_with_a_number_from_before_from_now_is_paid`
- `restores::a_strangers_approval_from_before_from_now_is_held_only_once_its_committee_is_chosen`
- `restores::clocks::a_bookmark_that_fast_clocks_dated_skips_nothing_of_a_restored_fleet`
- `restores::nothing_that_was_queued_is_paid_before_the_gap_of_a_restore_is_passed`
- `restores::positions::after_a_restore_nothing_from_before_the_backup_comes_again`
- `restores::positions::an_approval_on_a_branch_that_is_older_than_from_now_is_held_whichever_release_made_the_state`
- `restores::what_came_before_from_now_or_a_rescope_is_not_paid_after_a_restore`
- `skipped_references::a_skipped_reference_is_not_paid_when_it_is_opened_again_after_a_restore`
- `state::a_release_excuses_no_other_key_once_a_restore_has_given_out_its_epoch_again`
- `state::a_skip_warns_of_a_payment_that_a_restore_has_brought_again`
- `state::an_approval_can_be_released_although_a_restore_has_lost_the_epoch_that_held_it`

The rest of T15 is a case of this. Lists and inboxes pin nothing, and a Python program that saves no epoch forgets what it saw.

## Y12: a machine goes back, with no restart

A home and a state go back to before the executor's first run, as with a snapshot that includes memory. The machine is then exactly as it was at that first run, and the service keeps no record of payments. So it pays in both, or in neither.

To refuse both, every first run would need a word from its operator. That is a way out unless the snapshot was taken after that word. It would fail each first run by the manual of 0.8.0, on the very machine that founded the committee, so we did not build it. [A restart is now noticed](bugs/y12-a-skipped-approval-was-paid.md#images).

## P1: a killed open is repeated from another machine

In one execution, an open with no reference is taken and its command is killed. In the other the command lives to print its result, and the user wants a second, equal payment. The service and the second machine see the same in both.

Refusing both is a way out. It takes either a reference for every open, or a search of the whole history with a certificate for each candidate. The first fails every script that gives none. The second refuses next month's rent, and ends with the retention. Neither was built.

## T14: a revoked key spoils an open decision

Alice has approved in a 2-of-3, Carol's key is revoked, and its thief approves. Promise P4 says that the captured epoch alone judges, so that vote must count and ends the decision. It then rests on a revoked key, so promise S holds it. To count Bob's later vote would change a final tally that the feed has already given. To delay the thief's vote until Bob's has come is to refuse it whenever Bob stays silent. So no fix keeps P4. Nothing is paid wrongly, and `executor release` leads out.

## Limits that the manual states

These were judged by reading, and have no test that is expected to fail.

| | What remains | Why |
|---|---|---|
| C1 | A program that queues the lines which it has read pays them after a freeze | A line that was read and queued looks to the executor like one that was read and is being paid. `--batches` is off by default |
| T22 | `verify --approved` passes a thief's approval on an old chain | It uses no network, and the files are the same whether or not a later epoch exists. Without that flag it claims only that the proofs are true |
| T23 | An export with a decision cut out verifies | No signature covers the list, and `verify` says so. A node's signature over it would be a new format, which was not tried |
| N1 to N3 | A payer of 0.3.0 pays from pages or files that it already has | It sends no request before it pays, so no node can stop it |
| P28 | A decision is approved, rolled back without trace, and approved again after `from_now` | Its disks equal those of one that was open through a power cut. To withhold both would hold payments after every power cut. The feed gives an id at least once, so a payer must keep a record anyway |
| P45 | `key revoke --out` reads the thief's own committees before it writes | That is a delay, and `--freeze` writes its reports first. Separate files were not tried |
| Y15 | A new key is not encrypted unless that is asked for, and a short secret that is given as a path is quoted | An unattended command has no passphrase to use, and a word cannot be told from a path |
