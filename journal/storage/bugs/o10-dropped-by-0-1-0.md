# O10: what release 0.1.0 had dropped was denied

**Found by** a tester, a model that did not write the code, with the released 0.1.0.

**How it showed.** A fleet of 0.1.0 dropped approvals by its retention while one early decision stayed open. After the upgrade they read `no_such_item`, the history listed no gap,
and an export said "complete" without 284 of 417 approvals.

**Cause.** That release kept no note of what it dropped. A log that still had its first entry was taken to mean that nothing had gone. But an open decision keeps the log whole while the archive is trimmed.

**Fix.** `core/shard/inheritance.rs` replays such a log up to its first checkpoint that archived anything, and looks for that record. The oldest goes first, so if it is there, all are.
Otherwise everything before the upgrade is a gap of the retention, as it already was with a trimmed log. This needs nothing stored, so it also mends fleets that came through 0.2.0 or 0.3.0, and replicas refilled from them.

**Wrong guesses.** The kept checkpoints show the drop too, but only until the first checkpoint after the upgrade. Taking any fleet that had a retention as incomplete would fail the exports of those that never dropped anything.

**Test.** `what_release_0_1_0_dropped_behind_an_open_decision_is_past_the_retention`, on a new fixture that 0.1.0 wrote. It also checks that the old fixture, which dropped nothing, has no gap.

**Cost.** The first history read after each start of an upgraded replica replays the start of its log. The gap covers all the time before the upgrade, though only part was dropped.
