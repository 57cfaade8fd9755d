# T27: the Rust client on a slow link, and behind a tunnel

Found by a tester, a model that did not write the code.

**How it showed.** On 5 Mbit/s an executor paid none of 6,000 approvals. Behind forwarded ports, after rolling restarts, one dead node stopped it.

**Causes.** A node counted as silent until a whole batch had come, and a page that passed its deadline on the way was asked for again, behind its own copy.
And the roster's address replaced the cluster file's for good when a node was down.

**Fix.** Each piece of a batch is progress, and a page of the feed does not expire while pieces are arriving. The two addresses are tried in turn.

**Tests.** The two in `client/src/dispatch/tests.rs`. They use the new functions, so they could not be run on the old code, and they do not cover the dialer's noting of pieces.
Both scripts failed before, and pass. The slow one passed narrowly, once: 6,000 in 127 s of its 130, with a debug build on a busy machine, and the link carried 58 MB for about 28.

**Cost.** A read of the feed can outlast its deadline. A node with two addresses is found at every second try.

**Left.** Some pages still come twice on a full link, and the live epoch is slow behind them, so payments wait.
