# E16: A revocation by file exited with 0 while the thief was still paid

**Found by** a tester, a model that did not write the code.

**How it showed.** There were two ways.

1. A stolen key sat in `hot` and `cold`, and only the members of `hot` had signed the file. `submit` froze `hot`, never named `cold`, and exited with 0.
2. The key had left `cold`, where an unpaid approval rested on it, and still sat in `hot`. `key revoke --out`, `sign` and `submit` all exited with 0, and `decision wait` passed that approval.

**Cause.** A file carried requests, and lost the command's goal. `submit` dropped the unsigned items, and then judged only what it had sent.
The search of all chains for former seats ran only if the key had no seat anywhere. A file never ran the quicker search of the signers' own committees, since it has no signers yet.

**Fix.**

- An unsigned item is a failed result, unless a read shows that it is needless: the committee is stopped, that epoch is live, or the item that it votes on has ended. So a replacement or a file of vetoes also exits with 10 if it misses a committee. `sign` names those committees.
- After a revocation's file, `submit` makes the same last look as the online command, with the same conclusion. It also searches for former seats. So the exit code does not depend on which committees the file holds.
- A revocation always searches every chain, after the urgent reports are sent or written. One chain or shard that cannot be read no longer hides what the others showed.

| Option | Why not |
|---|---|
| Count unsigned reports, and no more | A carrier can cut those items out, and `revoke.rest.json` can be forgotten. Both are in the tests |
| Write the goal into every file | A signer's machine with 0.8.0 refuses unknown fields, and a theft is the worst time to learn that. The reports already name the key. Only a file without one, which is a second file, gets the field `against` |
| Always put former seats in the second file | Without `--freeze` the file already waited for the whole survey, and one file leaves the same state as the online command |

**A wrong guess.** The first version searched every committee that the file named. That included one in which the file only vetoed the key's admission, and it called the key "not yet stopped" where it had never sat. An existing test caught that. Only a report now names a committee.

**A second case.** A tester who read the fix cut every report out of a file, and `submit` exited with 0 again. The removals that were left did name the key. But to search after any proposal that revokes would make `rotation propose --revoke` end otherwise by file than online.
So a proposal that `key revoke` drafts for a file says so in its signed nonce. A carrier who leaves only approvals of someone else's proposal still passes the file off as that smaller job, whose result `submit` prints.

**A third.** The first fix let a scoped credential judge only its own committees, on the ground that the drafting had already given exit code 6. But another machine may submit. `submit` now has the online command's rule, and its `--within-scope`.

**Cost.** Every revocation reads the chain of each committee that has rotated, and by file it does so twice. That comes after the urgent part, but delays the exit code, rejections of the thief's decisions, and a file without `--freeze`.
A key that once sat in a stranger's committee gives exit code 10 until that committee acts. A courier whose credential may only write gets exit code 6. Release 0.8.0 cannot sign a second file that has no report.

**Tests.** The first four in [`carried_files.rs`](../../../crates/quorate/tests/users/carried_files.rs), and [`both_ways.rs`](../../../crates/quorate/tests/users/both_ways.rs), which runs commands online and by file in twin networks.

**The same mistake on the page.** A later tester reported a theft in a browser. The page said "Frozen: hot", and never named a committee that the key had left, where an unpaid approval rested on it.
It now offers every key that has ever had a seat in the person's committees and is not revoked. It also names the pinned committees in which the key sits and the person cannot report.
That costs a second reading of each chain. It still shows a P-256 key and its passkey as two keys. The test is in [page.test.js](../../../clients/typescript/test/page.test.js).
