# Y322: after a crash beside a leap, a sound store reported damage

**Found by** the simulator, in seed 2100012015 at `72d05515`. Seed 2000102013 of the sweep of 0.10.0 was its other half, which we had put down to the judge.

**How it showed.** A node crashed three times within 25 ms, each just after it had deleted a roll. It then started with `damaged` at 1, and three copies of a roll were missing. No entry was lost.

**Cause.** If the newest segment has no batch, recovery steps back to the one before. A segment with no entries is deleted as soon as it is sealed, which recovery sees by a small gap in the numbers. But a store that has inherited its files leaps to a far number, and beside that leap a gap shows nothing. So recovery took an older segment for the one before the newest:

- If the deleted segment had changed nothing, the catalogs matched, and recovery stepped back two segments. The oldest roll of that catalog had rightly been deleted.
- Otherwise the catalogs differed, and the older segment was inspected as a suspect.

**Fix.** Across a leap, a segment with a whole seal may be an older one. It is no suspect, and recovery steps back to it only if all its rolls are there. A segment whose seal is torn is treated as before.

| Other way | Why not |
|---|---|
| Compare the rolls of both heads | They are equal in the seed. The missing roll is the one that the older segment's seal let go |
| Delete an empty segment only after one more batch | A full disk frees itself by that deletion, and may have no room for the batch |

**Test.** `a_crash_after_an_empty_segment_beside_a_leap_is_deleted_shows_no_damage`, in the store's `rolls.rs`. The seed passes at its commit with this fix. We did not show it on real processes, where the moment lasts one write.

**Cost.** A start that finds an unused segment after a leap reads one more seal.
