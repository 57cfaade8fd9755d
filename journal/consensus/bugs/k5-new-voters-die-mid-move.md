# K5: a shard was called lost beside its intact old replicas

**Found by** a tester of the work towards 0.4.0, a model that did not write the code, on real processes.

**How it showed.** Five nodes grew to nine. While a shard was joint, two of its new voters died and were written off. The status said `LOST`, though all three
old replicas ran. After the advised rebuild every approval read `interrupted`, and a paid reference was approved again.

**Cause.** A joint membership needs both majorities, and nothing could leave it but a commit. A rebuild starts empty.

**Fix.** The move goes back. If half the new voters are written off and most of the old are not, every survivor votes in a unanimous election. That is the
election which would follow if the dead came back with empty disks. The winner sweeps under the joint placement, and its first entry restores the old voters.

| Doubt | Answer |
|---|---|
| Do the old voters have all that was confirmed? | Up to the moment when a leader logs the end of the move: a joint entry is applied only once most of them have recorded its commit |
| The leader may log that end after the new voters died | Such an entry does not count, unless the fleet has it. The way back takes the version after it |
| The move may really have ended | If a witness holds that, the sweep finds it, and the shard is lost as before: it has lost most of its voters |
| It may have ended, and no witness heard | Nothing was confirmed since. That took a later fix, [L2](../../fleet/bugs/l2-lost-while-shown-mid-move.md) |

**The same judge had a second fault,** found by reading. A replica that was closed for repair counted as having answered with no log, though its log may be the best.
A node's status now names such shards, and the survivors' word waits for them.

**Tests.** `a_shard_goes_back_to_its_old_voters_when_the_new_are_written_off` kills at three steps, with and without a power cut. `a_shard_is_not_called_lost_while_a_survivor_is_closed_for_repair`
has the second fault. Both failed before. The tester's script passes in its three forms. No model covers the way back. The random tests below draw it.

Four older scripts built this very state and asserted `LOST`. Their schedules now assert that the shard serves. Two of them also checked
the map and the rebuild, and do that on a shard that has lost most of both sets, and every log of its move.

**Cost.** Going back begins a generation, even if no survivor restarted.

## K5b, the mirror image

**How it showed.** Most of the *old* voters were written off in the joint step, before any leader had logged its end. The shard was called lost beside its intact new voters.
The fixer of K5, a model, saw that by symmetry and left a failing script.

**Fix.** The move goes on: every survivor votes, and the winner's first entry ends the move. A joint shard is lost only with most of both sets.

| Doubt | Answer |
|---|---|
| The joint step may never have been committed. The old voters may have overwritten it, confirmed more, and begun another move under the same version | A replica stands only if a witness holds that step. Only an applied entry gets there |
| A power cut can take the news that it was witnessed | It need not be witnessed. Each node tells its replicas the newest placement that it holds, and gossip spreads that |
| Such a record can be withdrawn, if most of the shard was rolled back | The sweep's finding replaces the hint before the winner writes anything. If the step is not there, the winner stops |
| The step was committed, and no witness has it | The fleet's record names the old voters, and most of them are gone. The shard is lost, as one that never moved would be |

**Rejected.** The electors' claims can prove the commit without any witness. But the status judges by the fleet's record, and would offer a rebuild beside a shard that is electing.
Telling the replicas that the move had simply ended was shorter, but a surviving old voter would have had no vote, and its log may be the only one.

**Tests.** `a_shard_goes_on_with_its_new_voters_when_the_old_are_written_off` failed before. `a_move_does_not_go_forward_from_a_step_that_was_overwritten` and `group/moves.rs` hold the doubts,
and planted bugs show that they do. Three random tests draw both ways:

| Test | Judges |
|---|---|
| `a_move_ends_with_whichever_voters_are_not_written_off`, in the consensus crate | One log, and progress, amid every other fault |
| `a_shard_is_lost_only_with_the_voters_that_the_status_shows`, a script with seeds | That every confirmed approval survives, also with a minority of the spared set wiped. It failed before |
| The simulator's `Move` plot | Every other promise. Its bounds excuse lost decisions here, which is why the script exists |

**Tests that changed.** Three built a shard that now goes on, and so asserted or relied on `LOST`: two in `status.rs`, and the one of a survivor that is closed for repair. They now cut the power before
the joint step is known as witnessed. The two of `cut_off_at_the_end_of_a_move` checked a rebuild only by the answers that followed it. The gate now holds those, so they assert that there is no rebuild.

**Cost.** Going on begins a generation. If most new voters were also wiped, the shard goes on from what is left and says `restart`, as any shard does after such a loss.
