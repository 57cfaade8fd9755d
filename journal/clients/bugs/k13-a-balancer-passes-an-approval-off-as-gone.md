# K13: a balancer passes an approval off as gone

> A missing proof or a refusal was believed, and told as a gap. A reader now asks for a node's signature that the approval is gone.

**Found by** a model that attacked the fix of [Z53](z53-a-hidden-approval-and-an-old-payer.md) on paper.

**How it showed.** A relay takes the proof off a signed page, or answers the read of a certificate with `past_retention`. An executor with `--allow-gaps` then notes a gap, moves on, and never pays. Without that option it stops, and its operator is told to accept a gap that does not exist.

**Cause.** A page's signature covers which approvals there are, and not their proofs. No refusal is signed.

**Fix.** A signed query can name one `missed` approval. The node where it enters also reads that certificate, and signs whether the retention or a loss has taken it. `Reader::why_gone` asks so before any payer gives an approval up: one on a page, one that is owed since a freeze, and one that an executor holds. If the node has it, the refusal counts as no answer. An approval with no proof is first fetched by itself, as only held ones were.

| Option | Why not |
|---|---|
| Sign for each outcome whether it has a proof | An approval that is owed or held is no longer on any page |
| Use an attestation's `decisions` | Its bytes are released, and do not say which ids were asked for |
| Use a signed listing | A decision's record can outlive its signatures |

**Cost.** Up to two more requests for each approval that is really gone, which across regions is two round trips. There are none otherwise. This is calculated.

**What is left.** A relay could make a proof look like a newer release's to Python or TypeScript, which lost the approval until [Y370](y370-a-damaged-proof-passes-for-a-gap.md) was mended. It can still have a rejection or an expiry told as a gap.

**Tests.** `a_balancer_cannot_pass_an_approval_off_as_gone` and `a_balancer_cannot_pass_an_approval_that_is_owed_off_as_gone` in [`attestations.rs`](../../../crates/quorate/tests/users/attestations.rs), on real processes. TypeScript's test of a lost committee had made up the refusal in a proxy. It now demands that this is no gap, and then owes a committee that the nodes really lack.
