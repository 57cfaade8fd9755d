# M91: a full table of dates forgot a spell of fast clocks

**Found by** a model that read the fix of [E13](e13-exports-and-gaps-under-wrong-clocks.md). It was not shown on real processes.

**How it showed.** A shard's clocks were a minute fast for a while, and it later had 290 outages of ten minutes. An export's `--until` then left out what had happened in that spell.

**Cause.** Past 128 rows, the two neighbours that differ least become one, with the lower offset. That is safe for `--since`, but erases the fall by which `--until` sees a spell.

**Fix.** From level 7 the state keeps the highest offset of each merged row, and whether it fell within that row. If it has fallen there or since, a reader also gets a row of no length with the greatest date that the merged one can have had. So no reply changes its form.

We also weighed never merging a row that has fallen. But a row can merge while its spell still lasts, and the table would have no bound.

**Cost.** Up to 128 more pairs in a checkpoint. An export that ends within such a row lists all of that row's decisions.

**Left.** Rows that merged below level 7 have forgotten, so [level 8 doubts them all](../../fleet/the-floor-at-level-7.md#two-rows-that-outlive-level-6). That misses only a forgotten spell whose dates lay beyond the upgrade itself. A row has also forgotten if its spell still lasts, until the clocks are corrected, though the reader's clock is right.

**Test.** `dates::a_full_table_forgets_no_spell_of_fast_clocks_and_invents_none`, in the shard crate, fails without that record.
`nor_does_one_that_filled_before_the_upgrade` was expected to fail until level 8. A checkpoint of level 6 has no place for the record.
