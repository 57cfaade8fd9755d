# Y392: a lock runs on while all its replicas are frozen

> Open. The mend of Y287 excuses a leader's pauses, and so also the cuts that fall inside them.

**Found by** a model tester on unchanged processes at `da2b2de6`. [The mend's author](y286-one-stuttering-node-stops-every-lock.md) had named it as a lead, and had not been able to show it.

**How it showed.** All three replicas of a shard were both paused and cut off for 0.8 s at a time, with 0.05 s between, as frozen virtual machines would be. The fleet had nine nodes, and 24 locks of 8 s ended a quarter of a second apart. Vetoes that were sent through other nodes 1.6 to 5.4 s before a lock's end lost, in 8 of 29 trials. The build before the mend lost none by over a second in 20. Nor did the cuts alone, in 7.

**Cause,** by reading. The clock in `service_clock.rs` does not take a silence for the fleet's if the leader's own pause explains it. But the cut makes TCP back off, so the veto waits for seconds.

**Cure.** None has been tried. To undo Y287's excuse would end it, and a leader that stutters would then stop its locks again. A wrong answer is worse than that stall, so undo it unless a better rule is found. One could be to excuse a pause only if a follower was awake during it.

**Test.** It has none.
