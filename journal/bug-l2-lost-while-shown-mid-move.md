# L2: A move could end unseen, and its shard was then lost with no warning (partly open)

**Found by** a tester of this release's fixes, a model that did not write them. It is what was left of [K5](bug-k5-new-voters-die-mid-move.md).

**How it showed.** The power was cut as a shard moved, and two of its three new nodes never returned. The map still showed the joint step, and `fleet write-off` warned
only of a bare majority. The shard was then `LOST`, and the rebuild made even old approvals `interrupted`, beside three intact old replicas. It showed in 6 runs of 49.
It was also seen once that write-offs in mid-move, with one old voter wiped, lost approvals with no `LOST`.

**Cause.** A move ended at three different moments.

| For | It ended | So |
|---|---|---|
| Decisions | When the leader logged the end | The new voters alone confirmed approvals that no witness and no old voter knew of. Going back lost them in silence |
| The sweep and the judge of losses | When any witness held that | The shard was lost with its new voters |
| The map | When the node knew that it was witnessed, which a power cut can undo | The operator was shown a shard that could go back |

**Fix.** All three now go by what the witnesses hold.

- From when the end is logged until it is witnessed, the gate holds every answer, and the leader takes no further step. That includes answers for earlier entries, which become stable by the new voters alone. Followers give no pages of the feed during a move.
- The map shows the newest placement that the node holds. While it shows both sets, either is enough. Once it shows only the new, `fleet write-off` warns that the shard will be lost.

**Such a silent loss can be within promise D,** if the wiped voter and any written off are a minority of the old. The first script below builds that case; the run that was seen was not kept.
If both sets have lost most of their disks, it is past D's bounds, and the gap says `restart`.

**A mistake on the way.** A write-off makes a replica take the joint step for its membership again. A leader that went on leading would then have opened its gate. It now steps down.

**What stays.** Once any witness holds the end, a shard that loses most of its new voters is lost, even if old replicas are still there, and a rebuild keeps nothing of theirs.
That is past D's bounds. It cannot go back by itself: the end may have passed the gate on witnesses that have lost the news, and approvals may have followed. A second round of
witnessing would only move that moment. A rebuild that starts from an old log was not tried.

**Tests.** `a_move_that_ends_unseen_confirms_nothing_that_the_old_voters_lack` loses an approval without the gate. `the_status_shows_the_end_of_a_move_that_any_witness_holds` showed six replicas before.
`a_shard_is_lost_only_with_the_voters_that_the_status_shows` draws the moments and the victims. All are in the simulator; the tester's run on real processes was not repeated.

**Cost.** A shard's answers wait for one round of witnessing at the end of each move. If no majority of the fleet can be reached just then, its opens and votes wait too.

## Open: the only witness of the end is away

The next tester broke nothing in 157 broken moves, and then this, 4 times of 4. As the move ends, its leader and the new voters are cut off. Every map that can be read shows both sets. The new voters are written
off, and the leader returns: going back needs its vote, so it brings the end back, and the shard is `LOST`. Had it been written off too, the shard would have kept everything.

The move had truly ended, so most of the shard's disks were lost, which is past D's bounds. But the warning and the docs said that either set was enough, and now do not.
The decisions could be kept: a sweep that finds the end on too few witnesses to have been a majority, counting every node that is unsure or written off, proves that no answer passed the gate.
That changes what a sweep may disregard, and was not built. `a_move_whose_end_only_an_absent_replica_holds_goes_back` is expected to fail.

That tester also found the two tests of `cut_off_at_the_end_of_a_move` too lenient. They now also demand that the shard rotates without a rebuild once the cut is mended.
