# T17: one `limit_reached` ended a watch

This is the watch's part.

**Found by** a tester, a model that did not write the code.

**How it showed.** A burst by another user of the credential made the pager exit with 3. A key with 400 committees passed its rate by its own first reads, at every start.

**Cause.** Every refusal was taken for final.

**Fix.** To retry the step would not do: a survey that needs more reads than the rate allows would start again for ever. So each read is retried, with pauses, for up to a minute
(`Client::outlasting_limits`, and `patience_with_limits_s` in Python). After that the command notes it and goes on, as does Python's iterator.

**What failed.** My first version left the reads of an alarm's details impatient, and the test's alarm came without its proposal. They now wait too, within their 5 s.

**Tests.** `a_pager_keeps_to_a_rate_that_its_first_reads_would_pass` in `users/alarms.rs`; `test_a_watch_outlasts_a_limit_that_refuses_every_other_read` in Python.

**Cost.** A watch says nothing of a limit for its first minute.
