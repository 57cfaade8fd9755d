# M69: The loss of a shard's disks lifted the hold of an approved revocation

**Found by** a model tester, on real processes.

**How it showed.** Four of nine approved a revocation under a lock, the shard's disks were copied, and a fifth completed the quorum. The copies were put back, and the executor paid the thief. In another case a rival dropped the safeguards, and a wipe then ended the hold.

**Cause.** The hold lived only in the shard's log. It reached the witnesses only if the deciding approval happened to imply a new report, so the rollback passed for a power cut. And a salvage held only under safeguards, which a hold outlives.

**Fix.** The approval that begins a hold records one of the committee's reports again. Every answer that shows the hold waits for that record, so a rollback is a proven loss. A salvage then holds for every report that stands, if the committee has safeguards or [a flag](m96-a-stray-report-stopped-a-committee.md).
A mark would have proved the loss too, but lists across committees do not wait for marks.

**Cost.** That approval, and a held approval's reply, wait for a majority of the fleet. After a salvage, one stray report stops such a committee's payments until it is pardoned.

**Tests.** In the simulator's `clearance.rs`: `a_shard_that_goes_back_to_before_the_last_approval_of_a_revocation_still_holds`, `no_answer_shows_a_hold_that_the_fleet_has_not_witnessed` and `a_hold_outlasts_the_safeguards_and_then_the_shards_disks`. The checker now demands the hold from the old quorum on, also after a veto or a shard's loss.
