# Y503: a shelved open transfer slows its vault while both stores are down (open)

> Each new payment of that vault takes about 30 s in place of 2. It costs only time.

**Found by** a model tester who was given [the fix of Y372](../../storage/bugs/y372-a-shelved-open-decision-stops-a-signer.md), on unchanged processes at `afbbfca5`. The build before that fix does the same.

**To reproduce it.** Leave the entry of a vault's open transfer to the shelf, by the first three steps of Y372. Move both stores away, and approve new transfers in that vault.

**Cause.** It was not traced. The relay probably waits for the shelved transfer in each of its rounds. An open decision's entry has gone to the shelf only since the fix of [Z40](../../storage/bugs/z40-an-open-decision-filled-the-disks.md), so this is one of that fix's costs.

**No fix was tried,** and it has no test.

**What to do.** Bring a store back. To prevent it, keep twice the disks' reserve free.
