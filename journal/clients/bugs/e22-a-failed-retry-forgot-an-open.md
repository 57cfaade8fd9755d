# E22: A retry that failed on its own machine forgot an unsettled open

**Found by** a tester, a model that did not write the code.

**How it showed.** `decision open --cluster FILE` lost its answer. The user pasted the suggested `quorate submit`, which lacked that option and exited with 2. The job's next run then made a second decision.

**Cause.** The note of the open was deleted after any error but a missing answer, and making the client was among those errors.

**Fix.** The client is made before the note is touched, so only the service's answer can end it. The message says to use the same cluster. This costs nothing.

**The other clients.** Rust's session is the same code. By reading, Python and TypeScript do not have the mistake: the core records its doubt before it sends, and a local error returns without removing that.

**Test.** `a_retry_that_never_reaches_its_shard_leaves_an_open_unsettled` in [`verdicts.rs`](../../../crates/quorate/tests/users/verdicts.rs).
