# J30: a sync that has just begun hides a slow search

**Found by** the simulator, in seed 310008395 at `db03f51b`.

**How it showed.** A lightly loaded leader's disk began to take 700 ms for each job. Its first job was a search of the index, for an open with a reference.
The leader handed over 2.1 s after that search began. That is within the three seconds that the manual allows, but another open had timed out 100 ms earlier.
Its client was still resting before the retry when the judge stopped. No answer was wrong.

**Cause.** A node is slow if the best of its last ten samples is slow, and a long search counts as a sample. The search gave six. Then the sync began, and was 35 ms old at the next tick.
A sync under way counts as no shorter than the last *sync*, which was from before the trouble. So that sample passed for fast, and the count of ten began again.
The cure of seed 65002406 was tested with jobs of 2 s, where the search alone fills the window.

**Fix.** `Fitness::tick` raises `last_sync_ms` to the length of a long search. When that line was first tried, the seed handed over 700 ms sooner and passed. It came too late for 0.8.0.
We have not measured whether a long search on a sound disk now moves leaders needlessly.

**Test.** `past_seeds::a_slow_search_and_the_slow_sync_after_it_add_up`. Without the fix, the handover takes 2,140 ms if the first open has a reference, and 1,440 if it has none.
A first version sent a plain open 300 ms into the search, and showed only 1,540 ms. Its sync had grown old by the time that the search ended.
