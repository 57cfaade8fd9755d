# Y301: the relay missed a stop in a short stall, and called itself healthy

> The relay learned of stops from the inbox, which tells only of open decisions. It now follows the feed of outcomes.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0. [Y135](y135-a-stop-during-the-gates-restart.md) had named the case, and not reproduced it.

**How it showed.** The leader stalled for 2 s, while a transfer was opened and stopped. For 20 s the gate lacked the stop, and `/healthz` passed. After a restore the reference was paid (3 runs of 3). Under kills and pauses, 10 of 874 stops were late. After `init --replace-lost-record`, `/healthz` also passed for 24 s while the new record lacked every stop.

**Cause.** The inbox gives no notice of a decision that has ended by the time that its page is made, which left the search every 30 s. In the second case, nothing that the relay compared at each pulse had changed.

**Fix.** A withdrawal, an interruption or a gap in the shard's feed wakes the search. `/healthz` fails while the feed does, and until a search has run after the feed's first page. The list of noticed decisions is deleted. The gate's overview names its record's birth, so the relay starts each vault anew for a new record.

| Option | Verdict |
|---|---|
| Have the inbox tell of ended decisions | It changes the nodes, and every signer's stream |
| One feed for each vault | Built first. A thousand vaults would keep a thousand requests waiting at a balancer, and use up a quota |
| Search every second | A page of history each second for every idle vault |

**Cost,** calculated. One waiting request for each shard that has a vault, renewed every 20 s or with each page of outcomes. If a shard's vaults share no start of their names, the relay is sent the outcomes of all committees there that its credential may read, without proofs. A stop reaches the gate about six round trips after it is reported, also across regions, and `/healthz` passes meanwhile.

**Tests.** `a_stop_that_the_inbox_does_not_tell_of_reaches_the_gate_before_the_next_search` and `a_relay_is_healthy_only_once_a_new_record_has_the_stops`.

The second failed in 7 runs of 20 at first. Only the task that sends payments had noticed the gate's absence, and its recovery made `/healthz` pass before the next pulse saw the new record. Every task's recovery now asks for a new search. A record that is replaced with no call failing can still leave `/healthz` passing for one pulse of 2 s.

**The rate,** by `measure/gate.py` with debug builds, on ten cores of a machine whose load was 130 to 190. In alternate runs, the build from before Y300 to Y306 gave 407, 381 and 491 transfers a second, and the one after gave 339, 440 and 410. The ranges overlap, and the two builds also differ in other fixes.
