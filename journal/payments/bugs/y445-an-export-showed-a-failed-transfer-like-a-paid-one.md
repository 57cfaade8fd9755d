# Y445: an export showed a failed transfer like a paid one

> Mended.

**Found by** a model tester on real processes, in 2 runs of 2.

**How it showed.** A transfer read `failed`, and was paid again under a new reference, as the manual allows. The export, `verify` and the spreadsheet then showed two final transactions alike, although the payee had got one payment.

**Cause.** The export kept the relay's word for which transaction was final, and dropped its word that it had moved nothing.

**Fix.** The export's line has `unpaid`, and `verify` and the spreadsheet say so. Like `final`, it is the relay's word and is not signed. The first mend marked only `failed`, and a second tester showed the same fault with a token whose payment the relay cannot judge. That is now marked too.

**Test.** `a_token_is_paid_and_one_that_returns_false_is_reported_as_failed`, on a real chain. **Cost.** None.
