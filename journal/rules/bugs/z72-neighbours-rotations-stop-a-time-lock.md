# Z72: across regions, neighbours' rotations stopped a time lock

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** Twelve nodes lay in three regions, with round trips of 70, 140 and 200 ms. A committee removed a member under a lock of 5 s, while two other committees of its shard rotated 2.6 times a second.
The removal was still open after 61 s, in four runs of four, although a veto was taken in 0.14 s. Release 0.9.0 took 6.2 s. With 60 nodes at 40, 80 and 100 ms it took 17 s.

**Cause.** A slice of the clock waited for three things: a round of the shard, the gate, and a fallback read. If they took over a second together, the slice was an outage, and took back the one before it too.
At level 8 the gate and a read each take up to three waves while the ledger changes. So one limit judged both what a veto waits for and what it does not.

**The retention had it too.** Its clock reads the fleet committee's ledger, so rotations on that one shard slowed the retention of every shard. In simulation a retention of 20 s took 61 to 63 s.

**Fix.** The shard and the fleet are judged apart. [The decision](../judging-the-fleet-apart.md) has the options.

- The shard must pass each barrier within a second, as before. While a slice waits for the fleet, it sets a new barrier and begins a new read every half second.
- A moment counts if the fleet is heard within a second of it, which is when a read ends or the gate opens further.
- Four seconds of silence, or of a gate that does not move, are an outage as before.

No frame, entry or level changes.

**Tests.** They are in the simulator's `locks/regions.rs`.

| Test | Before | After |
|---|---|---|
| A lock of 20 s beside three neighbours, on 12 nodes | 42.5 s | 25.8 s |
| A lock of 10 s on twelve seeds, which draw 9 to 90 nodes, distances, leading zones and neighbours | 31.8 s on the sixth | 10.4 to 13.4 s |
| A retention of 20 s, on the busy shard and on another | 61 and 63 s | 34 and 36 s |
| Cuts of 2 s count only for their last second, also across regions | Passed | Passes, and catches `lock-counts-a-short-cut` |
| The shard stalls in the midst of such a cut | Passed | Passes |

These times include the final rotation, which takes over a second there. The older tests of outages and cuts pass unchanged.

On real processes, with a debug build on a saturated machine, the first script now exits with 0. Its lock of 5 s took 14.5 s.

**Cost.** A cut from the fleet of one to four seconds used to count for nothing, and now counts for its last second. A veto that was sent in that second is taken in time, so the promise is the same.
A leader makes no more rounds or reads than on a calm day, which is two a second.

**Left.** A step counts for at most its planned length and 250 ms, and ends only with a slice. So busy neighbours across continents still cost a lock up to a slice in each step.
By calculation that is about twenty seconds for a lock of up to 16 minutes, and 2% of a longer one. It is why the lock of 5 s takes longer than the 6.2 s of release 0.9.0.
And where the fleet is heard less often than once a second, both clocks run slower in proportion.
By calculation, 3,000 nodes on three continents with no leading zones are heard every 1.5 s at the worst. That was not run.

[Soundings](../soundings.md) have since ended both at level 9.
