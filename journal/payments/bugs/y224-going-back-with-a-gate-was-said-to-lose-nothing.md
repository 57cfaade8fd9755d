# Y224: going back with a gate was said to lose nothing

> Fixed in the manual, which now gives the steps and their price. The cure of Z5 had changed both, and also what `--revoke` does at the upgrade.

**Found by** a model, testing the cure of [Z5](z5-two-gates-pay-twice.md) on real processes. It was never released.

**How it showed.** The manual said that going back loses nothing, and named no rotation. After a rotation to a new key in a file, the gate of 0.10.0 left every earlier payment at exit 7, and did not pay an approved transfer. The changelog said that approvals are still paid after the upgrade, but with `--revoke` they read `never`.

**Cause.** Release 0.10.0 signs no voucher again, and pays only under a key that it has. An approval that rests on a revoked key is never paid, as promised. The texts were wrong, and the released program cannot be changed.

**Fix.** [The manual](../../../docs/operations.md#going-back-with-a-gate) has steps that lose least. We ran them under a time lock. Rotating back to the *same* key in a file, where the first report used a new one, saves the old gate's own vouchers, since the record keeps each as it was first signed.

| After going back | `quorate payment` |
|---|---|
| Paid by the old gate before the upgrade | 0 |
| Paid by the new gate | 7. An export from before still verifies |
| Approved by the new gate, and not signed | 6, and not paid |
| Opened afterwards | 0 |

We also found that `--revoke` freezes a vault that has a time lock. We first wrote that the freeze ends when the rotation executes, but a run showed that it takes a thaw as well. So no order of the steps pays throughout with it.

**Test.** None, since only words changed. **Cost.** None.
