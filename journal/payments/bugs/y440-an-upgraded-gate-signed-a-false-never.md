# Y440: an upgraded gate signed a false `never` of 0.10.0 anew

> Mended. It broke promise G, and no release has it.

**Found by** a model tester who upgraded a gate by the manual, on real processes, in 2 runs of 2.

**How it showed.** A gate of 0.10.0 paid a reference, and its record was then lost and replaced. The fleet forgot the reference, somebody opened and stopped it, and that gate sealed `never`, which is [Z4](z4-a-paid-reference-was-vouched-never-paid.md). After the upgrade, the new gate signed that voucher again with its new key. So `quorate payment` exited with 8 while the chain had the payment.

**Cause.** Z4's fix stopped a replacing record from sealing a `never`. It did not look at those that the record already had.

**Fix.** Such a record reads each stored `never` as `unknown`. The reference stays closed, and the stored row is unchanged.

**Test.** `a_record_that_had_replaced_a_lost_one_no_longer_vouches_its_never`, on the record of 0.10.0 in the fixtures, with its birth edited.

**Cost.** After the upgrade, transfers that such a record had given up read `unknown`. Nothing changes for a record that replaced none.
