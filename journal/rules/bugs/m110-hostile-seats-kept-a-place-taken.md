# M110: Hostile seats kept an honest key's place taken

**Found by** a model tester of [H11](h11-removal-kept-out.md#closed-a-place-for-each-key)'s fix, on real processes.

**How it showed.** On a shard with no room for proposals, 45 hostile seats each made one. An honest member's removal then executed, and her next was refused for 169 s, against 18 s without them.

**Cause.** A place is free once its proposal is archived. The archive has each whole, so a checkpoint took only eight of one epoch, the oldest first.

**Fix.** A checkpoint also takes further ones, whose epochs have 32,000 seats in all. Epochs take turns, so no committee can use that up for the others. One checkpoint thus clears a committee of 180 in which every seat has proposed.

| Other cure, not built | Fault |
|---|---|
| Take the next checkpoint at once | A tenant could have a full shard write its whole state for every eight proposals |
| Free a place as its proposal ends | Nothing would bound the ended ones |

**Cost.** A checkpoint can be a few megabytes larger, by calculation.

**Still open.** Among 1,000 seats a checkpoint frees 40 places. A removal that comes with its approvals needs none.

**Tests.** `shares::places::one_checkpoint_frees_a_place_however_many_of_a_hundred_seats_are_hostile`, and the next, which is expected to fail.
