# Planted bugs live in the source, and share the tests' build

> About a hundred bugs behind a macro replace 730 patches. They move with their code, need no build of their own, and are never shipped.

**Decision:** a guard of a promise carries its own removal, as `planted!("name")`. The environment variable `PLANTED_BUG` chooses one when a process starts. `cargo-mutants` covers changed lines. Release 0.9.0, at `2bce665f`, is the last commit at which all 730 patches apply, and `git show 2bce665f:mutants/` lists them.

## The problem

A review of 0.9.0 found that the patches had grown from 354 to 730 in two releases, and that 76 of the 352 commits since 0.8.0 had to edit one.
CI checked only that they applied. So they cost something in every refactoring, and proved nothing until somebody ran them.

Running them was dear, since each patch needed a build: six clones once gave [five verdicts in nine minutes](planted-bugs-in-full.md). When they were run, [25 tests](guards-behind-guards.md) turned out not to reach their guards any more.

## Options

| Option | Figures | Why it won or lost |
|---|---|---|
| Keep the patches, but only 100 | A build for each verdict | A patch still breaks whenever its lines move |
| Weave the patches into one scratch tree by a script | A build of 5 min 38 s, and 559 verdicts in 21 minutes, [for 0.8.0](planted-bugs-in-full.md) | It showed that one build is enough. But the patches must still be kept up, and so must the script |
| `cargo-mutants` alone | A build for each mutant | It flips operators and empties functions. It cannot write "acknowledge before the sync", and it names no promise |
| A crate of fail points, such as `fail` | Not tried | Its registry and actions are for injecting faults while a process runs. We need one boolean that never changes |
| The macro, in a build of its own | Not tried. The tests' build took about 2,100 s of CPU for our own crates alone | Whoever adds a guard would pay for a second build, and so would seldom check it |
| **The macro, in the tests' ordinary build** | 115 verdicts in under three minutes, on six jobs of a busy machine | Chosen |

The price is that a guard's line is longer, and that a reader meets code which is wrong on purpose. The tests also run a program that compares a string at each such guard. A user's program does not.

## How we know that none is shipped

The macro is the literal `false` unless the build has both the feature `bugs` and debug assertions. Only `[dev-dependencies]` turn the feature on.
That alone would not be enough, since `cargo test --release` and `cargo bench` also leave a program in `target/release/`, and build it with the tests' features. The second condition covers those.
`mutants/run --check` asks `cargo tree` whether any feature of the program, the Python extension or the WebAssembly module turns it on.

## Which bugs were kept

We chose 104 patches, so that each of the 16 promises has at least one, and five guard signatures, pins and peers. We preferred guards that only a crash or a race can test.
We left out guards of speed, of load control apart from promise I, and of code that this release deletes. No test was deleted with a patch.

The list is in several files, by topic, so that two changes seldom edit the same one. A test is named in full. The patches had named a part of a name, and six of those parts matched several tests, of which as few as one in ten caught the bug.

Eight bugs had been caught only by the test of 300 seeds. Under a bug that test took 79 to over 300 s on the busy machine, and the first run of all took nine minutes. Seven of the eight were already caught by a test of the shard's rules that takes a moment, and now name that.

## What survived the first run

| Bug | Why | What catches it now |
|---|---|---|
| `lost-history-is-denied` | The test read by a bare id, which a later guard never denies. Our first guess was that the check of inherited history hid the bug, and planting it past that check changed nothing | The same test, which now also reads with the generation's id |
| `executor-launches-on-a-lapsed-permit` | The test with real processes needs several launches in one round. We guess that the busy machine split the round | A new test of the launch alone, with a permit that has lapsed |
| `stale-fallback-read` | The 300 seeds ran for over five minutes, which is no verdict. A new script then passed with the bug too, since a request times out after 2 s, before the read of the witnesses gives up | That script, and a bug that also gives up at once |

## cargo-mutants

Version 27.1 first refused the whole workspace, because its parser does not take `..=0x7f` inside a slice pattern. One pattern was rewritten.
Its `test_workspace` setting then still built the baseline for one package, which lacks the tests' feature, so the configuration passes `--workspace` itself.
On a diff of `time_lock.rs` it made seven mutants, and the tests of time locks caught all seven, in under five minutes of a busy machine.

## Programs that clear the environment

The command line's tests and the independent check both start nodes with an empty environment, and so must pass `PLANTED_BUG` on. We remembered the first and forgot the second: the check passed with `no-gate` chosen. Once it passed the variable on, it found P1 broken 259 times.

## The last run

At `960d6e64`, with the bugs that other changes had added meanwhile, all 132 listed tests of 120 bugs caught theirs.

## The run for 0.10.0

At `c86d8647`, 271 of the 274 listed tests caught their bug. In each of the other three, a guard of this release had come to hide the one that the test was written for, while the test went on passing.

| Bug | What hid it | What catches it now |
|---|---|---|
| `witness-acks-before-sync` | The second round of a rotation. It syncs too, and it gave a quick disk the time to finish the first sync | The bug is planted in both rounds, and the test also runs with slow disks. The planting alone was not enough |
| `key-leaves-in-a-freeze` | The leader's check of a committee that has a stamp | The bug is planted there too |
| `timelines-hash-no-epoch` | The hash of opens, which also covers proposals. So the two rival proposals told the timelines apart | The test makes both proposals before the fork. Without the epoch in the hash, an abandoned approval then stands, so that guard is still needed |

Each of the three now fails with its bug and passes without it.

## The run for 0.11.0

At `9a8eecaf`, 371 of the 378 listed tests caught their bug. Later defences hid the other seven. None showed a bug of the product, and no guard has become needless, since each defence leaves a case open.

| Bug | What hid it | The case that catches it now |
|---|---|---|
| `timelines-announce-no-change`, `timelines-read-announces-nothing`, `timelines-never-save-a-mark`, `leased-expiry-leaves-no-trace` and `early-seal-is-shown-unannounced` | [The census](../consensus/bugs/y205-a-copy-only-extends-the-original.md). The copy ran for ten seconds, and the first census is due after five. That shows a fork whatever the original has stored | The same drills, with a copy that stops one second after its rotation. Under each bug that copy wins |
| `expiry-is-not-witnessed` | Leases are taken ahead, so the test's expiry lay within one and never reached this guard | The shard is cut off from the fleet. Its first lease is never witnessed, so it takes no second. Under the bug, a decision past that lease reads `expired`, and is approved after a rollback |
| `a-copy-passes-for-its-original` | The note of progress beside the node's list of peers. The old directory has fewer records than it names | The same move to new disks, with those notes deleted. They are not synced, so a power cut can lose them |

The seven old tests stay as they were, since they now show that the defences work together. The list names the new ones in their place, and each of those fails with its bug and passes without it. Only these seven bugs were run again.

The census and the note each have planted bugs of their own, which were caught. So a new guard that is well tested can still blunt the tests of older ones, and only a full run shows that.

## The run before the release

At `3f9d82ae`, all 384 listed tests ran, and 383 caught their bug. [K12's fix](../clients/bugs/k12-a-retry-undid-a-withdrawal.md) hid `stop-frees-the-reference`, since a withdrawn decision now keeps its reference too, until a rotation. Its test now also retries after a rotation, and catches it. At `ca8d757d`, after the last fix, all 384 ran again, and each caught its bug.
