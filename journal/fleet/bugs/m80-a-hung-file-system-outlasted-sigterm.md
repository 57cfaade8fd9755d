# M80: a node whose file system hung ignored SIGTERM

**Found by** a model tester, on real processes. M57's fix had left it.

**Cause.** The signal and the timer were both on the loop's thread, which hung in the file system.

**Fix.** A thread of its own takes the signal, and ends the process with code 1 after 26 s, which is longer than any orderly stop.

**A wrong guess.** That thread alone changed nothing. The kernel chose the main thread for the signal, and kept it pending while that hung. So the main thread now blocks it.

**Cost.** One more thread in each node. The exit logs nothing, since the log may hang too.

**Left.** The kernel keeps a process while a thread is in a wait that cannot be interrupted. The tester's script, which pauses a file system under load, therefore still finds the process after 40 s. SIGKILL does not end it either, and it exits with code 1 once the disk answers.

**Test.** `a_node_whose_file_system_hangs_stops_when_it_is_told_to`, which needs `/dev/fuse`.
