# B6: The feed skipped outcomes after an archive was repaired

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** After one block of the oldest archive file was repaired, or a refill copied such a file, the feed skipped 190 of 300 outcomes, or all 3,000, with no gap. With no retention it stayed `busy`.

**Cause.** Readers assumed the layout in which a file was first written.

**Fix.** Readers get parts, and repairs keep them: [parts](../parts.md), which also has what is left.

**Tests.** The authors never reproduced the silent skip from end to end in these tests. One of 2,000 random seeds finds the fault. The simulator's judge could then [excuse it](../../testing/bugs/x4-lenient-judges.md). The tester's scripts stopped because an executor now needs `--genesis`. Copies that give it pass, in all three forms.

- [`no_layout_of_the_archive_hides_an_outcome_or_a_gap`](../../../crates/shard/tests/rules/feed.rs)
- [`the_feed_is_whole_after_repairs_and_refills`](../../../crates/sim/tests/scripts/repaired_archives.rs)
- [`the_feed_is_whole_after_repairs_and_refills_under_a_retention`](../../../crates/sim/tests/scripts/repaired_archives.rs)
- [`every_reader_finds_the_same_after_any_repairs_refills_and_restores`](../../../crates/store/tests/suite/rereading.rs)

## The oldest outcome that is kept

If another fault had removed that one, the feed still blamed the retention, since it judged by dates and had no earlier outcome to compare with.
At level 7 the state notes, for each cohort of checkpoints, the last outcome before it. An outcome after that number, in a cohort that the store has not trimmed, is reported as lacking, and the reader is told to try again.
`nor_does_it_excuse_the_oldest_outcome_that_it_keeps` was expected to fail. The cost is two numbers for each cohort. What was archived below level 7 is judged as before, until the retention takes it.

The first version took a store that does not say how far it has trimmed for one that has trimmed nothing. `no_layout_of_the_archive_hides_an_outcome_or_a_gap` caught that.

What was archived below level 7 is [past the bounds](../../../docs/promises.md#others), and `below_level_7_the_loss_of_the_oldest_outcome_reads_like_its_retention` shows both executions.
A second model read that entry, and found it true but weaker than its neighbours. The test shows that the two answers name the same cause, and not that the two disks are equal.
They need not be: the log outlasts the archive, so a replay from the base checkpoint might number the outcomes again. Nobody has tried that. The case is kept by choice, since the gap is reported either way and the case ends by itself.
The entry had also said "damage". Damage fails a checksum and is repaired, whereas the test removes a row from a sound part. The entry now says both things.
