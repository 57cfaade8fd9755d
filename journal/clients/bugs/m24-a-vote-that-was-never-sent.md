# M24: A vote that was never sent cleared a revoked approval

**Found by** a tester, a model that did not write the code. Release 0.8.0 has it too.

**How it showed.** Alice and a thief with Carol's key approved a payment. Bob left, and Carol's key was revoked, so `decision wait` exited with 11. Bob's old key then signed an approval at home, which was appended to the saved certificate. With the whole chain, `verify --approved` exited with 0, Python said `clear`, and `verifyCertificate` returned.

**Cause.** A plain receipt covers the outcome, and not the voters. That proves an outcome, but a clearance depends on who voted.

**Fix.** A receipt that is asked for with `times=true` already covers the list of voters. The command line and the Rust, Python and TypeScript clients now ask for it, for single certificates and in their payers' feeds.
We first left out the executor, believing that its lines hold no signatures. With `--certificate` they do, and a tester showed that a program which verifies them then stalled after any revocation. That feed now asks for times too, which the executor's test in `streams.rs` checks.

`Clearance::of_saved` judges for all three verifiers. It never says `clear` by a plain receipt if a key that could vote is revoked. `verify --approved` then exits with 6, and the libraries raise `Invalid`. A plain `verify` still passes such a file, but lists it as `unvouched` and leaves its clearance out of a spreadsheet.

The list of voters does not mark where the approvals end. So a member who had rejected could sign an approval, and take the same place in the list. But a decision ends with the vote that approves it, so `of_saved` counts no approval after that one.

It also refuses a `live` epoch that is another committee's, or older than the captured one. The tester had seen by reading that Python's `clearance` took any.

| Option | Why not |
|---|---|
| Refuse surplus approvals | The thief's vote can be swapped out instead |
| Find the end of the approvals by their times, which never decrease | A rejection in the same log entry has the same time |
| Have every receipt cover the voters | Clients of 0.8.0 would refuse every certificate |
| A third kind of receipt, with each vote's choice | It needs level 7, and would leave the exports of 0.8.0 in doubt |

**Cost.** A sound approval with a plain receipt must be fetched again once any key that could vote on it is revoked. Past the retention that cannot be done, and it then proves only its outcome.
A certificate grows by a time for each vote, and verifiers before 0.8.0 do not know that field. A node of 0.7.0 refuses `times` over HTTP, so Python and TypeScript ask it twice.

**What it does not do.** The stream of server-sent outcomes has no `times`, so its proofs are plain. A Rust program that reads a file must call `clearance_as_saved`, since `clearance` believes the list that it is given.

**Tests.** `a_vote_that_was_never_sent_clears_no_saved_approval` in [`holds.rs`](../../../crates/quorate/tests/users/holds.rs), `test_a_vote_that_was_never_sent_clears_nothing` in Python, "the verifier passes no approval that others could have made" in TypeScript, and the clearances of `vectors/revocations.json`.
