# What left the command line, and what is still written twice

> Four pieces became libraries, and the command line went from 13,872 lines to 11,951. The goal of half of 0.7.0's 13,251 is not met, and the executor still has its own copy of one rule. A later pass left only one verified walk along a chain.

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

## A second pass, which only deleted copies

The tables above describe the code before it. A closer reading found more copies than they name, since the Rust client had a walk of its own too.

| Logic | Was in | Is now in |
|---|---|---|
| Verifying a chain forwards, page by page | `Reader::hash_at`, `Reader::chain` and `Client::verified_chain` | `Reader::walk` |
| Tying older epochs to a verified one by their hashes | `Reader::add_ancestors`, and `walk_back` in `verified.rs` | The first |
| Checking one decision's certificate | `Reader::certificate`, and `verified.rs` | `Reader::check_certificate` |
| The first query of `from_now`, and whether a shard lacks its start | `FeedOptions`, and the executor | `FeedOptions` |
| Which refusals mean that a shown approval is gone | `feed/checked.rs`, and the executor | `why_gone` in the first |

The command line lost about 40 lines, the Rust client as many, and the executor 10. The core gained about 110, so **the whole is no shorter.** The gain is that a mend of one of these now reaches every client.

- We had guessed that the reader needed a way to load and save pins. It did not: the command line makes a `Committee` from its pin for each read.
- The copies had drifted. Only the Rust client fetched the next page while it checked one, and only the command line got a past epoch with one read. The shared code does both. Neither was timed.
- A stranger's receipt was `Invalid` in the core, with its reason, and a failed proof in the Rust client. Through the core it would have become a refusal, with another exit code. So it has an error of its own, `Untrusted`, and both keep their words.
- The libraries take `no_such_committee` for a loss, and the executor takes it for a failure that it retries. Each was left so.

Three things are still written twice.

| What | Why it stayed |
|---|---|
| Paying after a thaw | The executor waits until its feed has reached the generation of the live epoch, while the payer asks for a gap at once. A shared function would hold only "frozen, so wait", and would hide that there are two designs. To replace one means rewriting the code that pays, which was too much just before a release |
| Refusing an answer that is older than the pin | It is one comparison in `verified.rs`, beside the reading of the pin's file. `Reader::live` has the same for a pin in memory |
| The executor's check of certificates in bulk | It runs on a pool of threads, around the same `Certificate::verify_all` |

Python's `messages`, `epochs`, `guard` and `dating` were read for copies too. They are typed records that call the core, so nothing was deleted there.

The rest [moved later](libraries-under-the-command-line.md), and the goal was then met.
