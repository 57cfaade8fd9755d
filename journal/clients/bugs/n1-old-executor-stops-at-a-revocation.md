# N1: an executor of 0.3.0 stops at a revocation, and its advice drops a payment

Found by a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** After a `key revoke --freeze`, an executor of 0.3.0 exited with 6 for every committee, and advised `--allow-gaps`. With that it passed an honest, frozen approval for good.
The changelog said that such executors go on working. G6 is the same for 0.2.0, which stops at the first reference.

**Cause.** The service keeps a held approval's proof from old clients, and they take a missing proof for the retention.

**Cure.** An upgrade step, and no code: they must stop there, and a released program's advice cannot be changed. Upgrade executors before anyone revokes, and never pass `--allow-gaps` to an old one.
The tester's script therefore still fails with the old executor. A copy that follows this step has every payment made in the end.
`.ci/old_clients.py` checks that it stops and pays nothing that is held.
