# Z59: a signer's backlog lets another committee's decisions expire

> A decision that had become late waited behind the timely ones of every committee. Committees now take turns. This was a regression of 0.10.0.

**Found by** a tester, a model that did not write the code, on unchanged processes of 0.10.0.

**How it showed.** One signer served seven committees, of which six had a backlog of day-long decisions. The seventh opened four that lived for 24 s, and its policy took 6 s to approve each. All four expired unsigned in 5 runs of 5, while the signer signed about 800 others. The signer of 0.9.0 approved all four in 9 to 12 s. That breaks I.

**Cause.** By reading, a decision is [late](../slow-keys.md) after a quarter of its life, and its time with the policy counts. It then gets a turn only when nothing timely waits. All committees share that queue, and a day-long backlog stays timely for six hours. So an opener chooses its own priority. With lives of two seconds, half a second is enough.

**Fix.** Each of the signer's queues goes in rounds, and a committee has one turn in each. Lateness orders a committee's own decisions, and the committees within a round. So a committee waits for at most two turns of each other one, whatever lives their openers choose.

| Option, by reasoning only | Why not |
|---|---|
| Plain turns, in the order of arrival | If an overload is spread over many committees, that is the queue of 0.9.0, in which each decision reaches the key as it expires |
| Every second turn ignores lateness | Such an overload would waste half of the key's signatures |
| Leave the policy's time out of the lateness | A wait at an earlier stage still makes a decision late, and the opener still chooses its priority |

**Cost.** A committee with much work now gets the same share of a full key as one with little. The start of a round sorts the committees that wait.

**Tests.** `a_late_decision_waits_for_no_backlog_of_another_committee` in [`policies.rs`](../../../crates/quorate/tests/users/programs/policies.rs) was the expected failure. In [`turns.rs`](../../../crates/daemons/src/signer/turns.rs), one test bounds the wait behind floods with long and with short lives. Another demands the key's whole rate from an overload that is spread over 1 to 400 committees. In the tester's case on real processes, all four decisions were approved in 6.2 to 6.5 s.

The same report had `signer --once` time out behind its own downloads. That is [V23](v23-a-single-run-fetched-everything-at-once.md), and its rest is [Y113](y113-a-single-run-floods-its-link-after-small-decisions.md).
