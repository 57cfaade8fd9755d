# Y111: payers go on paying after the fleet has resumed with its memory

> Open. A payer learns of a loss by the generation, which such a resume keeps.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**How it showed.** The fleet ran in a virtual machine under QEMU, which was saved with its memory. It approved payments, a payer began on them, and the snapshot was resumed. An executor that had been told of a `loss` paid on for up to a minute. In one case it paid 42 lost approvals, and in another 10 whose freeze had been lost. Python's feed gave 19 lost approvals of 20 as clear, each under a fresh attestation. When only the disks went back, none was paid. The executor's manual says that it pays nothing of a shard that has gone back.

**Cause.** By reading, only `Word::is_beyond` stops a payment that is in hand, and it compares generations. At a gap the executor notes the loss, but lets that shard's lanes run. Lanes also start before their shard's first page.

**Cures.** None has been tried. The executor should park a shard at a `loss`, and start nothing before its first page. For proofs that are in hand, each attestation should cover the hash of the payer's bookmark.

**Test.** `a_payer_pays_nothing_that_a_resumed_fleet_has_lost` in [`payer.rs`](../../../crates/sim/tests/clearance/payer.rs). It runs the libraries' payer. It is expected to fail. The executor's case has no test.
