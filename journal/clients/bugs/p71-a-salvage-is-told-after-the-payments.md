# P71: After a salvage, payers that were behind paid what a lost freeze had held

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A thief's 20 approvals were archived and unread when the committee froze. The disks went back, and the shard was salvaged without the freeze. The executor and both libraries gave all 20, and only then stopped at the loss.

**Cause.** The fixes of [P58](p58-an-executor-pays-its-queue-at-a-gap.md) and P59 assume that a reader cannot reach a new generation without passing its loss. But the feed told of a salvage only at the outcomes that it had dropped.

**Fix.** A page that takes its reader into a new generation has the gap `loss` if such a hole lies ahead.

**Test.** The simulator's script `feed::a_reader_who_is_behind_is_told_of_a_salvage_on_its_first_page` failed before. The tester's script now passes.

**Cost.** Such a reader is told of the loss twice. One run with `--allow-gaps` passes both if the shard is quiet. A tester showed that it takes a second run if other outcomes come between the two pages, since the hole then looks new. I left that: it errs towards stopping, and a looser rule is how P60 came about. A leader of 0.6.0 or earlier still tells it late.
