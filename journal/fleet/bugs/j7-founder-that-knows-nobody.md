# J7: A founder never joined again once its peers were replaced

**Found by** a tester of 0.3.0, a model that did not write the code. This page was written after the fix, from the code and its records.

**How it showed.** It was down while the other four were replaced. It was in the roster, and refused every caller.

**Cause.** It took calls only from its own old roster. A local cluster shares its contacts, which hid this from our tests.

**Fix.** The caller shows the later orders with their receipts: [ways-back](../ways-back.md#a-node-that-was-down-while-all-its-peers-were-replaced).

**Test.** The record does not say whether it was seen to fail without the fix. There is no script on real processes.

- [`a_founder_that_was_down_while_all_the_others_were_replaced_joins_again`](../../../crates/quorate/tests/cluster/removal.rs)
