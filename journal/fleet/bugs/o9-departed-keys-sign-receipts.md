# O9: the key of a node that had left signed receipts

**Found by** a tester, a model that did not write the code, on 0.3.0.

**How it showed.** With a retired member's key and the key of a removed or rekeyed node, a certificate was made for a decision that never ran. `verify --approved` passed it.

**Cause.** A receipt counts if its key was ever in the roster, so that old proofs keep verifying. A thief can sign the same backdated bytes as the node did, and no verifier can tell them apart.

**Fix.** The advice was that no default can be safe, since refusing such keys breaks old proofs. That holds for an audit, and not for a payment: any node gives a fresh certificate.
So `verify --approved` exits with 6 if a certificate's receipt is by a key that this machine knows to have left, from `retired_keys` or the roster that it remembers.
`fleet trust` now retires removed and written-off nodes without `--prune`. A restore already retired the lost ones.

**Test.** `nothing_is_paid_on_the_receipt_of_a_key_that_has_left`.

**Cost.** Such a certificate must be fetched again before `--approved` takes it, which cannot be done past the retention.

**What is left.** Plain `verify` and the client libraries take the receipts of all past keys until `fleet trust --prune`. A machine that has not heard of the removal cannot know of it.
