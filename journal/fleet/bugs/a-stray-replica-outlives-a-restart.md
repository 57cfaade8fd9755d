# A stray replica outlives a restart

> A replica that only a lost move had added was never dropped once its node had restarted, so that node stayed unready. An old sweep in its log passed for the new one.

**How we knew.** The independent check met it on nine real nodes. Two shards began to heal onto an excused node, in a part of the fleet that could witness nothing, and had elections there. The power was cut, and the old voters came back from copies of their disks.
The shards served again, and no answer was wrong. But the newcomer still voted by its own logs, and said that it lacked both shards.

**The cause.** Such a replica has two ways to go.

| Way | Why it failed |
|---|---|
| Most recorded voters have applied a later entry than its last | Its log ended in a later term than theirs. Only further elections would have ended that |
| The fleet has witnessed a sweep that its log lacks | Any sweep among its unapplied entries counted as that one. After a restart, everything since its last checkpoint is unapplied, and it has no leader to change that |

We first suspected the terms alone. But the same script passed if the newcomer was only cut off, and not restarted. The older test of a lost move never restarted it.

**The cure.** An unapplied sweep counts only if its ballot is at least the witnessed one. So the verdict no longer depends on how much of the log is applied. A replica that was added after that sweep has it and is kept, as is one that the fleet's record names. The log is set aside, as before, since it may be a last copy.
We did not let the voters dismiss a log of a later term. They cannot tell it from that of a true voter whom they lag behind.

**The tests.** Both scripts in `strays.rs` fail without the cure. One has the check's schedule. The other needs no excuse, and also runs at level 7, where it stalled too.
0.9.0 has the same code for both ways, so it has the bug. We did not run its binary. There, wiping the newcomer's disk should lead out, as it did in the simulator before the cure.
