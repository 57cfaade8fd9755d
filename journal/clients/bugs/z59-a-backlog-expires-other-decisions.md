# Z59: a signer's backlog lets another committee's decisions expire

> Open. A decision that has become late waits behind the timely ones of every committee. This is a regression of 0.10.0.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One signer served seven committees, of which six had a backlog of day-long decisions. The seventh opened four that lived for 24 s, and its policy took 6 s to approve each. All four expired unsigned in 5 runs of 5, while the signer signed about 800 others. The signer of 0.9.0 approved all four in 9 to 12 s. That breaks I.

**Cause.** By reading, a decision is [late](../slow-keys.md) after a quarter of its life, and its time with the policy counts. It then gets a turn only when nothing timely waits. All committees share that queue, and a day-long backlog stays timely for six hours. So an opener chooses its own priority. With lives of two seconds, half a second is enough.

**Cures.** None has been tried. Lateness should order only one committee's decisions, and the committees should take turns.

**Test.** `a_late_decision_waits_for_no_backlog_of_another_committee` in [`open_bugs.rs`](../../../crates/quorate/tests/users/open_bugs.rs). It goes by the order in which the policy is asked. It is expected to fail.

The same report had `signer --once` time out behind its own downloads. That is [V23](v23-a-single-run-fetched-everything-at-once.md). Its first case now passes on real processes, but [mixed sizes still fail](y113-a-single-run-floods-its-link-after-small-decisions.md).
