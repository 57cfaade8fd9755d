# M51: Verifiers refused some of the executor's certificates

**Found by** a model tester. Both cases failed safely.

**How it showed.** After a freeze, and a thaw that revoked a key, `verify --approved` exited with 6 for 1,243 of 1,500 certificates that `executor --batches --certificate` had given. And after a growth, TypeScript refused 4 of 8 against the cluster file from before it.

**Cause.** The executor reads proofs in three ways. The one that reads a stuck committee's backlog again did not ask for the votes' times, so its receipts did not name the voters. And the executor wrote the bare certificate, where a saved one has the roster's history beside it if no founder signed its receipt.

**Fix.** That read asks for times, and such a line has `certificate.roster`.

**Cost.** The roster's history is repeated in each of those lines. It grows with the fleet, and we did not measure it.

**Two wrong tests.** One only had a long backlog, and one a program that failed at first. Both passed without the fix, so the test now freezes the committee, as the tester did.

**Tests.** `the_certificates_of_a_long_backlog_name_their_voters` and `a_certificate_by_a_later_node_carries_the_roster` in [`programs.rs`](../../../crates/quorate/tests/users/executor/programs.rs).
