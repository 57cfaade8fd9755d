# M44: followers took their leader's word for a rotation's signatures

**Found by** a model that read the history for weakened promises. It was not shown on real processes, since it takes a faulty verifier.

**How it showed.** In 0.7.0 every replica checked a rotation's signatures. [For speed](../../speed/cheap-governance.md#who-checks-a-rotations-signatures-again), 0.8.0 let a leader vouch for them, and the first fix of
[E41](e41-one-tenant-takes-the-memory-or-the-loop.md) did the same for large enactments. A leader whose verifier accepted a forgery then made every replica keep it, and no divergence showed the fault.

The rest of [B8](b8-vote-behind-a-forgery.md) is of the same kind. A forged vote that one front let through was counted until an audit, and kept the proposal out of its key's inbox. By reading, it also implied a report by that key, which no audit took back.

**Fix.** Vouching is deleted, and so is the command that carried the hash of a checked enactment. From level 7 every replica also checks each vote on a proposal before it counts it.

A large enactment must still not stop the loops. Its entry says so in its first bytes, and a follower checks 8 approvals in each step before it takes that entry, or more once it falls behind.
Each replica remembers only what it has checked itself. The two numbers that 0.8.0 reads as a voucher are now always an empty range, so its followers check everything under a new leader too.

| Option | Verdict |
|---|---|
| Followers check a large enactment as they apply it | That is the stall of E41 again |
| They check it afterwards, and raise an alarm | Their states would hold the forgery by then |
| Another thread checks it first | It needs a new job in the host and the simulator, and nothing would slow a leader that outruns it |
| **The loop checks a few in each step** | Chosen |

**Tests.** `audits::a_follower_takes_nobodys_word_for_a_signature_of_a_rotation`, `audits::a_forged_vote_that_decides_nothing_is_refused_too_and_reports_nobody`,
`enactments::a_follower_checks_every_signature_of_a_large_one_and_few_in_any_step`, and the script `every_replica_applies_a_large_enactment_and_what_follows_it`. They replace tests that demanded the skipping.

**Cost.** In one run of the script of E41 on a busy machine, the other tenant went from 30 to 10 decisions a second, with no wait over half a second. With vouching it had gone from 25 to 19.
The rest was not measured. By the [earlier estimate](../forged-votes.md#votes), a storm of rivals takes about 125,000 checks a second on each replica. A replica that replays its log from disk checks a large enactment in one step.

**Left.** A leader with a faulty verifier still publishes its link before the others outvote it, as in 0.7.0. The threat model says so.
