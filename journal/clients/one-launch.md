# One launch for every program

> A daemon's child closes the daemon's files first, and the program's own process makes the last check just before its exec. That ends three hangs (Z58) and a payment after a freeze (Z52).

## The problem

The launch ran inside the standard library's `spawn`, which blocks until the child has closed a socket, and an exec closes that last. Two kinds of bug came from this.

- Whatever stopped a child before the exec stopped the daemon for good, since the daemon passes SIGCONT on only after `spawn` has returned. [Z58](bugs/z58-the-executor-hung-for-good.md) has three ways to hang.
- The permit was checked before the fork. Three processes then closed the state's files, and a close waits for a volume that has stalled. [Z52](bugs/z52-a-payment-after-a-stalled-volume.md) paid 3 s after a freeze.

## Options

| Option | Verdict |
|---|---|
| The testers' three patches: a pipe on which the program waits, a handler for SIGCHLD, and a thread that relays SIGCONT | They took 29 hangs in 3,873 tries to none in 4,155. But the first adds a wait after the permit's check, which widens Z52, and the third looks through `/proc` for the child. We kept the pipe |
| Start the program on an empty pipe, and write its line only if the permit still holds | A payer that ignores its input would still run, and so would a script that does not check `read`. It also loses the rule that a program has its whole line even if the executor dies |
| A keeper that is this binary, run again | It would be safe Rust, but costs an exec of the whole binary for each payment, and the crate could not be tested without it. Judged by reading |
| A timer by which the child resumes itself | SIGSTOP discards a pending SIGCONT, and whether the timer then fires again depends on the kernel. Judged by reading |
| No stand-in | `kill -9 $PPID` would then kill the keeper and free the payer's children, and the manual promises that such a signal reaches the daemon. It stays |
| **The child lets go first, and the launch has its own exec** | Chosen |

## The design

[`launch.rs`](../../crates/programs/src/launch.rs) serves payers, policies, pagers and the guard.

1. The child blocks every signal, and closes all files but a few pipes and those that the daemon itself inherited. It is still one process in the daemon's group, so whatever stops or resumes the group does so to both. `spawn` returns here.
2. The child leaves the group, and forks the stand-in and the program. The daemon waits on a pipe for the exec or its error, and sends the child SIGCONT every 20 ms. If the daemon dies, Linux sends that signal in its place.
3. The program's process waits until the other two have closed their files. It then reads the clock, and makes its exec with no file of the state's volume left to close.

The launch has its own `Command`, because the standard one cannot be asked whether its variables were cleared. A first draft that read them back from it would have given a signer's policy the whole environment.

`main` restores SIGCHLD and unblocks all signals before it starts a thread, for every command.

## What it costs

A launch has two more pipes and a few more calls of `close_range`, and the state's files are closed once where they were closed three times. A launch that takes longer than its permit now starts nothing, and the executor reads the committee again. Nothing changes for nodes, so a fleet's size and its regions do not matter.

## What is left

A pause between the last look at the clock and the exec, or a payer whose own file loads slowly, still starts late. To the executor, that is a payer that has started and is slow.

The daemon resumes only the keeper. If an outsider stops the stand-in before that has closed its files, the launch waits until he resumes it. To signal the keeper's whole group could undo a stop that a quick payer has just sent.

A tester compared 28 launches with 0.10.0's, in variables, signals, path and exit codes, and made 2,519 payments under 51,009 pauses of the group. The one difference was that the payers' lock had moved from descriptor 20 to 10, which a script's `exec 10>` would close. It is now 40.
