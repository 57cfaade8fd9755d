# M32: A thief was paid while his revocation waited

**Found by** a model that read this journal for what its designs had left. The guide had warned of it.

**How it showed.** A guardian approved a recovery that revoked a stolen key. During its delay, 30 days by default, the executor paid that key's approvals. A rotation under a time lock did the same unless somebody had frozen first.

**Cause.** A clearance followed from the live epoch alone, and a revocation reaches an epoch only when it executes.

**Fix.** From level 7 a shard knows when a revocation is *unfinished*: a proposal that has to wait would revoke a key, and has the old epoch's quorum. Every clearance is then at least `frozen`, and a read of the committee says `revocation: unfinished`. The client core, the executor and `decision wait` already made that read before each payment, so there is no new request.

A veto ends the hold. Any other ending keeps it until the keys are revoked or pardoned, which also closes the wrong payment in [T4](t4-restart-cancels-a-revocation.md).
While a shard is down, the witnesses answer for it. They say `unknown` for a committee that has ever had a report, and payers then wait. After a salvage, each implied report in a committee with safeguards counts as unfinished.

| Option | Why not |
|---|---|
| Freeze when the wait begins | A freeze is a new epoch, which makes the revocation stale |
| Each payer lists the waiting proposals | Two reads in one permit, no hold for a client of one's own, and none after a restart |
| Hold only what rests on those keys | The answer must carry up to 1,000 keys, and a payer's queue keeps its order anyway |
| Go by the weight of the implied reports | Only four approvers imply one, so a large committee never reaches its quorum |

**A wrong guess.** We first began the hold with the wait. The first case showed that to be too late: there the new members had yet to agree.

**Cost.** Honest payments wait for the whole delay too. A quorum of guardians can stop payments at once, and again after each veto, until the members replace them.

**A second case.** A model tester had the guardians report the key too, and then wiped the shard, after which the thief was paid. The salvage held only for implied reports, and a signed one takes the place of its reporter's implied one.
It now holds for any report that stands, if the committee has safeguards. So after a salvage one lone report stops payments until a rotation settles it, and the simulator's checker allows just that.

**Still open.** A revocation that was cut short before level 7 holds nothing afterwards, which the same tester showed with an upgrade and with a restore. Doubting every standing report at `finish-upgrade` would cure that, and has not been tried.

**Left.** A thief who can veto, or can rotate and so pardon himself, ends the hold. He sends the same signed requests as honest members who resist hostile guardians. Offline verifiers see no such hold. A salvage forgets it if the committee has dropped its safeguards since.

**Tests.** Three in [`unmarked.rs`](../../../crates/quorate/tests/users/executor/unmarked.rs), of which the second is the case that was expected to fail. Two in the simulator's [`clearance.rs`](../../../crates/sim/tests/clearance.rs) cover each kind of answer, power cuts and a lost shard.
