# F7: once the time is set back, the hold of a restore by 0.4.0 is called complete again

**Found by** a tester, a model that did not write the code, on real processes. It is what [F5](f5-a-second-restore-forgets-a-hold.md) and [F6](f6-two-restores-by-0-4-0.md) left.

**How it shows.** 0.4.0 restored a fleet twice, and the first lost fleet approved during the first hold. After the upgrade, most clocks ran 30 s ahead and were corrected. The hold's gap then left the history: `show --at` gave a replaced key's epoch, and an export said "complete".
There is also no gap if the time was set back under 0.4.0, and a later release made the second restore.

**Cause.** `unnoted_holds` and `lacks_hold_of_version_4` know a restore by 0.4.0 by its generation being in `spent_generations`. `begin_generation` empties that set when the time goes back.

**Fix.** The shard can tell that the set was emptied: the generation after the last unlisted one began at the time to which a `restart` gap goes back. Every earlier restore may then have been by 0.4.0, and has its gap. Only answers change, so this also mends a shard to which it has happened, in either way.

**Tests.** `restores::the_first_hold_of_two_under_format_4_stays_a_gap_when_the_time_is_set_back` and `a_hold_under_format_4_is_a_gap_if_the_time_was_set_back_before_the_next_restore` failed before.

**Cost.** If a release before 0.4.0 restored a fleet, it was restored again, and its time was set back, the whole time between the two restores is a gap too. Exports of it need `--allow-gaps`.

**Not taken.** Storing the gaps before the set is emptied would change what a logged entry does, and would not mend the second way.

**A wrong guess.** We feared that the gap also goes after 1,024 generations, when the shard forgets the restore. By then its oldest gaps have been merged into one loss, which runs from that restore through some 750 generations.
