# Y387: after a restore, honest proofs that run at once time out

**Open.** Nothing is lost if the proofs are run again before proving is closed.

**Found by** a model that tested the [rate of large checks](m60-enactments-are-checked-at-no-rate.md) on real processes.

**How it showed.** On a restored fleet with three credentials, 23 committees of 31 P-256 keys each ran `quorate committee prove` at once for 100 epochs, under one credential. In two runs, 18 and 15 exited with 6. None did with one credential, or before that rate was added. Run again one at a time, all passed.

**Cause,** by reading. A front holds each such proof for 0.7 s for each one ahead of it. The command goes on past its timeout only if the live epoch has moved, which it has not while the proof is held.

**Cures that were weighed,** of which none was built:

- To hold proofs to no rate gives one tenant's forged proofs the front's time again.
- To do so only while proving is open is the likely cure, but the front does not know whether it is.
- To let the command send again lengthens the line, since each copy is priced too.

**Test.** `the_last_of_many_long_proofs_is_due_before_its_client_gives_up` is expected to fail. It only adds up the prices, so a cure elsewhere needs a test of its own.

**Another cost of that rate.** A forged proof is charged its whole price, even on a fleet that was never restored. In one run, forged proofs on four connections to each node took a removal under the same token, in a committee of 12 P-256 keys, from 0.05 s to 1.2 s.
