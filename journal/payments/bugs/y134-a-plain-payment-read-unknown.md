# Y134: A plain payment read `unknown` as it was mined

**Found by** a model, testing the cure of [Z6](z6-wrong-answers-about-a-payment.md) on real processes. No release had it.

**How it showed.** A backend that polled the relay saw "unknown, and may have been paid" for 4 of 25 payments on a sound chain.

**Cause.** The judge asked for the receipts and then for the account's nonce. A block between the two gave a used nonce with no receipt.

**Fix.** When the nonce is used, the judge asks for the receipts again. The report proposed to read the nonce first. That is as sound, but it adds a call for every mined payment of an export, and makes `paid` depend on one more answer.

**Test.** `a_payment_that_is_mined_while_it_is_judged_is_not_unknown` mines the block just after the node has said that it has no receipt.

**Cost.** One more call for each transaction of a payment that would have read `unknown`. A balancer whose receipts lag behind its nonces can still give `unknown` for a while, which is all that the relay then knows.
