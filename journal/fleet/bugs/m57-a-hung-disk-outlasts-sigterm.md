# M57: a node with a hung disk outlasted SIGTERM

**Found by** a model tester, on real processes, with a file system whose syncs never returned.

**How it showed.** The node had not exited 18 seconds after SIGTERM. The manual allowed about 14.

**Cause.** Every step of a planned stop had a limit but the last, which waits for the writes that are under way.

**Fix.** Ten seconds after it has stopped serving clients, the node exits with code 1 and says why. Nobody was told of those writes, so this is no worse than a crash.

**What it cost.** A disk that is merely that slow now makes a planned stop exit with 1.

**What is left.** The kernel keeps a process while one of its threads is in a wait that cannot be interrupted. And by reading, a node never sees the signal if its loop itself hangs in the file system.

**Test.** `a_node_whose_syncs_hang_stops_when_it_is_told_to`.
