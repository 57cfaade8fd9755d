# Z3: the advice for a hold paid twice

**Who found it.** A model that ran a custody desk on `6d96dea4`, with `custody/held-transfer-is-told-to-be-opened-again`, in 3 runs of 3.

**How it showed.** A transfer was signed and not yet mined, and an approver's key was revoked. `decision trace` said that the hold never ends, and to "open it again with a new reference" if it had not been acted on. The chain showed nothing yet, so the tester did that, and Acme got 40 ETH for 20. `decision show`, `verify`, the libraries, the page and the console gave the same advice.

**The cause.** One sentence, written for executors, served every committee. An executor's operator has a record of what was paid. A vault's operator has only the gate's voucher, and a hold does not stop a transaction that is signed.

**The fix.** `Held` in the client core picks the advice by the epoch that the approval captured. If that has a policy, the advice is to pay again only if `quorate payment` verifies `never`. Where only a clearance is at hand, as in the reply to an open, nothing tells whether the committee is a vault. That case now gives no advice, and points at `decision show`. The warning for a key that left in a freeze had a second copy of the sentence, and now shares the first. The console has a copy of the words, which a unit test compares.

**What was tried and dropped.**
- The plan was one function that takes any voucher and gives the advice. Five of the six surfaces have no relay, so they could never have a voucher. Sending the reader to the one command that verifies it ends the same script with no new read.
- I had `quorate payment` add "so a new reference may take its place" to a `never`. The tutorial's test caught the changed line, and there the payment is one that a stopper has just stopped. Whether a payment is still wanted is not the tool's to say, so I took it out.

**The tests.** `policies::no_screen_tells_to_open_a_held_transfer_again`, and in Chromium the console's "a held transfer is not told to be opened again".

**The cost.** None.
