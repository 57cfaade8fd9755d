# Z5: The manual's steps after a restore and a lost record paid twice

**Found by** models, testing 0.10.0 on real processes.

**How it showed.** A transfer was paid, the fleet was restored from an earlier backup, and the gate's record was replaced. The reference read `unsigned`, the backend opened it again as the manual said, and it was paid again (3 runs of 3).

**Cause.** The relay answered `unsigned` for any reference that the fleet lacked, and never asked whether the record had been replaced.

**Fix.** Under a record that replaced another, such a reference reads `unknown`. So does a decision of an earlier generation, which a rollback may have reopened. [What the gate trusts](../what-the-gate-trusts.md) has the cures that fail.

**Tests.** `a_paid_reference_that_the_record_and_the_fleet_have_both_lost_reads_unknown`. The seeded thief now loses the record and the fleet's data in one run.

**Cost.** Under such a record, a reference that was never opened also reads `unknown`, for good.

**Still open.** Two gates that share a key as a member each pay a reference, since neither can tell that the other exists. That ends when the key is made inside the token. `two_gates_do_not_both_pay_one_reference` is marked as expected to fail.
