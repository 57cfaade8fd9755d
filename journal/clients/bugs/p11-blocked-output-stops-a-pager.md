# P11: An output that nobody read stopped a pager

**Found by** a model tester, as a lead. It was then reproduced on real processes.

**How it showed.** With its output on a full pipe, `watch -- PROGRAM` never gave the program its alarm.

**Cause.** [C4](c4-closed-terminal.md) let a pager outlive a write that fails, but not one that blocks. It prints before it pages, on one thread.

**Fix.** With a program, each output is written by a thread of its own. A write is awaited for a second, so a healthy log is still written before the state is saved. The program's own output goes the same way.

**Test.** `alarms::a_pager_and_its_program_go_on_while_nobody_reads_their_output` failed without the fix.

**Cost.** A pager's log loses what is past 10,000 unread writes, or is unread when it exits.
