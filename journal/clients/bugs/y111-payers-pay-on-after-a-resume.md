# Y111: payers go on paying after the fleet has resumed with its memory

> A payer learned of a loss by the generation, which such a resume keeps. It now asks the feed whether its place is still good, about once a second.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The fleet ran in a virtual machine under QEMU, which was saved with its memory. It approved payments, a payer began on them, and the snapshot was resumed. An executor that had been told of a `loss` paid on for up to a minute. In one case it paid 42 lost approvals, and in another 10 whose freeze had been lost. Python's feed gave 19 lost approvals of 20 as clear, each under a fresh attestation. When only the disks went back, none was paid. The executor's manual says that it pays nothing of a shard that has gone back.

**Cause.** only `Word::is_beyond` stops a payment that is in hand, and it compares generations. At a gap the executor notes the loss, but lets that shard's lanes run. Lanes also start before their shard's first page.

**Fix.** After an attestation that allows a payment, the executor and the libraries' payer ask the feed for the gap after their bookmark, in `feed/footing.rs`. The answer counts for a second, and only for [what was read before it](y218-an-executor-starved-on-a-slow-link.md). That covers proofs in hand, lanes that start before their first page, and a reader that hangs on a connection which the resume has cut.
The executor also starts nothing of a shard whose feed has told of a loss. And a page that takes its reader back ends `--allow-gaps`, which had known a new loss only by a new generation.

| Option | Verdict |
|---|---|
| Only park a shard at a `loss` | The reader may hang, or be waiting for room, while thousands of payments start |
| The attestation covers the bookmark's hash | It changes signed bytes in three clients, and has the node read the feed for every attestation |
| Ask beside the attestation, and count the answer for a fixed second | Built first. With a credential of one request a second, the two took each other's turn, and nothing was ever paid |
| **Ask after the attestation, and count the answer for a second plus five times what it took** | Chosen, up to 10 s. It is [now twice](#a-shorter-window) what it took |

**Cost.** One more request and round trip for each page that is paid from, and each second of a backlog. In a backlog its answer is a page without proofs. What a payer has in hand now waits while its shard cannot answer, where the witnesses' attestation had let it go on.

**A second resume.** By reading, `--allow-gaps` could still pass a second resume in one run. The executor knows a new loss by going back, but a page went on from the earlier place at once. If the resumed fleet had come as far again, with nothing for that reader on the way, the page ended where the reader had been. Now a page that takes its reader back within a generation ends at that earlier place, as one from the archive already did. That costs one more round trip after such a loss, and needs a leader of this release. `a_reader_sees_that_it_goes_back_although_resumed_machines_have_come_as_far_again` in [`lineage.rs`](../../../crates/shard/tests/rules/lineage.rs) shows it. It was not run on resumed machines.

**What is left.** Payments can start for a second or two after the resume, as after a freeze, plus the time that the feed's last answer took. That is at most 11 s in all. A freeze that was lost with no outcome that the payer had read leaves no trace in its bookmark.
Some window must stay, since a resume can come between any answer and the payment. In one execution the fleet is resumed just after its last answer, and in the other it is not. The payer has the same answers in both, and must pay in the second. `nor_does_one_half_a_second_later` is expected to fail.

**Tests.** `a_payer_pays_nothing_that_a_resumed_fleet_has_lost` in [`payer.rs`](../../../crates/sim/tests/clearance/payer.rs) now lets the payer's clock run through the ten seconds of the resume. [`resumes.rs`](../../../crates/quorate/tests/users/executor/restores/resumes.rs) has the executor, with a reader and without. The planted bug is `payer-believes-its-generation`.
The testers' three scripts, under QEMU, exit with 0. The executor that was working through a backlog exited one second after the resume.

## A shorter window

The feed's answer counted for a second plus five times what it took. Nobody had measured whether a payer needs that much. These are single runs of a debug build on a busy machine, with a backlog of 40 approvals.

| Paid, with a factor of | 5 | 2 | 1 |
|---|---|---|---|
| The Rust library in 45 s, at 1 request a second | 15 | 11 | 5 |
| At 2 | 39 | 40 | 40 |
| At 3 | 40 | 40 | 40 |
| The executor in 40 s, at 1 | 11 | Not run | 7 |
| At 2 | 35 | Not run | 33 |

The factor is now 2. At a round trip of 0.4 s an answer counts for 1.8 s in place of 3 s, and at 0.9 s for 2.8 s in place of 5.5 s. A factor of 1 would leave no room for the pause that the libraries make before their third try.
By calculation, a payer that is over half a second from its nodes asks the feed about twice as often. `nor_does_one_on_a_slow_link_two_seconds_later` was expected to fail, and now passes at three round trips. It was not run on resumed machines. [Later runs](y420-a-rust-payer-stalled-under-a-rate.md) measured what the factor costs on slow links.

One signature over both the committee and the bookmark would leave only the permit's second. It was not built, since it changes the signed bytes that three clients verify.
