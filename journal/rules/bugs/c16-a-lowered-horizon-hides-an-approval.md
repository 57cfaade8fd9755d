# C16: an approval that fast clocks dated was dropped, and no export owned up to it

**Found by** a tester, a model that did not write the code, on real processes. It came with the fix for [C10](c10-a-horizon-in-the-future.md).

**How it showed.** Most clocks ran further ahead than the retention while a decision was approved, and were corrected. Adjoining exports ran on past the false date. Each said "complete", and none had the approval.

**Cause.** That fix ended the `retention` gap at the true time of what was dropped. Exports select by date, and nothing named the false dates any more.

**Fix.** The gap ends at the latest dropped date again. The first false date is not stored, and clocks may go wrong by degrees, so no shorter gap is sure to cover them.

**Test.** `horizons::a_history_owns_up_to_what_was_dropped_under_a_false_date` fails without the fix.

**Cost.** After such a spell, exports need `--allow-gaps` until the false date.
