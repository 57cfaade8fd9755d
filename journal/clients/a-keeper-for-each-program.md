# A keeper for each program

> Each program runs below a subreaper, so no child can hide from its daemon. A stand-in parent keeps `kill $PPID` working. The marks in the environment and in `ulimit -x` are deleted (C7).

## The problem

A payer's child that founded a session and lost its parent was found by two marks that it inherited. It could shed both, and then finish a payment after its payer had failed or been skipped.

## Options

| Option | Verdict |
|---|---|
| A cgroup for each program | An unprivileged program needs one that is delegated to it, which few containers give. It would need the marks as a fallback. We did not try it |
| A namespace of process ids | `unshare -Urpf true` works on our machine. But without privileges it takes a user namespace, which by their documents many containers forbid, and in which `sudo` cannot work. `$PPID` would be 0, so `kill -9 $PPID` would kill the payer's own group |
| A subreaper as the program's parent | [It was tried before](bugs/c7-timeout-child-outlives-its-script.md#a-subreaper-that-was-tried). `kill -9 $PPID` then hit only the subreaper |
| The same, and the daemon kills itself when its subreaper is killed | The orphans would be free by then. An ordinary detached child, which the marks had found, would outlive that line of shell |
| **A subreaper, with a stand-in between it and the program** | Chosen. It takes no privilege |

## The design

The daemon's child becomes the *keeper*, and forks the *stand-in*, which forks the program. The stand-in passes on each signal that it can catch, and reports the program's status through a pipe. The keeper sees it killed, stopped or continued, and does the same to the daemon.

To end a program is to kill all that is below its keeper, parents first, until the keeper has exited. It exits only when it has no child, so no race with a fork can leave one. When a program succeeds, the daemon kills just the keeper, and a detached agent runs on as before.

Two details were found on paper:

- The keeper closes the pipe only once it has collected the stand-in. Otherwise each payment would leave a zombie in a container whose process 1 collects none.
- If a payer stops its parent and an operator resumes the daemon, the stand-in is still stopped. So the daemon passes SIGCONT down.

## What it costs

Each program takes two more forks and two more process ids. They share the daemon's memory until it changes, so a long-lived program's keeper can come to hold one copy of the daemon as it was at the start. Closing the inherited files takes `close_range`, and so Linux 5.9. Neither process may allocate, so they are about 60 lines of unsafe calls.

## What it does not do

A process can have another service do its work, which is [past the bounds](../../docs/promises.md#a-payer-that-fails). A keeper can also be killed, and [a later entry](when-a-keeper-is-killed.md) deals with that.

## Tests

`so_does_one_that_sets_a_lower_limit` was expected to fail, and now passes. `so_does_one_whose_payer_kills_the_executor` is the case that needs the stand-in. The older tests that signal `$PPID` are unchanged.

## Two bugs after it landed

- A process whose first thread had ended reads as dead in `/proc`, and so was never killed. It now counts as running while it has another thread. A tester found that.
- A program that stopped and continued its parent, and then ended at once, could leave the daemon stopped for good. Linux reports only the exit of a child that was continued and has since exited, so the keeper never passed the continuation on. It now does so at that exit. A test hung on this once in a full run, on a busy machine.
