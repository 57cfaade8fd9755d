# `cluster start` took a dying node for a running one

> The command now asks the kernel and the node whether the process is ending, and waits for it if so.

**How it showed.** A test of full disks killed its nodes and started them again. One was slow to die, so the command did nothing for it, exited with 0, and left it down. A planned stop can take ten seconds, and did the same.

**Cause.** A locked pid file meant a running node. The command gave that lock half a second to go.

**Fix.** A process is ending if it is a zombie, if a fatal signal waits for it, or if it has a thread named `stopping`. A node gives its stopper thread that name when it takes the signal. The command waits for such a process, and then for the lock of its data directory.

| Option, weighed by reading | Verdict |
|---|---|
| Wait longer | Every `cluster up` beside running nodes would wait that long, and it is still a guess |
| Ask the node over HTTP | A node that is paused, starting or overloaded does not answer either |
| A file that the node writes as it stops | The stopper must not touch a disk that may hang |

**A wrong guess.** I took a paused node to keep a later signal waiting. But if both signals are sent at once, a thread can take the second and be paused before its handler runs. The test failed so in 4 of 20 runs on a busy machine. The command now resumes the nodes that it is given by number.

**Left.** The half second stays, for the moment between a signal's delivery and the new name. A node that is paused in that moment, and is not named, passes for a paused one. A node of 0.9.0 never sets that name.

**Test.** `start_waits_for_a_node_that_is_still_stopping_and_starts_it_again`.
