# H22: one tenant's backed proposals used up every tenant's reserve

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** A tenant left 28 proposals open in 14 committees of 400, showing its approvals when it was told to. Another tenant's freeze and `key revoke` were then refused as `proposal_bytes`.

**Cause.** Proposals with a [place](h11-removal-kept-out.md) were meant to come on top of the reserve, but were taken from it, and from the pool.

**Fix.** A founder counts against others for at most half of what larger founders leave, which is all that it could have drawn without places. That needs no record of who had a place, so it holds under a new leader.

**Test.** `shares::one_founders_backed_proposals_leave_room_for_another_founders` failed before. The tester's script passes.

**Cost.** Other founders can now fill the rest of the reserve beside such proposals, so a shard can hold that much more.

**What is left.** Committees with no founder count in full, as [before](h14-reserved-proposals-pass-the-budget.md). Backed proposals still use up the node's free memory, which the pools beside the reserve depend on.
