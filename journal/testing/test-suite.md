# A suite that is quick and steady on two cores

> How the suite stays quick and steady on two cores.

**Decision:** let tests that wait overlap, make the models cheaper without making them smaller, and find flaky tests by running them
again and again on starved cores. No limit, seed or workload was changed for it.

## The problem

The suite took about 650 s on two cores. Timing each test program showed two kinds. Those with real processes mostly wait: one took 56 s
for 7 s of CPU, because a checkpoint and a scrubber's pass come every 30 s. The models and the simulator use every cycle that they get.

## What was tried

All times are from a shared machine, so they rank the options and no more.

| Option | Result |
|---|---|
| Four tests at a time in place of two, and a light run of the bench beside a heavy one | The bench's tests fell from 164 to 102 s, and the cluster's from 91 to 53 s. Kept |
| One program for eight files of tests that wait. Cargo runs programs in turn, so only tests within one overlap | 135 to 80 s. Kept. The runbook's tests stay apart, since they hold fifteen nodes to a promise of 10 s |
| Optimise the restart model fully | 18% less CPU. Kept |
| Also use mimalloc there, and offer no step twice where claims are off | 204 to 113 s of CPU in all. Every exhaustive run has the same count of states as before. Kept |
| The same for the simulator | Not tried: its profile is flat, with 13% in all of libc |
| Shorter timers in the nodes of tests | Not tried: the tests would no longer run the shipped settings |

In a fresh clone on two cores of that machine, `cargo test --workspace` then ran its 817 tests in 512 s. The cold build before it took about 2,400 s of CPU.
The profile optimises macros and build scripts as fully as other dependencies. Sparing those was not tried.

## Flaky tests

The programs with real processes ran in loops on one and on two cores, while the machine's load average was 40 to 160.

| Failure | How often | Cause | Fix |
|---|---|---|---|
| A signer waited for ever after `cluster remove` | On idle cores, and not on busy ones | The fleet was replaced before the signer had read one map. See [trust.md](../clients/trust.md) | Removed nodes stay up for two seconds, and the test's reads have a deadline |
| The abuser's report had no trespasses | 6 of 17 runs | Its floods share two threads with the task that trespasses, which got no answer in a run of 3 s | It trespasses once, and awaits the answer, before the floods |
| A killed node found its port taken | 1 of 17 runs | Clusters share a cursor of ports only if they share `TMPDIR` | The bench's tests, which each have their own, now share one cursor. Clusters under another `TMPDIR` can still collide |

The first shows that a slow machine is not the only hard case. The guess had been that the tests with a fixed allowance would fail
first: a rolling restart whose handovers get 1 s, reads within 10 s of a disaster, and a run that starts in 6 s. None of them failed.
