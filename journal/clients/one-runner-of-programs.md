# One runner for every program of a user's

A program is followed as a tree of processes, and not by its pipes.

## The problem

There were five ways to run a user's program, and each had a different part of the job.

| Program | Ended when | Its children at a timeout | Its children when we are killed |
|---|---|---|---|
| A payer for each payment | It exited | Killed | Killed by the guard |
| A long-lived payer or policy | Its output closed | Killed | A payer's were killed |
| A policy for each decision | Its output closed | Left | Left |
| A pager | It exited | Left | Left |
| A signer command | Its output closed | Left | Left |

A tester killed a long-lived payer that had started a tunnel. The tunnel held the pipe, so the executor paid nothing more and stayed healthy. A policy whose `curl` hung left one behind at every retry.
As process 1 of a container, a daemon inherited every orphan and waited for none.

## The design

`quorate-programs` has one type, `Tree`, which is the executor's old session with two changes. The first process's exit decides when a program has ended, and dropping a tree ends all of it.
The signer and the watch now start a guard too, since Ctrl-C no longer reaches a program that leads its own session.

| Question | Chosen | Not chosen, by reasoning |
|---|---|---|
| Output after the exit | It is read until it closes, or for one second | To take only what is in the pipe would lose the answer of a script that has `exec > >(tee log)` |
| A child that may not be killed, as under `sudo` | Only the executor waits for it, since it could still pay. The others end it on a thread | If a pager waited, one hung program would silence every later alarm |
| Process 1 | It runs the same command line as its child, passes on signals, and waits for any process | Waiting for any child inside the daemon would take exit codes from the runtime that waits for the programs |
| A signer command | It stays in our session, and its descendants are found by their parents | A session of its own has no terminal, and the docs promise one for a PIN |
| A cgroup for each program | | It would also hold programs that detach, but needs a delegation that few containers have |

The cost is that a policy or a pager can no longer open `/dev/tty`.

The executor and the signer also stopped when nobody read their standard error. As daemons they now write it as the watch does, on a thread that drops what does not fit. The signer's standard output still waits, since it is the record of its votes.

## Tests

Each test in `crates/quorate/tests/users/programs.rs` fails with the binary from before the change.
The tester's scripts for the dead payer and for [reading ahead](reading-ahead.md) each make a second state for one committee, which the executor now refuses. Copies that say this is meant pass.
