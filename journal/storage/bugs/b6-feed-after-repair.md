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
