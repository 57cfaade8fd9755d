# E12: a second first start repeats generation 0

**Found by** a model tester, on the programs of 0.8.0.

**How it showed.** Every machine was set up again from an image of before its first start, and the same genesis was submitted. A decision that had been paid read `no_such_item`, and an old cursor skipped a takeover's alarm.

**Cause.** Every other generation allowed for a lost one with its number. Generation 0 was taken to be unique, so it denied bare ids, and its cursors counted from 0.

**Fix.** A founding at level 7 counts 0 among the numbers that may have been used. It then treats an unknown id as any generation does, and counts its cursors from a place that its id gives.
The cursor with generation 0 and sequence 0 still asks for every event, since it can skip none.

**What it cost.** In a new network, a mistyped id no longer gets `no_such_item`, unless the read names the `generation_id`. It gets `unsettled` while it is in time, and then `interrupted`. That was already so after the first power cut.
Seven tests expected the old answer. Six now read with the id, and one expects `unsettled` for its vote.

A network that an older release founded keeps its cursors and its denials until it leaves generation 0. A second first start under this release is safe whichever release made the first.

**Test.** `repeats::a_second_first_start_passes_for_the_first_in_no_answer`. The tester's script exits with 0.
