# Y392: a lock ran on while all its replicas were frozen

> Mended. The first mend of Y287 brought it, so no release has it.

**Found by** a model tester on unchanged processes at `da2b2de6`. [That mend's author](y286-one-stuttering-node-stops-every-lock.md) had named it as a lead, and had not been able to show it.

**How it showed.** All three replicas of a shard were both paused and cut off for 0.8 s at a time, with 0.05 s between, as frozen virtual machines would be. The fleet had nine nodes, and 24 locks of 8 s ended a quarter of a second apart. Vetoes that were sent through other nodes 1.6 to 5.4 s before a lock's end lost, in 8 of 29 trials. The build before the mend lost none by over a second in 20. Nor did the cuts alone, in 7.

**Cause.** The lock's clock did not take a silence for the fleet's if the leader's own pause explained it. But a cut can lie inside the pause. It makes TCP back off, so the veto waits for seconds.

**Fix.** The excuse is deleted, since a leader cannot know what happened while it did not run. Instead, a leader whose pauses keep holding up an ending lock calls itself slow, and hands its shards over as it would for a slow disk. That takes at least three pauses of over 250 ms within some seconds. So Y287 stays mended, by a rule on which no safety rests.

| Option | Verdict |
|---|---|
| Only undo the excuse | One leader that stutters stops its locks for good again |
| Excuse a pause if a follower was awake during it | It needs a new message, and a follower that is awake may be cut off too |
| Count a pause as not served, and take nothing more off | By calculation, a leader that runs for a tenth of the time makes a lock ten times as long |
| Hand over, with the old test of a follower's freshness | Built first. A leader that ran for 50 ms in every 500 kept the lead for 12 s, since each review came just as it woke, when it had heard nobody for 250 ms |
| **Hand over, and let a slow leader compare its followers with the one that it heard last** | Chosen. The same leader leaves within about two seconds |

**Tests.** The simulator's `a_lock_stands_still_while_its_replicas_are_frozen_again_and_again` tries 21 beats. Without the fix it loses the veto at three of the ten that were tried first, though not at the tester's own. `a_lock_runs_while_its_leader_stutters` is unchanged. On real processes the tester's case lost no veto in 12 trials of 24 locks. Beside it, the build before lost one in four of its six trials.

**Cost.** A leader that stutters costs a simulated lock of 10 s between 2 and 7 s, as the test reads it every 2 s, and its node hands over all its shards. A calm fleet sends nothing more, at any size or distance. A shard's ending locks [stand still](y448-a-lock-waits-for-a-node-that-stutters.md) while every majority includes a replica that stutters.
