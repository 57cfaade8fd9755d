# Y300: a stop that read `interrupted` was not sealed, and was paid after a restore

> Where the gate could not vouch `never`, it kept nothing. It now seals `unknown` too.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It is what [Y217](y217-an-upgraded-gate-dropped-a-stop.md) left.

**How it showed.** A transfer was open, the fleet restarted, and a stopper stopped it. The gate was shown that, and `/healthz` passed. After a restore the reference was opened again, and paid. It took a record that had once replaced a lost one (2 runs of 2), or a decision under the key of 0.10.0 (1 of 1).

**Cause.** A stop after a restart reads `interrupted`, since a lost part of the log may have approved the decision. The gate could then not vouch that no earlier record had paid it, so it answered `Unknown`. That was a verdict and no fate: the record had no way to bind a reference without vouching.

**Fix.** `Unknown` is a third fate, with no voucher. The gate never votes on that reference again, and it reads `unknown` for good. The verdict is deleted.

| Option | Verdict |
|---|---|
| Count an interrupted stop as a stop, and vouch `never` | False if a lost record paid the decision before a rollback |
| Bind only the stops | An approval that reads `unknown` could still be paid twice after a restore. It is also one more case |
| Keep it in the table of fates | A gate of 0.10.0 dies on a fate that it cannot read, so it is among the facts |

**Cost.** One row and one mark for each such reference. To pay an `unknown` transfer that the chain lacks, a backend needs a new reference. Nothing changes for the nodes.

**Tests.** The seeded thief's `lose_a_late_stop` fails under `gate-forgets-what-it-cannot-vouch-for`. `a_stop_after_a_restart_outlasts_a_restore_under_a_new_record` runs real processes.
