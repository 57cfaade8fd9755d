# U2: An executor with many holds could never pass a gap under a rate

**Found by** a tester of this release's fixes, a model that did not write them. It came with the fix for T19, and was never released.

**How it showed.** With 300 holds and `requests_per_s = 50`, the run with `--once --allow-gaps` exited 3 every time, so nothing was paid again.

**Cause.** That run fetches every held approval's certificate, 64 at once, and gave up at the first `limit_reached`.

**Fix.** It fetches them through `Client::outlasting_limits`, as the watch does.

**Test.** `executor::state::a_leave_to_pass_gaps_outlasts_a_rate_that_its_holds_pass`.

**Cost.** None.
