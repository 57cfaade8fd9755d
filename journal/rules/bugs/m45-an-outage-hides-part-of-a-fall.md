# M45: an outage hides part of a fall, and `--until` omits an approval

**Found by** a model tester, on real processes, in the fix of E13.

**How it showed.** Most clocks went 20 s fast, and then an hour fast. The fleet was stopped for 25 s to correct them. An export until 6 s after an approval of that hour called itself complete without it.

**Cause.** `Dating::latest_date_ms` took the last offset that had not fallen for the true one. The outage lifted the later offsets above that of the first step, so that step passed for true, and the hour's dates were corrected by 20 s too little.
A shard that was founded under fast clocks had the same fault with no first step. Its dates were corrected by the fall alone, which is too little by the length of the outage.

**Fix.** Dates that have fallen are judged by the lowest earlier offset that has not. If there is none, nothing bounds their error, so all of them are listed.

**What it cost.** Where dates have fallen, an export lists more from after its period: by the shard's earlier outages, or up to the fall if it reaches below every earlier offset. A spell of slow clocks can cause such a fall too.

**What is left.** As before, a spell that leaves no fall is not seen, such as the first step here. To allow for that, every outage would have to widen every later export for good. We did not build that.

**Test.** `dating::the_latest_date_allows_for_an_outage_that_hides_part_of_the_fall` has both cases.
