# L2: A move could end unseen, and its shard was then lost with no warning

**Found by** a tester of this release's fixes, a model that did not write them. It is what was left of [K5](../../consensus/bugs/k5-new-voters-die-mid-move.md).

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

## The only witness of the end is away

**How it showed.** The next tester broke nothing in 157 broken moves, and then this, 4 times of 4. As the move ends, its leader and the new voters are cut off. Every map that can be read shows both sets. The new voters are written
off, and the leader returns: going back needs its vote, so it brings the end back, and the shard is `LOST`. Had it been written off too, the shard would have kept everything.

**Cause.** Whether the move had ended was first asked by the sweep, which waits for the election, which waits for the one node that says yes.

**Fix.** The write-off asks. The node that takes it sweeps the ledger with no leader, and publishes what it finds under the next ballot (`witness/fence.rs`). If a sure majority lacks the end,
it has not passed the gate and now never can, so no answer followed it. The returning copy is an orphan, and the shard goes back as it always could.

| Doubt | Answer |
|---|---|
| A leader publishes only a ballot that its log has committed. A slow fence could overwrite a later leader, helped by a witness that forgot its promise | Its ballot is the found one with the tiebreak raised by one. Every later sweep outranks it |
| The old leader could make such a witness sure, and go on | Each of its quorums needs a node that is written off |
| The fencing node may lag, and the shard have moved on under the same ballot | Witnesses that hold any placement after the end promise nothing |
| A sweep by everyone leaves out removed voters, whose witnesses the gate counted | A fence takes only a sure majority |
| The holder may come back the moment that the order is confirmed | The answer waits for the fence |
| Gossip ranks copies by round and length, so the orphan looks newer | Whoever offers it is shown the higher stamp |
| The holder may win and sweep before it has heard of the fence | An end whose voters are written off stops no sweep. That waits instead |

**What failed.** The first idea was a sweep that counts the end's holders. But gossip spreads the end within seconds of the holder's return, and a fallback read then has it witnessed. No later count tells when it arrived.
A fence with a ballot like any sweep's was dropped for the first doubt. A rebuild that starts from an old log was only read for: a log's ledger records name its lineage, so it would not replay under the next.

**Tests.** `a_move_whose_end_only_an_absent_replica_holds_goes_back` failed before. `no_replica_that_returns_after_a_write_off_changes_what_the_status_showed` draws the moments and the absent.
`fleet/fences.rs` in the witness crate has the doubts, and six planted bugs are caught. No model covers the fence.
The tester's case was rebuilt on 13 real processes: the shard kept its approval in 10 runs of 10, and without the fence was lost in 5 of 5.

**Cost.** Such a write-off is confirmed two rounds of the witnesses later, or up to two seconds. An untrue one is worse than it was: if the new voters and their leader still run, and a witness that
promised loses its disk and joins them, they can confirm what the fence overwrites. A rebuild has the same risk.

**What no fence reaches.** If half the fleet has restarted since the shard had a leader, there is no sure majority. The end, and a rotation after it, may then have passed the gate on disks that went back, and the absent
replica may hold the last copy. P1 forbids voiding that. The shard is then lost with most of its voters, past D's bounds, and `fleet write-off` warns of it.

The same tester found the two tests of `cut_off_at_the_end_of_a_move` too lenient. They now also demand that the shard rotates without a rebuild once the cut is mended.

## Write-offs through different nodes at once

**How it showed.** A third tester wrote off two new voters at the same moment, each through another node. No fence was raised, and the shard was `LOST` when the leader returned, 4 times of 9.

**Cause.** A node looked for broken moves only as it took an order, and each knew of one write-off then.

**Fix.** A node that has taken an order looks again whenever it learns of another write-off. It does so only for shards whose ballot is still the one that it found then, since a later one may have a leader that is going back.
So it raises no fence that the same order, given again, would not. Two fences may share a ballot. What they publish are prefixes of one ledger, and the longer wins.

**Test.** `write_offs_at_once_void_an_end_that_only_an_absent_replica_holds` failed before. The tester's script on real processes now holds 9 times of 9, and in 4 of those the orders were taken within 50 ms.

## The node that takes the write-off dies

**How it showed.** The fence lived only in the memory of the nodes that took the orders. If they died before it stood, the write-off had spread without it, and the returning replica made the shard `LOST`.

**Fix.** Every sure witness looks for broken moves, soon after it learns of a write-off and then now and again, and raises the fence if it knows of none that stands. That replaces the takers' memory of what they had found.

| Doubt | Answer |
|---|---|
| Each node would fence the last one's fence | A fence sets the low 32 bits of the tiebreak, and a sweep leaves them clear. So all fences after one ballot are the same |
| A node that learns late may find the ballot of a leader that is going back | That leader's first stamp already names the old voters. Until then it holds only promises, and its bid claims the old voters. A witness that has promised such a bid answers no fence |
| A fence gave up at any higher promise, even one to a leader of the lost voters | It now follows a promise, if all above the accepted ballot went to bids that claimed those voters |
| A large fleet would send a wave from every node | The looks are spread over half a second for each node, a fence is given up after 10 s, and one that stands is announced |
| A node that was down lags, and its promise would outbid a living leader | Only sure witnesses look by themselves |

**A mistake on the way.** The first version followed the last promise alone. A deposed leader's stray bid could then lift a fence above a leader that had won a lower ballot and was going back.

**Tests.** `a_write_off_whose_taker_dies_voids_an_end_that_only_an_absent_replica_holds` and `a_fence_gets_past_the_promise_to_a_leader_of_the_lost_voters` failed before.
`no_fence_follows_a_stray_promise_past_a_leader_that_goes_back` has the mistake. On 15 real processes, with the taker killed 100 ms after it took the order, 0.5.0 lost the shard in its one run, and the fix kept it in 2 of 2.

**Cost.** No format changed. A sweep's tiebreak has 32 random bits where it had 64. See also [L3](l3-an-untrue-write-off-overrides-the-fence.md).

## What no fix can reach

In both cases the end counts, so the shard has lost most of its voters, which is past D's bounds.

| Case | Why the end must count |
|---|---|
| The holder returns before a fence stands. Orders that are given at once can be confirmed a few round trips before that | A moment earlier it would have returned before the order, and the end might have been witnessed and followed by approvals |
| No sure majority is left. In a fleet of 7, two are written off, the holder is away, and one witness restarts | Those four are a majority. They may have witnessed the end and a rotation, and the restarted one may be on an old disk. Three lost disks are a minority, so P1 holds, and the holder has the last copy |
