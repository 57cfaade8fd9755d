# T15: a watch told of an epoch, and its machine later took the older chain

This is the watch's part.

**Found by** a tester, a model that did not write the code.

**How it showed.** A machine had watched a revocation go live. After a restore it accepted the chain without it.

**Cause.** The watch printed the server's word, and pinned nothing.

**Fix.** Before it prints an epoch, it verifies and pins that committee's live epoch. A stranger can make a chain long, so events wait at most 5 s for that. The rest goes on
beside them, is retried, and is named in the state so that a restart finishes it. A chain that contradicts the pin is paged as `{"unverified": NAME}`, and the watch goes on.

**Test.** `a_watch_tells_an_epoch_whose_number_it_has_told_of_another_and_pages_the_fork`, in `users/alarms.rs`. The retry and its place in the state have no test.

**Cost.** A read and a pin file for each committee that rotates. If the fleet is lost between the event and that read, there is nothing to verify, and so no pin.
Python's client keeps no pins, so it has no such part.
