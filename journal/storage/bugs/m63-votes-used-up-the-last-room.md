# M63: Votes used up the room in which full disks free themselves

**Found by** a model tester, on real processes, as a second case of [E36](e36-the-last-byte.md).

**How it showed.** Another program filled every disk while 2,000 decisions a second were being opened. The nodes gave back their 16 MiB, and the votes took those within ten seconds. The shard then served nothing, not even reads, and its time stood still, so nothing aged.

**Cause.** A low disk refused only opens. The room that it gave back was open to any other entry.

**Fix.** Once most disks are low, and the leader's has under three and a half times its headroom, votes on decisions get `disk_full` too. In the tester's case the disks are now free again after 50 s, and reads are answered meanwhile.

**Cost.** Votes stop 20 MiB sooner, of a reserve of 256, so their decisions may expire.

**What is still open.** We first took votes for the whole cause. But a simulated shard with 4,000 open decisions and a headroom of 256 KiB stays full with no vote at all. It writes about 600 kB, which we take for a checkpoint of those decisions, and did not trace.
A trim needs a checkpoint, so they cannot simply be stopped. Holding back one that would reach the headroom has not been tried. The leader also knows only its own last room, and not that of its followers.

**Tests.** `votes_leave_the_room_in_which_full_disks_free_themselves` in [`full_disks.rs`](../../../crates/sim/tests/scripts/full_disks.rs). The one after it is expected to fail.
