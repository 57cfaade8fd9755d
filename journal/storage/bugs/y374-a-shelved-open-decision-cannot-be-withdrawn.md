# Y374: a shelved open decision cannot be withdrawn while the stores are down

> The command line read a decision before it voted, and if the pack was lost, that read called an open decision `interrupted`. It now reads `on_hold`, and a rejection, a withdrawal or a stop needs no payload.

**Found by** a tester, a model that did not write the code, on unchanged processes. It came with the fix of [Z40](z40-an-open-decision-filled-the-disks.md), whose manual said that such a decision still takes votes.

**To reproduce it.** Leave an open decision's entry to the shelf, by the first three steps of [Y372](y372-a-shelved-open-decision-stops-a-signer.md). Move both stores away, or delete their packs. Then run `quorate decision approve`, `reject` or `withdraw`.

**How it showed.** With the stores down, all three failed with `busy`, in 2 runs of 2. With the pack lost they failed for good. The API then answered a read of the certificate with 410 and `interrupted`, and said that the decision would never be judged. That is a wrong answer: votes that were sent straight to the API went on to approve it.

**Cause.** The commands first read the certificate. `View::entry` in the core's `shard/shelf/reads.rs` gives the same answer for a lost entry whether or not its decision has ended.

**Fix.** The certificate of an open decision is refused as `on_hold` if one of its entries is lost, whether on the shelf or on every replica. Once the decision has ended it reads `interrupted`, like any certificate that is lost, and the plain read still gives its outcome.

| Answer | Verdict, by reading |
|---|---|
| `busy` | Clients repeat it until their timeout, so a relay would lose that much in each round for the vault |
| A new refusal | Released clients would call it unrecognized |
| **`on_hold`** | Chosen. It can clear, it carries a reason, and no reader takes it for a gap. A signer and a relay treat it as they did `interrupted` |

If the certificate reads so or gets no answer, `decision reject`, `withdraw` and `stop` read the decision's plain view. If that is open, they sign by its id, under the verified epoch, and warn that the payload cannot be read. A vote signs only the id and the epoch's hash.

**What is left.** An approval needs the payload, by design. So does a wallet's key, which signs the payload itself. `stop --reference` does too, since only the certificate proves which decision has the reference. `an_open_decision_whose_payload_is_lost_can_be_stopped_by_its_reference` is expected to fail.

**Cost.** While the stores are down, such a command first waits for its timeout. When no node answers at all, it now fails after two timeouts in place of one. An older release cannot read the file that `--out` writes for such a vote.

**Tests.** `a_decision_that_can_still_pass_does_not_read_interrupted_once_its_pack_is_lost` in [`stalls.rs`](../../../crates/sim/tests/scripts/shelf/stalls.rs), which was expected to fail, and `an_open_decision_whose_payload_is_lost_can_be_ended_but_not_approved` in [`shelf.rs`](../../../crates/quorate/tests/users/shelf.rs). In the first case, on real processes, the rejection now counts, both with the stores down and with the pack lost. Its withdrawal comes after that, and so still fails.

**The mend broke two readers,** which a model tester found on real processes within minutes (Y447). Both knew a lost certificate only as `interrupted`. So `audit export --allow-gaps` failed until the decision ended, and a library's inbox ended when a thaw made it read such a decision again. Both now take `on_hold` as they took that. The export's error took three tries: the first changed its exit code, which a test caught, and the second called the open decision never judged, which a tester caught. An export or an inbox of 0.10.0 still fails so. The simulator's `an_open_decision_outlives_a_lost_history_without_its_certificate` had asserted the wrong answer, and a second model changed that one line.
