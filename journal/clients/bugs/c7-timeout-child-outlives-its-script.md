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

**Left.** A child that founds a session of its own and loses its parent, as a daemon does, is out of reach. Only a cgroup would hold it, and that needs privileges.
