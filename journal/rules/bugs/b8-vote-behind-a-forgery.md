# B8: A forged vote cost the true one

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** A faulty node let a forged vote on a proposal through. The true vote was then acknowledged and later struck, or refused.

**Cause.** Votes were audited only when they would decide. Two tests that forbade this had been [weakened](../../testing/bugs/x3-weakened-tests.md).

**Fix.** A vote that would shut out another brings on the audit: [forged-votes](../forged-votes.md).

**Tests.** The reviewer's two tests of these rules failed on 0.3.0. There is no script on real processes.

- [`a_true_vote_counts_whatever_was_forged_in_its_name`](../../../crates/shard/tests/rules/audits.rs)
- [`a_signature_that_was_wrongly_admitted_is_skipped_by_every_replica`](../../../crates/shard/tests/rules/audits.rs)
- [`a_forged_rejection_does_not_shut_out_the_deciding_vote`](../../../crates/shard/tests/rules/audits.rs)

**Cost.** Every replica checks each proposal's signature again. Not measured.
