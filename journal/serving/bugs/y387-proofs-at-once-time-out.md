# Y387: after a restore, honest proofs that run at once time out

> A front held long proofs to a rate, so those at the end of its line timed out. It now holds none while a restored fleet has yet to close proving.

**Found by** a model that tested the [rate of large checks](m60-enactments-are-checked-at-no-rate.md) on real processes.

**How it showed.** On a restored fleet with three credentials, 23 committees of 31 P-256 keys each ran `quorate committee prove` at once for 100 epochs, under one credential. In two runs, 18 and 15 exited with 6. None did with one credential, or before that rate was added. Run again one at a time, all passed.

**Cause,** by reading. A front holds each such proof for 0.7 s for each one ahead of it. The command goes on past its timeout only if the live epoch has moved, which it has not while the proof is held.

**Fix.** The node tells its fronts whether its fleet was restored and has yet to close proving. Until then a proof is held to no rate before its check, as in 0.10.0. It still takes turns with other credentials' requests.

| Option, weighed by reading | Why not |
|---|---|
| Never hold proofs | One tenant's forged proofs would have the front's time again, on every fleet |
| Let the command send again | Each copy is priced too, so the line grows |

**Cost.** Between a restore and `close-proving`, a credential that may found committees can keep a front busy with forged proofs.

**Test.** `long_proofs_are_held_to_a_rate_only_once_proving_is_closed` in [`queue.rs`](../../../crates/server/src/intake/queue.rs). It replaces the test that was expected to fail, which only added up the prices.

**The first case,** with debug builds on a busy machine. Each row is one run of 23 proofs.

| Build | Credentials | One proof alone, s | Exited with 6 |
|---|---:|---:|---:|
| Before | 3 | 1.2 | 11 |
| After | 3 | 1.6 | 0 |
| After | 1 | 2.0 | 0 |
| After, beside a sweep of seeds on the same cores | 3 | 5.4 | 12 |

**What is left.** In that last run, the proofs that passed took a minute. We take it that the starved nodes' checks alone outlasted the command's ten seconds, but ran no control under that load. Each failed proof passed when it was run again. `a_proof_goes_on_although_its_check_outlasts_a_timeout` in [`long_chains.rs`](../../../crates/quorate/tests/users/backup/long_chains.rs) is expected to fail. A relay stands for the slow check there, so it shows only that the command gives up.

**Another cost of that rate,** which stays. A forged proof is charged its whole price, even on a fleet that was never restored. In one run, forged proofs on four connections to each node took a removal under the same token, in a committee of 12 P-256 keys, from 0.05 s to 1.2 s.
