# C7: a dead script left its `timeout` child paying

Found by a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** A script ran `timeout 60 sh bank.sh`, and was killed. The retry ran beside the first copy, and `executor skip` returned while that went on to pay.

**Cause.** `timeout` founds a process group. The executor found such groups through their parents, and a dead script is nobody's parent.

**Fix.** Each program leads a session, which `timeout` keeps, and the executor and its guard end the session.

**The tester's lead: a program that ran with no id.** The line was written to a pipe after the start, so an executor that was killed in between left a program with
an empty input, which its guard might not yet know of. That cause is by reading. Now the line is in a memory file before the start, and the child tells the guard of itself
before it runs the program. The guard knows it by a serial number, since a failed start gives the executor no process id to take off the list.

**Tests.** `a_script_that_dies_above_a_timeout_leaves_no_child_to_pay` and `a_program_has_its_whole_line_without_any_more_help_from_the_executor` failed on the old binary.
No test kills the executor in the instant between the start and the guard's message.

**Cost.** One `unsafe` call, `pre_exec`, since `Command::setsid` is not stable. With it each payment forks, where it used `posix_spawn`; the rate was not measured again.
A program has no terminal, and that of a single payment reads a file, not a pipe.

**Left.** A child that detaches itself is found by [two marks](e46-a-payers-child-outlived-the-executor.md). One that sheds both escapes, and `so_does_one_that_sets_a_lower_limit` is expected to fail.

## A subreaper that was tried

We built a *keeper*, in about 60 lines. The child that a daemon starts leads the session, makes itself a subreaper, and forks the program. It sends the program's status through a pipe, and stays for as long as it has children. To end a program was to kill all below its keeper.

That found the child, and the test above passed. But of the 75 tests of programs, alarms and streams that we ran, one failed and one hung. In both, a program ends its daemon with `kill -9 $PPID`, and that now hit only the keeper.
We had foreseen this for other signals, which the keeper passed on. But no process can pass on SIGKILL or SIGSTOP. So a payer that halts the executor in this way, as it can under 0.8.0, would count as failed and be run again, and the other payments would go on.
That would trade a wrong payment that takes a deliberate change of an unused limit for one that takes a common line of shell. We took it out.

By reading, a keeper would also hold a copy of the daemon's memory for as long as its program runs, unless it ran the binary anew for each payment.

Linux gives an orphan to its nearest living ancestor that is a subreaper. So there are only three other places for one, and we judged those by reading.

| Subreaper | Fault |
|---|---|
| The program itself | It is dead in this very case. A long-lived one would also gather zombies that it never started |
| The daemon | It cannot tell whose orphan it has got, so it would kill another payment's transfer or a shared agent. A SIGKILL frees them all |
| A parent of the daemon | It cannot tell either, and it is then the process that a supervisor kills |

This is no proof that no fix exists. A second reader named two cures that we have not tried. The daemon can see its keeper killed or stopped, and could do the same to itself. And each program could have a namespace of process ids, which takes no privilege where user namespaces are allowed.
A container or a systemd unit already ends every child with the executor.

## Why it is now past the bounds

The harm of a child that runs on is that a transfer completes after its payer has counted as failed, so that a retry pays twice or a skip comes too late. No supervisor of processes can end that harm. Take two executions:

1. The payer reads its line, does nothing, and exits with 1.
2. The payer reads its line, puts an order in a bank's queue, and exits with 1.

The executor sees the same in both, and no process of the payer is left in either. The first needs a retry, or the payment is never made. In the second that retry is a second order. So a payer must recognise an id that it has had, as the manual has always asked.
A child that sheds both marks is one more way to hand a transfer on, and it takes a deliberate act.

A cgroup or a namespace of process ids would end that one child, and would make the old test pass. So the row as it was worded had a cure, on machines that allow those. We did not build it, because it changes nothing that a payer must do, and a container or a systemd unit already gives it.

`a_payer_that_failed_after_it_handed_its_transfer_on_looks_like_one_that_did_nothing` shows both executions. It replaces `so_does_one_that_sets_a_lower_limit`, which was expected to fail.

Two readers then [held that a row with a cure must stay](../../testing/what-gave-way-in-0100.md#past-the-bounds). So the hidden child is a known issue again, and its test is back beside the new one.

**Since.** It is fixed by [a keeper for each program](../a-keeper-for-each-program.md).
