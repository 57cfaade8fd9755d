# C4: a pager whose terminal had closed died at its next event

**Found by** a tester of the work towards 0.4.0, a model that did not write the code.

**How it showed.** The watch survived SIGHUP, looked well, and exited 1 at the first event without running the program. A full log disk did the same at every restart.

**Cause.** A failed print was fatal, and came before the delivery. The earlier fix for SIGHUP was tested with the signal alone, and not with what sends it.

**Fix.** With a program, a failed print is ignored. Two more paths led to the same silence. The program inherited the dead output, so one that prints would fail for ever:
it now writes to a pipe, which the watch copies to standard error. And the state is often on the log's disk: a pager that cannot rewrite an existing state says so and goes on, which can only repeat alarms.

**Test.** `a_pager_and_its_program_outlive_an_output_that_fails`, in `users/alarms.rs`. The failed save has no test.

**Cost.** The program's output is never a terminal, and its last line may be lost if the watch exits at once. An output that blocks, such as a pipe that nobody reads, still holds the watch.
