# The command line's work became two libraries

> The command line went from 11,974 lines to 6,311, which is under half of 0.7.0's 13,251. Nearly all of that was moved and little deleted, so the Rust client crates together grew by 2,075 lines. A Rust program can now sign, revoke a key, give orders and run a signer with its own policy.

## The problem

After [the first moves](slimming-the-command-line.md), a Rust program could read pins, but could not act on them. To open a payment safely, it had to run the binary and parse its output, or write the guards again. Those include saving a request before it is sent, holding back a thaw beside a report, and the order in which a revocation outruns a thief.

Everything hung on one `Session`, which held the parsed options, printed, and asked. So no piece could leave before that did.

## Options

| Option | Verdict |
|---|---|
| Give the binary's crate a `lib.rs`, or move its folders whole | Not built. It meets the count, but the library would still parse arguments and print |
| Put it all in `client-core` | Not built. This code is mostly files, locks, timers and processes, and the core has none |
| Put it in `client` | Not built. Every user of that would get file locks, SQLite and an HTTP server |
| A trait for the terminal, with `print` and `ask` | Not built. The results would still be sentences |
| Typed results, and a trait only where a person must answer in the middle | **Chosen**, as `session` and `daemons` |

Most work needed no callback. It splits into draft, check, sign and submit, and the command line asks between two calls. Retiring a key does not split so, since it asks as soon as it knows the urgent committees, and searches for the rest afterwards. It takes a `Reviewer`.

## What each step did

The counts are all lines under `src/`, with comments and unit tests. "All" is the command line with `client`, `client-core`, `daemons`, `delivery`, `executor`, `export`, `files`, `keys`, `pins`, `programs` and `session`.

| Step | Command line | All |
|---|---|---|
| Before | 11,974 | 32,342 |
| Verified reads, signing at once and by file, plans, proving | -2,122 | +884 |
| Retiring a key, and the fleet's orders | -1,549 | +513 |
| The signer, the watch, and the executor's pins and operator | -1,888 | +637 |
| Verified certificates as a type, and no clap in `delivery` | -3 | +13 |
| Thaws and drafts of plans, and three copies deleted | -101 | +28 |
| After | 6,311 | 34,417 |

Comparing the lines before and after, without their indentation and visibility:

| Lines | Count |
|---|---|
| Left the command line, and are in a library as they were | 5,150 |
| Left it, and were rewritten or deleted | 1,206 |
| New in the command line | 693 |
| New in the libraries | 2,630, of which 521 are comments, 412 imports and 218 blank |

By a rough count, only about 100 lines were deleted as repeats. **The gain is an API and a boundary, and not less code.** We had expected repeated printing and plumbing to be a real share, and found almost none.

About 45 lines that name things, such as `node 3` or a key's holder, went to `words` in the core, because errors quote them. About 60 that make a decision's JSON went to `daemons`, because policies and payers read it. The command line prints with both. All other tables, reviews and result JSON stayed.

## Where each rule lives

| Rule | Its one home | What each caller still has |
|---|---|---|
| Where a reader began | `FeedOptions` in the core, over `Bookmark::with_start` | What to do about a shard that gave no start. The bindings fail the call, Rust's feed reports a gap, and the executor halts |
| Paying after a thaw | [`Word` in the core](one-rule-for-a-thaw.md) | Its queue |
| Resuming a watch | `watch/catch_up.rs` in the core | Nothing |
| Whether a refusal is final | `Refusal::can_clear`, and `Doubts` in the core | A session remembers on disk what it has sent |
| When a signer abstains | `Hindsight::objection` in the core | The reads before it. The signer needs the certificate for its policy, where the bindings can often do without |
| Checking a thaw | The service | Early warnings, by the protocol's predicates |

These copies went:

| Logic | Copies | Now |
|---|---|---|
| Whether an answer is a rewind | 2 | `Live::against` |
| Checking certificates in bulk | 2 | `VerifiedCertificate::check_each`. The executor's line, a policy's case and a drafted vote each take that type |
| Whether a daemon waits and tries again | 5 | `Failure::is_transient`. The watch keeps its own two cases, since it treats them differently before its first answer |
| A key that returns to a full list | 2 | `Reader::returner` |
| Which refusals mean that an approval is gone | 2 | `why_gone` |
| Paging through a history | 3 | `Session::read_history` |
| Which epoch an item backs | 3 | `Signable::backed` |

## How it was checked

- No test of the binary was changed. One unit test of rebuilds moved, and now names the error where it named its exit code.
- Ten planted bugs moved with their code. Each was planted again, and its test caught it.
- All 89 pages of `--help` are the same, byte for byte.
- A script ran 78 commands against the old binary and the new, half with `--json`. Many were meant to fail. With hashes and times masked, their 514 lines of output and exit codes were the same.
- A comparison of all string literals found seven gone. Six were reworded only in their placeholders, and one was an `expect`.
- `tests/users/libraries.rs` opens, votes, revokes and runs a policy from Rust, in a home that it shares with the command line.

Two things differ. A signer that is given two keys now starts its long-lived policy before it refuses them. The check for a returning key reads ancestors by their hashes, where it verified the whole chain again.

## What is still untidy

- Errors are `anyhow`, with a `Failure`, a `Distrust` or a `Stop` inside. Some messages name a flag or a command, since the output was to stay the same.
- The daemons' lines for an operator are plain text. Their verdicts and news are typed.
- The check that a restored fleet's predecessor is off needs the nodes' transport. To keep the server out of `session`, the caller passes that probe in. A session without one refuses to close proving.
- What is left in the command line besides arguments, prompts and printing is the demo, the profiles, the signals, two loops that poll the fleet's health, and the choice of exit codes.
