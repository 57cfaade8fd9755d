# A19: `cluster stop` exited with 0 beside a node that a service manager ran

**Found by** a tester, a model that did not write the code. It ran three nodes as the shipped unit does, and followed "Replacing a disk" on each in turn.
Every step exited with 0, the status said `healthy`, and after the next restart all 20 approvals were gone.

**Cause.** `quorate cluster` knew a node only by the lock on `node.pid`, and took a node with no such lock for stopped. The runbook then deleted the data of a running node, which serves on from its open files until its next scrub.

**Fix.** Whatever stops nodes then looks at the lock of each data directory, and fails while that is held. It waits five seconds first, as a dying node lets go of its pid file before its data.

**Not chosen.** `cluster status` still lists only the processes that `cluster` started. Looking at a lock means taking it for a moment, and a status that is polled could then make a starting node exit.

**Test.** `processes::a_node_that_a_service_manager_runs_is_not_called_stopped` fails without the check. The tester's script now stops at `cluster stop`, which exits with 1, before it deletes anything.

**Cost.** `cluster down` and `cluster remove` fail in a directory whose nodes a service manager runs, until those are stopped.
