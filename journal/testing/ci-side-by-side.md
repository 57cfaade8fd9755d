# CI that builds once, and runs its stages side by side

> From 42 to 47 minutes to under twelve, with no test dropped.

**Decision:** one build serves every stage. Stages run side by side, each with its own log, and the Rust tests run under nextest with no retries.

## The problem

CI took 42 to 47 minutes on 32 cores, and most of the cores were idle for most of that time. Each stage waited for the last, and Cargo ran 49 test programs in turn.
Two stages rebuilt the workspace, because each selected other features. One test took 4.2 minutes by itself.

## What was changed

The gains of single changes are from a review of 0.7.0 on a busy 32-core machine, one run each. They rank the changes and no more.

| Change | Gain by itself | Commit |
|---|---|---|
| Macros and build scripts are not optimised in the dev profile | The binary's build fell from 1,599 to 1,183 CPU seconds | `f255d80a` |
| nextest runs all Rust tests as one pool | The command line's tests fell from 13.7 minutes to 4.2 | `d5903b5e` |
| pytest runs eight at a time | Python's tests fell from 6.1 minutes to 2.0, and the audit's from 6 to 1 | `d5903b5e` |
| Every stage calls `.ci/build`, with the same features | Two rebuilds, 3.4 minutes, are gone | `d5903b5e` |
| The longest test is eight tests, which cover the same writes | It had set the floor of 4.2 minutes | `e6ac4530` |
| Lints have their own target folder, and start at once | They no longer wait for Cargo's lock | `d5903b5e` |
| Stages that only compute run under `nice` | Not measured alone | `bfd477b7` |

## Options that were not taken

- **Keep `cargo test` for the README and nextest for CI.** Then the README's command would not be the one that CI checks. `.ci/test` is both.
- **Retries, which nextest offers.** They would hide the faults that these tests exist to find.
- **A mutex between heavy tests, as before.** Under nextest each test is a process, so a mutex does nothing. `threads-required` says the same to the runner.
- **`parallel` or `make -j` for the stages.** Either would be one more thing to install. The shell's `wait` does it in forty lines, and prints failed stages last.

## What went wrong

- A shell without job control starts background stages with SIGINT ignored, and children inherit that. The tests of Ctrl-C failed until `stages.sh` turned job control on.
- At a load of 340 to 700, a Python test failed because its client had a timeout of 3 s for all calls, although only some were meant to time out. Only those have it now (`90dddb8c`).
- In that run `a_running_node_hands_over_its_shards_and_then_serves_nothing` failed once: `fleet remove` "did not wholly succeed", and the harness had dropped the reason.
  It passed 60 times of 60 on one starved core, so a stalled disk is a guess and no more. The harness now prints the command's output.
- The test of time locks demanded a veto that chance had to supply. The workload now scripts one (`veto_every`).
- On a fresh Debian, `.ci/test` failed one test, which needs Prometheus. Only `.ci/run` had installed it, so no run of CI could show that. `.ci/setup` now does.
- That fresh Debian was a chroot with its own `/tmp`, and so its own cursor of ports, on the same loopback as a run of CI. When one cursor passed the other, two tests of CI
  failed with "Address already in use". Runs that share a loopback must share their temporary folder.

## Checks

With each stage replaced in turn by a script that fails, `.ci/run` failed eleven times of eleven, and its last line named the stage. If the setup fails, no stage starts.
That tests the runner alone. Real faults have failed `test`, `python`, `lint` and `measure`. None has been planted in the other stages.

On a minimal Debian 12 with only Rust and a C compiler, pinned to two cores of a busy machine, at `3d6dcade`, the demo built and ran in 14 minutes.
`.ci/test` took 58 minutes, of which 29 were tests, and 1,962 of 1,966 passed. One failure was on every machine at that commit, one was Prometheus, and one the clash of ports.
The fourth runs a daemon as process 1, and the kernel gives a chroot no user namespace. That run has not been repeated.

Under a load of 200 the console's test of Back and Reload once found the page scrolled by 339 pixels, and not 415. It had looked before the banner of alarms, which is 76 high, had loaded.
With that read delayed by 1.5 s the same figures came at will, and the reader's place was right both before and after. The test now waits for the whole page, and makes the same assertion.

Two more tests were wrong, and were replaced. A [second reader](checking-vouching-and-ticks.md#the-changed-tests) found both as strict as before.

- `a_thaws_life_begins_after_its_check` assumed six reads under a rate of one a second. The service now judges a thaw, so the command makes four. The test counts the reads, and demands the same of each.
- `all_fifteen_lose_power_and_one_is_revived` verified chains against the keys in a file from before the revival, so it failed whenever the revived node gave the receipt. It now follows the roster's history, as the library's readers do.

## A port that browsers refuse

A test of the page once failed with `ERR_UNSAFE_PORT`, because it had drawn port 6665 from a range of 3,000 to 9,900. It now draws from 6,700 on, above that block of Chromium's list.
The same list has 10,080, which a local cluster could give to a node, and so to its console. Local clusters now skip it.

## A real failure in every stage

At `2d1b6878` we planted one real fault for each of the ten stages after or beside the build, all in one run. It exited with 1, and its last lines named all ten.

| Stage | Planted |
|---|---|
| test, audit, python, typescript | A failing test |
| lint | A warning of clippy's, in a test |
| measure | A misplaced import |
| console | A failing test. ESLint refused it first, so this shows only the stage's lint |
| deploy | An alert that cannot fire. A test of the Rust suite that runs Prometheus failed too |
| chart | A template that does not render |
| old-clients | An assertion that was turned round |

A second run had a type error, and exited with 1 after `build` and `lint` had failed. That one stage's failure is enough by itself was shown with stubs, and twice by accident: once by `test` and once by `typescript`.

## A demo whose node did not start

`an_interrupted_demo_cleans_up` failed once, because one node refused connections for 30 s. The demo had deleted that node's log, so the cause is inferred and not shown.
Both tests of the demo set `TMPDIR`, which gave them a cursor of ports of their own, at a random place. Another test's cluster could then be given the same port. They now link to the shared cursor.

## Release 0.8.0 on two cores

A minimal Debian with only Rust and a C compiler ran the README's commands at `b63dce23`, on two cores of a busy machine. The demo passed after 19 minutes of building. `.ci/test` installed what it needed, and built for about 40 more.

Fifteen tests then failed at once, by our own fault. To avoid the clash of ports above, we had mounted the host's cursor into that system. Just those tests make a hard link to it, which cannot cross a mount.
We stopped the run, updated the clone to the release's code, and rebuilt it on ten cores to save time. With a loopback of its own and no such mount, all 2,159 tests passed on two cores in 33 minutes.

## What was built needlessly, for 0.10.0

A cold run built three old releases, and now builds only 0.9.0. That build used to wait for today's, although it needs nothing of it. It now starts at once, under `nice`. We could not time either change on a quiet machine.
So each stage's verdict now also gives its CPU time, which depends less on the load. The build took 3,213 s of it on a busy machine.

We looked at the other builds, and kept them:

- The lint stage checks the program a second time without the tests' features. That is the only check of what a user builds.
- The independent check and Python's stage both install the extension, but share its target folder.
- The last release could reuse some of today's dependencies. But it would have to share their folder, and would then hold Cargo's lock and overwrite `target/debug/quorate` while tests run it.

The check of [planted bugs](bugs-planted-in-the-source.md) uses the tests' build. CI does not run the bugs themselves, which takes about three minutes on six jobs, because a test with real processes may miss its bug on a slow day.
