# Q3: A founder that restarted while it waited branded the network as having lost data

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for K2, and was never released.

**How it showed.** One machine was started, restarted, and then joined by the others. The network began at generation 21049 with a gap since 1970, and every `audit
export` exited 3.

**Cause.** The fix for K2 takes a witness's store with no file for lost data. But that store has none until the first sweep reaches it, so for as long as the node waits.

**Fix.** The first start leaves an empty file, `witness/opened`. It goes once the store has a file of its own; see [L1](../../consensus/bugs/l1-the-mark-hides-a-loss.md).

**Test.** `readiness::a_founder_that_restarts_while_it_waits_for_the_others_has_lost_nothing`, and a test in `node/data_dir.rs`.

**Cost.** None.
