# M91: a full table of dates forgot a spell of fast clocks

**Found by** a model that read the fix of [E13](e13-exports-and-gaps-under-wrong-clocks.md). It was not shown on real processes.

**How it showed.** A shard's clocks were a minute fast for a while, and it later had 290 outages of ten minutes. An export's `--until` then left out what had happened in that spell.

**Cause.** Past 128 rows, the two neighbours that differ least become one, with the lower offset. That is safe for `--since`, but erases the fall by which `--until` sees a spell.

**Fix.** From level 7 the state keeps the highest offset of each merged row, and whether it fell within that row. If it has fallen there or since, a reader also gets a row of no length with the greatest date that the merged one can have had. So no reply changes its form.

We also weighed never merging a row that has fallen. But a row can merge while its spell still lasts, and the table would have no bound.

**Cost.** Up to 128 more pairs in a checkpoint. An export that ends within such a row lists all of that row's decisions.

**Old rows.** Rows that merged below level 7 have forgotten, so [level 8 doubts them all](../../fleet/the-floor-at-level-7.md#two-rows-that-outlive-level-6). That left two spells, which the last section mends.

**Test.** `dates::a_full_table_forgets_no_spell_of_fast_clocks_and_invents_none`, in the shard crate, fails without that record.
`nor_does_one_that_filled_before_the_upgrade` was expected to fail until level 8. A checkpoint of level 6 has no place for the record.

## The last two spells

**One whose dates lay beyond the upgrade.** The doubt reached only to the log's time at the upgrade. It now reaches the greatest time that the log has ever had. That fact was stored already, since the time falls only when it is set back, and that leaves a gap up to the old time. To doubt with no bound would have made `--until` cut nothing on such a shard, for ever.

**One that still lasts.** A merged row shows its peak only once the shard's own clocks have fallen, and only the reader knows that they are fast now. So the reader trusts no date of a full table while the shard's clock is over a second ahead of its own, and lists everything. That needs no level, and works against nodes of 0.9.0.
The shard could instead always show each peak, which would also help old readers. But a peak reads as a spell, so nearly every export from such a shard would run on by the sum of all its outages.

**Cost.** A reader whose own clock is slow gets the whole history from a shard with a full table.

**A wrong guess.** My first two tests of the second spell passed with no fix. A reader judges a fallen row by the lowest offset before it, so the sum of all outages covers a short spell by accident. The spell has to outlast that sum.

**Tests.** `an_export_misses_no_spell_of_level_6_whose_dates_lie_beyond_the_upgrade` and `nor_does_it_miss_one_that_still_lasts`, in `horizons.rs`, both failed before the fix.
