# Wrong payments that can still happen

A model read this journal for what its fixes had left. These cases have an expected-to-fail test in [`open_bugs.rs`](../../crates/quorate/tests/users/executor/open_bugs.rs). The first three were narrowed in 0.9.0. For the others we weighed a cure, and have not built it.

| | What happens | A cure, and what stands against it |
|---|---|---|
| [Y12](bugs/y12-a-skipped-approval-was-paid.md) | A machine that goes back to before its executor's first run repeats every payment | Demand `--from-start` of every first run that finds an approval. All first runs by an earlier manual would fail |
| [P1](bugs/p1-a-killed-open-is-made-twice.md) | An open without a reference is killed, and another machine makes it again | Demand a reference of every open. To refuse an equal payload instead would refuse next month's rent |
| [C7](bugs/e46-a-payers-child-outlived-the-executor.md) | A payer's child that detaches itself and clears its environment outlives the executor | A cgroup needs privileges. A subreaper would need one more process for each program |
| [P13](bugs/p13-a-repeated-approval-seems-unpaid.md) | A restore loses a skipped decision, and its reference is approved again and paid | Keep the reference with the skip. A skip by a whole id works without the service, and then knows no reference |
| M32 | A thief is paid while the guardians' recovery that revokes his keys waits | Hold what a waiting recovery would revoke. Guardians could then stop payments at once, which the delay is there to prevent, and each payment would need another read |
| T14 | A revoked key votes on an honest decision that was open, which is then held | Refuse that vote. It breaks promise P4, that the captured epoch alone judges a decision |
| M36 | A restore loses a revocation, nobody proves it, and a payer that never saw it passes the gap | None in the service: neither it nor that payer holds any trace of the revocation |
| T1 | A stolen key leaves in a freeze without being revoked, and only the executor holds its approvals | Have the service demand a signed reason for each leaver. Old clients could then remove no key in a freeze |

**A lead that was no bug.** `executor rescope` leaves a committee's own bookmark as it is, and we first changed that too. The test for it passed without the change, since the executor drops that bookmark's scope whenever it reads. So the change was undone, and the test stays at the end of `a_changed_scope_or_another_shards_bookmark_is_refused_and_skips_nothing`.
