# H21: a withdrawn proposal kept its place

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Hostile seats had used up the reserve. One got the quorum to sign a harmless file, took the committee's [place](h11-removal-kept-out.md) with it, and withdrew it. Her removal was then refused until that file's `submit_by_ms`, a day later.

**Cause.** A place was held for as long as its proposal was in memory, and one that has ended stays there while it could be sent again.

**Fix.** One proposal by another member may follow the holder.

**Test.** `shares::a_member_who_takes_places_and_withdraws_keeps_out_no_removal` failed before. `shares::withdrawals_get_whoever_holds_all_the_keys_only_a_spare_place` bounds the memory. The tester's script passes.

**Cost.** Whoever holds a quorum's keys can keep six proposals in a committee on top of the budget, where [it was three](h14-reserved-proposals-pass-the-budget.md).

**What that missed.** At first only a holder that had ended gave way. The next tester got a file signed that replaced her own key, and never sent the new key's consent, so it stayed open until its deadline.
An open holder now gives way too, within the same bound. `shares::a_member_whose_new_key_never_consents_keeps_out_no_removal` failed before, and that tester's script passes.
That has a cost, which a later tester showed. Two rivals can now fill the place, and once one has executed, the next proposal waits for the checkpoint that archives them: up to half a minute.
To free the place at each rotation would let a quorum fill the memory by rotating. The wait that the fix removed lasted weeks, so it stays.

**What is left.** Two members who each get a file signed can still hold the place, as can two honest files that both fail. `shares::two_members_who_take_places_and_withdraw_keep_out_no_removal` is expected to fail.

No rule of admission cures that. With room for any fixed number of holders, that many members can fill it, and with no bound a quorum can fill the memory. A further place for a proposal that removes the holders' proposers only asks for a third member.
The whole fix is to keep only the id of a proposal that has ended, and to let a quorum end one that is open. That changes what a checkpoint stores and what an entry does, and was not tried.

## Closed in 0.8.0

There are no places to hold any more. A proposal that [brings its approvals](../reports.md#enactments-and-room) is never open without them, so it can neither be withdrawn nor left open.
`shares::members_who_hold_signed_files_and_withdraw_them_keep_out_no_removal` replaces the expected failure.
