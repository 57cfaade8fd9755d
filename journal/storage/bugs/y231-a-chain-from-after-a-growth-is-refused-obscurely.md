# Y231: a chain from after a growth is refused, and the error does not say why

> A restored fleet takes only a receipt by a node from the time of its backup. The error now says so, and what to do.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** Run three nodes with four shards, found eight committees, and take a backup. Add three nodes. Rotate each committee, and save its chain by `committee history --times --out`. Restore the backup, and run `committee prove` with each file.

**How it showed.** Three of the eight chains were refused as "not signed by a trusted node".

**Cause.** [The manual](../../../docs/backup.md) demands a receipt by a node that was running at the time of the backup, and a node that joined later can give one too. Nothing warns of that when the chain is saved.

**Fix.** The refusal names that rule, and the two ways on: another copy of the chain, or to repeat the rotations once proving is closed.

**Not done.** The restored fleet still does not take that receipt. Nothing in the backup vouches for the later node, and the chain does not carry the order that added it. A backup after each growth avoids the case.

**Test.** The test in `users/backup.rs` that proves a chain with a stranger's receipt reads the refusal.
