# M32: A thief was paid while his revocation waited

**Found by** a model that read this journal for what its designs had left. The guide had warned of it.

**How it showed.** A guardian approved a recovery that revoked a stolen key. During its delay, 30 days by default, the executor paid that key's approvals. A rotation under a time lock did the same unless somebody had frozen first.

**Cause.** A clearance followed from the live epoch alone, and a revocation reaches an epoch only when it executes.

**Fix.** From level 7 a shard knows when a revocation is *unfinished*: a proposal that has to wait would revoke a key, and has the old epoch's quorum. Every clearance is then at least `frozen`, and a read of the committee says `revocation: unfinished`. The client core, the executor and `decision wait` already made that read before each payment, so there is no new request.

Any ending but its execution keeps the hold until the keys are revoked or pardoned, which also closes the wrong payment in [T4](t4-restart-cancels-a-revocation.md).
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

**A third case.** A revocation that was cut short before level 7 held nothing afterwards, which the same tester showed with an upgrade and with a restore. A log's first entry of level 7 now holds for every report that stands [under safeguards](m96-a-stray-report-stopped-a-committee.md).
It costs a pardon in each such committee that has a stray report at `finish-upgrade`.

**A fourth case.** At first a veto ended the hold, as the members' word that the keys were not stolen. But a thief's keys can veto too, and a sole voter's always can. A veto is now one more way to be cut short, so that exception is gone. Members who veto a hostile revocation must pardon its keys before they are paid again.

**Still open.** A thief who has the rotation quorum pardons himself. He sends the same signed requests as honest members who resist hostile guardians. To refuse both would let guardians stop a committee for good, and he could as well seat new keys and approve with those. `unfinished::a_thief_who_has_the_rotation_quorum_cannot_pardon_himself` is expected to fail.

**Left.** Offline verifiers see no such hold, since their files can be the same without it. `an_offline_verifier_holds_while_a_revocation_waits` is expected to fail, and stands for a restore's hold too. The payers of 0.8.0 have no such test. They read the committee before each payment, so the service could refuse them that read while a hold stands. That is untried, and such a client could not veto or pardon meanwhile. A revocation that ended before 0.8.0 left no report, so it only bars a thaw.

**Tests.** Three in [`unmarked.rs`](../../../crates/quorate/tests/users/executor/unmarked.rs), of which the second is the case that was expected to fail. Two in the simulator's [`clearance.rs`](../../../crates/sim/tests/clearance.rs) cover each kind of answer, power cuts and a lost shard, and a third the upgrade.
