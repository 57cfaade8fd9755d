# Y135: A stop during the gate's restart waited 30 s

**Found by** a model, testing the cure of [Z10](z10-an-idle-gate-learned-nothing.md) on real processes.

**How it showed.** A transfer was opened and stopped while the gate restarted. The gate and the relay then ran for 15 s, and `/healthz` passed. After a restore the reference read `unsigned`, and was paid.

**Cause.** The relay shows the gate the end of each decision that it tracks, and it tracks those that a round finds open. No round succeeded while this one was open. That left the search of the history, which slept for 30 s and did not know that it was behind.

**Fix.** The first good round after a failure wakes the search, and `/healthz` fails until that has ended. A round also wakes it if the inbox has told of a decision that the round did not find open.

**Cures that lose.** Waking the search at each failed round would run it twice a second for as long as one decision fails. Waking it at each notice that is not yet tracked would run it for every transfer. Failing `/healthz` for a notice that no round found would make a healthy relay flap whenever a notice came late.

**Test.** `a_relay_is_healthy_only_once_the_gate_has_the_stops_from_its_restart`. No test draws a decision that opens and ends between two good rounds, since that takes a race.

**Cost.** One more search for each vault whose rounds have failed, and one for each decision that ends before a round sees it. A search reads only the recent end of the history.

**What is left to the search every 30 s.** By reading, two cases are: a decision that ends before any node has told the inbox of it, and a stop that the gate answers with a hold, which the round then forgets. Neither has been reproduced.
[Y301](y301-the-relay-missed-a-stop-in-a-short-stall.md) later did that for the first, and its fix covers both.
