# T24: `executor --once` exited with 0 when it was stopped

Found by a tester, a model that did not write the code.

**How it showed.** SIGTERM after one payment of ten, and exit 0.

**Cause.** A signal is a daemon's ordinary end, and `--once` shared that path.

**Fix.** With `--once` it exits with 10, partly done.

**Test.** `a_single_run_that_is_stopped_does_not_say_that_it_is_done` failed on the old binary.
