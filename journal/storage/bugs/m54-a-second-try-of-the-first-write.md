# M54: a crash in the second try of a store's first write keeps its node from starting

**Found by** the simulator, in seed 601001340 of a commit just before `81f2d36a`.

**How it showed.** A new node's disk was full during its first write. Room was made, and the node crashed in the next try. It then refused to start, saying that neither a segment nor its twin had the first batch. It had confirmed nothing, so nothing was lost.

**Cause.** The first try had written the batch, and part of its record in the twin. The second made the segment anew, and cut the twin back only afterwards. A crash between the two left a twin that spoke of a batch which the segment lacked.

**Fix.** If the twin exists, it is cut back before the segment is replaced. That costs one failed `open` for each new segment.

**Test.** In the store, `a_first_write_that_met_a_full_disk_can_crash_anywhere_in_its_next_try` failed with the seed's message before the fix.
