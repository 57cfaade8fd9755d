# F7: once the time is set back, the hold of a restore by 0.4.0 is called complete again (open)

**Found by** a tester, a model that did not write the code, on real processes. It is what [F5](bug-f5-a-second-restore-forgets-a-hold.md) and [F6](bug-f6-two-restores-by-0-4-0.md) left.

**How it shows.** 0.4.0 restored a fleet twice, and the first lost fleet approved during the first hold. After the upgrade, most clocks ran 30 s ahead and were corrected. The hold's gap then left the history: `show --at` gave a replaced key's epoch, and an export said "complete".
There is also no gap if the time was set back under 0.4.0, and a later release made the second restore.

**Cause.** `unnoted_holds` and `lacks_hold_of_version_4` know a restore by 0.4.0 by its generation being in `spent_generations`. `begin_generation` empties that set when the time goes back.
From the code, the gap also goes after 1,024 generations, when the shard forgets the restore.

**Why it is open.** No fix was tried. Storing the derived gaps before the set is emptied changes what a logged entry does, and so needs a new format. It would not mend the second way, where 0.4.0 has already emptied the set.

**Test.** `restores::the_first_hold_of_two_under_format_4_stays_a_gap_when_the_time_is_set_back` is expected to fail. It covers the first way.
