# M63: Votes used up the room in which full disks free themselves

**Found by** a model tester, on real processes, as a second case of [E36](e36-the-last-byte.md).

**How it showed.** Another program filled every disk while 2,000 decisions a second were being opened. The nodes gave back their 16 MiB, and the votes took those within ten seconds. The shard then served nothing, not even reads, and its time stood still, so nothing aged.

**Cause.** A low disk refused only opens. The room that it gave back was open to any other entry.

**Fix.** Once most disks are low, and the leader's has under three and a half times its headroom, votes on decisions get `disk_full` too. In the tester's case the disks are now free again after 50 s, and reads are answered meanwhile.

**Cost.** Votes stop 20 MiB sooner, of a reserve of 256, so their decisions may expire.

**Test.** `votes_leave_the_room_in_which_full_disks_free_themselves` in [`full_disks.rs`](../../../crates/sim/tests/scripts/full_disks.rs).

## Checkpoints and expiries did too

We first took votes for the whole cause. But a simulated shard with 4,000 open decisions, and 512 KiB above its headroom, stayed full with no vote at all. Two checkpoints of 309 kB took the room. They freed nothing, since the open decisions kept the log after them.

| Try | Result |
|---|---|
| A checkpoint may take half of the room | Still full. The one that archives the decisions is what frees the log, and it did not fit |
| It may take nearly all, but must leave room to archive what is open | Still full. Each deadline brought an entry and a mark, which came to 540 kB |
| **That, and expiries gather for 2 s** | They took 30 kB. The disks were free one retention after the last deadline |

A node with a low disk works out which of its shards' checkpoints fit together, the smallest first. From level 7 it tells its peers that, and whether it has room for votes, since a leader often has more room than its followers.
Below that level a leader takes a low follower to be like itself.

**Tests.** `full_disks_free_themselves_however_many_decisions_are_open` was expected to fail, and passes unchanged. `a_leader_with_room_leaves_its_followers_the_last_of_theirs` is new.

**Cost.** A new message between peers. While a checkpoint waits, ended items stay in memory, and an ended proposal keeps its place. An expiry that nobody asks about can come 2 s late.

## Old checkpoints make room

The node's spare room [grows with its checkpoints](m88-a-checkpoint-waited-for-held-room.md). But a node then held none on a disk that never had 2.5 times its reserve free, and the simulator's hold none.
With 8,000 open decisions, the checkpoint that would free the log did not fit there, while older ones that were past the retention kept their room.

**Fix.** A replica whose next checkpoint does not fit drops its older ones, one in each tick, but for the oldest and the newest. It waits until even the newest is past the retention, and drops none that a trim could now make the base. So it gives up nothing that could free the log without another checkpoint.
The record is the one by which crowded checkpoints have always gone, so no format changes.

**Test.** `full_disks_free_themselves_with_no_room_to_archive_the_decisions_that_keep_their_log` was expected to fail, and the same case passes.

**Cost.** A later trim has fewer places to cut at, so some log can stay until the decisions after it have ended.

## Votes leave a checkpoint its room

Votes and prompt expiries went on down to a fixed 28 MiB, however large the next checkpoint was. So a shard with some hundred thousand open decisions could fill its own disks past the point at which it frees them. We found that by reading, and it needs no other program.

**Fix.** The limit now lies higher by what the node's next checkpoints need.

**Tests.** `so_they_do_for_a_large_checkpoint` fails under the planted bug `votes-take-the-checkpoints-room`. `so_do_those_that_have_no_old_checkpoints_to_drop` was expected to fail, and passes with this change alone, on seven seeds of seven. We had taken its checkpoint for too large.

**Cost.** On a disk that is below its reserve, votes stop sooner by about 200 bytes for each decision in memory.

**What is still open.** If a node holds no spare room, and another program leaves less than a checkpoint, the shard takes no decisions until it is given room. It goes on reading and rotating. `so_do_those_that_are_left_less_than_a_checkpoint` is expected to fail.
To archive a part of the ended decisions at a time would not help, since the rest would stay in the checkpoint.
