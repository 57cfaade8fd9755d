# When a keeper is killed

> The executor is now a subreaper too, and ends what a killed keeper leaves. A payer's processes inherit a lock, so no executor starts beside one that survived both. A survivor that has also closed the lock's file was left (C7).

## The problem

A [keeper](a-keeper-for-each-program.md) is a process of the payer's own user. Once it was killed, a detached child went to process 1, and could pay after its payer had failed. We had called that an act of intent, and [a second reader](../testing/what-gave-way-in-0100.md#a-later-reading) asked for a test.

By reading, it needs no intent. A keeper is a fork of the executor, so it looks large to the kernel when memory runs out, and `pkill -9 -f` matches both by one command line.

## Options

We built the last two, and judged the others by reading.

| Option | Verdict |
|---|---|
| A cgroup | It must be delegated, which few containers do. A process of the same user can then move itself out again |
| A namespace of process ids | It alone leaves no survivor. But it needs a user namespace, which many containers forbid, and in which `sudo` and `kill $PPID` stop working |
| Forbid the signal, with seccomp or Landlock | Both take `no_new_privs`, which stops `sudo`. Neither stops a kill from outside |
| A second keeper above the first | It costs a fork for each payment, and whatever kills one kills both |
| Programs inherit the state's own lock | A successful payer's agent would keep every later executor out |
| **The executor as a subreaper** | It covers a keeper that is killed alone, whatever the child has shed |
| **A shared lock for each program** | It covers a keeper that is killed with the executor, also if the guard is |

## The design

[An earlier entry](bugs/c7-timeout-child-outlives-its-script.md#a-subreaper-that-was-tried) had refused the daemon as a subreaper, since it cannot tell whose orphan it has. As a last resort it need not know. It ends orphans only when a failed program's keeper died of a signal, and then ends all that are no older than that keeper. That can take an agent which another payer started meanwhile. A payer that was ended by mistake fails and is run again.

The search is over once the executor has no such child, alive or dead. The dead count because a process can fork and exit during a look at `/proc`. The executor also adopts the helpers of payers that have succeeded, so a thread collects the dead each second.

Each program opens the lock's file anew. So the executor can lift that one lock when the program succeeds, for all who have inherited it. Each launch costs an `open` and two `flock` calls more, beside three forks. We did not measure that.

Signers and watches are no subreapers. They pay nothing, and they also start key commands, whose exit codes the collector would take.

## Tests

[`keepers.rs`](../../crates/quorate/tests/users/executor/keepers.rs) has four, and two planted bugs take the two cures out.

Our first test of the lock killed the keeper and the executor with one command, and failed in 2 of 20 runs on a busy machine, since the next executor started. We took it that the guard had found the child below a keeper that had yet to die, and had rightly ended it. The test now waits for that death.

## What is left

A child escapes if its keeper and the executor are both killed, and it has left its session and closed the files that it inherited. A daemon that is started through Python's `subprocess` does the last two. The next executor then sees nothing of it. A namespace would cure that where one is allowed, so it is not past the bounds, and it stays in the known issues. A container or a systemd unit ends such a child.

**Since.** It is mended by [a record of each try](a-record-of-each-try.md).
