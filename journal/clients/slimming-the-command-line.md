# What left the command line, and what is still written twice

> Four pieces became libraries, and the command line went from 13,872 lines to 11,951. The goal of half of 0.7.0's 13,251 is not met, and the executor still has its own copy of one rule and part of another.

A review of 0.7.0 asked that each of six rules exist once, and that the command line keep only arguments, prompts and printing. [The client core](client-core.md) took most of the rules. But a Rust program still could not share the user's pins, verify an export or post a webhook, because the binary has no library.

## Where each rule lives

This table comes from reading the code and searching for callers. Python and TypeScript reach the rules through the core.

| Rule | Its home | A second copy? |
|---|---|---|
| Where a reader began | `Bookmark::with_start` in `protocol`, and `feed/place.rs` in the core | **In part.** All readers keep the start in the bookmark. The executor finds its "now" itself, in `start_from_now`, and warns of a late shard where the core reports a gap |
| Paying after a thaw | `feed/payer.rs` in the core | **Yes.** The executor's `machine/lane.rs` has its own queue, and its own order of reading the committee, waiting out a freeze and checking for a loss. Both judge a revocation by `Certificate::clearance` |
| Resuming a watch | `watch/catch_up.rs` in the core | No |
| Whether a refusal is final | `Refusal::can_clear` in `protocol`, and `Doubts` in the core | No. The command line also remembers on disk what it has sent, but calls the same judgment |
| When a signer abstains | `Hindsight::objection` in the core | Not of the judgment. `quorate signer` makes the reads before it by itself, and does not call `Reader::objection` |
| Checking a thaw | `state/reports.rs` in `shard`, which refuses it | No. Clients warn early with the protocol's predicates. The history checker has its own copy on purpose |

I did not merge the executor's queue with the payer. One pays many approvals at once from a database, and the other hands over a page and keeps its debts in a line of text. That is a redesign of the code that pays, and no mere move.

## What moved

The counts are all lines of Rust files, with comments and unit tests.

| Piece | Now in | Command line | All crates |
|---|---|---|---|
| Pins on disk, checked JSON files, and who could sign at a time | `pins`, `files`, `export::timeline` | -859 | +104 |
| The watch's queue, and webhooks | `delivery` | -599 | +106 |
| Offline verification | `export::verify` | -463 | +82 |
| In all | | -1,921 | +292 |

**All of it was moved, and no logic was deleted.** None of these pieces repeated the core. The growth is public documentation, imports and typed errors.

- Pins and webhooks are crates of their own, so that a user of `client` gets neither an HTTP client nor Unix file locks.
- The pager was a queue and a runner of programs in one. `Queue` now only offers and settles, so its tests start no process. Running the program stayed, since it writes to the terminal.
- The timeline returns a typed reason when it has no answer. The command line gives that its words and its exit code.
- Some errors of the pins and the verifier still name a flag or a command, such as `--genesis`, because the messages were to stay the same. A library's user sees those too.

`verify` now judges holds before it answers `--at`, and shows one spinner for all its files. No other behaviour was meant to change.

## What remains

| Piece | Lines, with its printing | Why it stayed |
|---|---|---|
| `commands/key/` | 1,815 | It is built on `Session` and on signing files |
| `signing/` | 1,461 | It is the next to move, and `key/` could follow. Its reviews and prompts must first be parted from its sending |
| `commands/signer/` | 773 | Its loop makes its verified reads through `Session`, and gives a policy the JSON that the command line prints |
| `verified.rs` | about 300 | Its walk along a chain is a true second copy of the core's `Reader`. To delete it, the reader needs a way to load and save pins |

If all four left whole, about 7,600 lines would remain. So the goal cannot be met by those moves alone.
