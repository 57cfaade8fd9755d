# M89: `--trust-disk` by root kept the node from starting

**Found by** a model tester, on real processes. `--accept-empty` had the same fault in 0.8.0.

**Cause.** The command left files that only root could read, and the node runs as another user.

**Fix.** Every option that changes a stopped node refuses root if the node's files are another user's. To hand over each new file would have had to reach into the stores.

**Cost.** A script that runs those options by `sudo` must name the user.

**Test.** `root_writes_nothing_for_another_users_node`, which needs root.
