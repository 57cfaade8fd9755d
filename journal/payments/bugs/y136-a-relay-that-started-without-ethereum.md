# Y136: A relay that started without Ethereum carried nothing

**Found by** a model, testing the cure of [Z10](z10-an-idle-gate-learned-nothing.md) on real processes.

**How it showed.** The relay restarted while the Ethereum node was down. It cast no vote and served no wait. A stop 40 s before a restore was lost, read `unsigned`, and was paid. `/healthz` did fail.

**Cause.** The relay started a vault's tasks only once it had the chain's id, though only offers and sending need it.

**Fix.** The id is asked for apart, and the relay waits at most 2 s for it. Without one, the tasks that decide and teach start, and no approval gets an offer. When the id comes, all tasks start anew, as they do when it changes.

**A cure that loses.** The tasks could have read the id from a shared cell, and gone on running. An offer could then count the payments of no chain and be made for the real one, and so promise funds twice.

**Test.** `a_relay_that_starts_without_ethereum_carries_votes_epochs_and_stops`, which also sees the transfer paid once the node answers.

**Cost.** A relay whose Ethereum node is away or slow at its start searches each vault's history twice.

**A slip in the test.** Its first form found the relay healthy in 1 run of 20 at a load of 110. That run was too short to hold the relay's wait of 2 s, so the node had answered after `kill -STOP`. The likely reason is that a process's threads run on until one has taken the signal. The rig now waits until all have stopped.
