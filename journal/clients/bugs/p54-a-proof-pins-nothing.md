# P54: `committee prove` ignored `--genesis`, and pinned nothing

**Found by** a tester, a model that did not write the code, on real processes.

**How it showed.** The payer's machine proved the epoch that revoked a key. The same backup was then restored again. That machine accepted epoch 1, and its executor paid the thief. A wrong `--genesis` also passed.

**Cause.** The command never touched the pins. It is the mistake of T15 by one more route.

**Fix.** It checks the genesis before it sends a chain, and pins the last epoch once that is taken. A pin that the chain lacks stays as it is: to replace it would hide a fork, and to refuse would stop a proof in several steps.

**Test.** `a_proof_heeds_the_genesis_that_is_given_and_pins_its_epoch` failed before. The tester's script now passes.

**Cost.** A pin is written for each chain. A machine that has pinned another genesis under that name cannot prove it. If the pin cannot be written, the command exits with 1, where 0.6.0 passed. The next tester read that as a refusal, so the message now says that the chain was taken.
