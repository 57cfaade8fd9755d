# Y392: a lock runs on while all its replicas are frozen

> Open. The mend of Y287 excuses a leader's pauses, and so also the cuts that fall inside them.

**Found by** a model tester on unchanged processes at `da2b2de6`. [The mend's author](y286-one-stuttering-node-stops-every-lock.md) had named it as a lead, and had not been able to show it.

**How it showed.** All three replicas of a shard were both paused and cut off for 0.8 s at a time, with 0.05 s between, as frozen virtual machines would be. Vetoes that were sent up to 5.4 s before a lock's end lost, in 2 of the first 4 trials. The build before the mend lost none in 4.

**Cause,** by reading. The clock in `service_clock.rs` does not take a silence for the fleet's if the leader's own pause explains it. But the cut makes TCP back off, so the veto waits for seconds.

**Cure.** None has been tried. To undo Y287's excuse would end it, and a leader that stutters would then stop its locks again. A wrong answer is worse than that stall, so undo it unless a better rule is found. One could be to excuse a pause only if a follower was awake during it.

**Test.** It has none.
