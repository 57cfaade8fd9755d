# Y133: Two relays offered the same funds

**Found by** a model, testing on real processes. It was a regression, in 3 runs of 3, and was never released.

**How it showed.** With two relays on one chain, the gate signed three or four transfers on funds for two. Those held up the vault's later nonces until a deposit came.

**Cause.** Each relay counts the funds, and hands them out in the order of its own queue. In 0.10.0 both had the same order, so they offered the same transfers, and that hid the race.

**Fix.** An offer names the nonce below which its relay has counted every payment. The gate refuses it if it had signed a later payment before the request came. The relay counts again a second later.

| Option | Verdict |
|---|---|
| Give all relays one order again | They can still see different approvals, and the order is what keeps one opener from starving the others |
| Give the offers of one count rising nonces, and check each as it is signed | After another relay has signed one payment, the first offer fails and the second passes, although nobody counted that payment |
| Check all of a request's offers before any is signed | Chosen. If one count fills several requests, the relay moves the later offers past each payment for which it had set funds aside, so a single relay is not refused |

**Tests.** `two_relays_get_no_more_signed_than_the_account_can_pay` in [`relayed.rs`](../../../crates/gate/tests/thief/relayed.rs) fails under the planted bug `gate-takes-a-stale-offer`. The hostile chain's story sends each offer in a request of its own, and demands that the gate signs them all.

**Cost.** One read of the record's index for each offer, and no further call. The relay that loses a race logs `held`, and waits for a second.
