# J27: a new leader with checkpoints to store holds up references (open)

**Found by** the simulator, in seed 170092192 at `06be4e2e`. [Seed 30902485](../../testing/open-seeds.md#not-mended) had shown the same after a handover, and got no test.

**How it showed.** Some of a follower's disk jobs had been slow for 130 s. Six seconds after that ended, the leader was wiped, and that follower won the election.
Votes, reads and plain opens went on. But an open with a reference got `busy` after 1.8 s, and another was still waiting when the judge stopped.

**Cause.** The index of references waits for the store's backlog of checkpoints. The node said throughout that it was catching up, but an election takes no notice of that.
A new leader hands over if it has checkpoints to encode, and not if they only wait to be stored.

**Why it is open.** The wait ends with the backlog. Counting that backlog as a reason to hand over should mend it, but a change to handovers needs a long run of seeds, and we found this in the last check of 0.8.0.

**Test.** `past_seeds::a_successor_that_has_checkpoints_to_store_does_not_hold_up_references` is expected to fail, since its open takes about 5 s.
Of eight schedules with various lags and rests, it was the only one to take over 1.5 s. In six of them, another node soon led.
