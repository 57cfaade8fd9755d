# Y383: an old rejection closed its reference for good

> The gate sealed `unknown` for a rejection that it could not vouch for. It now gives that answer and keeps nothing.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. It came with the fix of [Y300](y300-a-stop-that-read-interrupted-was-not-sealed.md).

**How it showed.** A transfer was rejected under a replaced record, or under the key of 0.10.0. After a power cut, one `quorate payment` sealed its reference. Opened again, as the manual allows, it took everyone's approvals and was never paid. A relay could also end the second, approved decision by showing the gate the first (2 runs of 2).

**Cause.** In a later generation, people can reject what a lost record had paid, so the gate answers `unknown`. Y300 made every such answer a seal. But a rejection frees its reference, so another decision may rightly hold it.

**Fix.** That answer seals nothing, as before Y300. The other endings that seal either are stops or keep their reference.

| Option | Verdict |
|---|---|
| Answer `unsigned` | It hides that a lost record may have paid |
| Seal unless another decision has the gate's promise | A read before the second open still closes the reference |

**Cost.** Suppose that a lost record paid a transfer, the fleet was rolled back, and people then rejected it. It reads `unknown`, and is paid again if someone opens it all the same. That is the known issue of any reference that both the record and the fleet have forgotten.

**Test.** `a_rejection_leaves_its_reference_free_after_a_restart_under_a_new_record` runs real processes. The seeded thief no longer counts the `unknown` of a rejection as a seal.
