# Z70 and K97: the operator's tools counted witnesses that do not count

**Found by** two testers, both models that did not write the code, on real processes.

**How it showed.**

1. Four of nine nodes were dead, and no shard needed them. One of the other five restarted, and could not catch up in a bare majority, so no revocation passed. `fleet recover --gone` exited with 0 and said that no order was needed. A write-off by hand ended the wait in three seconds. That showed in three runs of three.
2. Two of nine nodes were cut off until they were excused. When they returned, `can-stop --wait` said yes for three others. Six nodes then ran and four counted, so a freeze waited until the three were back. That showed in six runs of six, after five tries on average. In another run `fleet status --healthy` passed beside an excused node.

**Cause.** There were three counts. The remedy counted the nodes that were up, the health asked each node whether it was sure, and `can-stop` took the same word. But a node that was only cut off calls itself sure until it hears of its excuse.

**Fix.** `health/witnesses.rs` has the one count: the nodes that are sure, and neither excused nor written off, in each roster that has a say.

- The node that answers reports no witness as sure that any of its ledgers excuses. The answer's own list has only those that every shard excuses. The command leaves those out too, since a node of 0.10.0 may answer it during an upgrade.
- If every shard serves and a roster lacks its majority, the status says that rotations can wait. If most of that roster runs, its silent nodes are *awaited*, just like those that a shard waits for. So the advice, the probe of nodes that only look dead, and the write-off all come from the code that was there.
- Nodes that run may be about to catch up. So `fleet recover` watches for five seconds before it drafts that write-off, even for nodes in `--gone`. With no node down, it waits, and exits with 6.

**K97** was mostly mended [earlier](../../testing/a-newcomer-and-three-incidents.md). `fleet recover` no longer says that the fleet has not recovered while every shard serves and rotates.
A plain `fleet status` still exits with 0 whenever it got an answer, under the heading `NEEDS ATTENTION`. The manual says so, scripts read its JSON while a fleet ails, and `--healthy` gives the verdict as an exit code.

**Tests.** In `health/tests.rs`: `an_excused_node_is_no_witness_to_count_on_whatever_it_says` and `a_step_is_left_while_every_shard_serves_and_too_few_witnesses_count`.
In the simulator's `excuses`: `no_node_is_reported_as_a_sure_witness_while_any_shard_excuses_it`. All three failed before.

On real processes both first scripts now exit with 0. The first wrote the four nodes off and removed them, and the second held in twelve tries of twelve.

**Cost.** One more pass over the ledgers' excuses for each status. After an excused node returns, `can-stop` and `--healthy` wait until the last shard has taken it back.

**Left.** The answering node reads only the fleet committee's ledger afresh. If it was cut off itself, it may not know that another shard has yet to take a node back, for the moment by which that shard lags.
