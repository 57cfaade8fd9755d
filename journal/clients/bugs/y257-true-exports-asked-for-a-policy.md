# Y257: true exports of a vault asked for a policy that they lacked

> A voucher was judged by a longer chain than its export's, and one by a revoked key was written without its policy. Both failed `verify` with 7.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. Each case showed in 2 runs of 2.

**How it showed.** Both need a vault in which a second rule ends with one member, so that only the policy tells who is the gate.

1. That rule came in a quiet month. The series verified only if its oldest file came first.
2. An export was made after the gate's key had been revoked, and before the gate had its new one. Python refused it.

**Cause.** The verifier judged each voucher by the longest chain so far, which needed a policy that the voucher's own chain had not. And the exporter stopped at "revoked", which comes before the question for the policy, while a verifier still asks whether the key was ever a gate's.

**Fix.** The verifier first tries the chain that came with the voucher. The exporter makes the verifier's check for a revoked key too, and so adds the policy. That costs one line in such an export.

**Test.** `each_export_has_the_policy_that_its_vouchers_need_in_any_order_of_the_files` in [`audits.rs`](../../../crates/quorate/tests/vaults/audits.rs), on real processes.
