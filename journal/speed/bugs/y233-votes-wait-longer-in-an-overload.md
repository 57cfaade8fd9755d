# Y233: in an overload, votes wait three times as long as in 0.10.0

> Mended in part, with Y241. The votes of an overload's first opens still wait longer.

**Found by** a tester, a model that did not write the code, on unchanged processes between 0.10.0 and 0.11.0.

**To reproduce it.** Pin three nodes with one shard to one core. Have the bench offer eight committees of nine members more than they carry, for 16 s. For stolen time, stop all three nodes for 70 ms of every 100.

**How it showed.** Each row is one pair of runs, in which each build ran its own bench. No run had a violation.

| Offered a second | A vote's p99 in 0.10.0, ms | Now | Approved by 0.10.0 | Now |
|---|---:|---:|---:|---:|
| 24,000, with `--shed` | 270 | 778 | 226,213 | 228,486 |
| 12,000 and stolen time, with `--shed` | 750 | 2,425 | 35,266 | 62,699 |
| The same without `--shed` | 2,720 | 2,146 | 71,776 | 72,432 |

One more pair had 354 and 1,139 ms.

**Cause.** The client changed too, but [runs that crossed the builds](y241-an-old-client-drowns-new-nodes.md) put it down to the nodes. We first blamed the fix of [K80](k80-stolen-time-sheds-a-calm-load.md), but taking it out alone changes little. With 30% of the time stolen and the client of 0.10.0, a vote's p99 was 5.9 s with it and 5.6 s without. It fell to 1.0 s once the nodes also stopped waiting for a backlog to stand (`STANDING_S` and `STALL_S`, from `5a35b1d3`). Each figure is one run of a debug build. The overload with no stolen time was not taken apart, so its cause is still unknown.

**Fix.** A trace showed that the nodes hardly refused at all, because the backlog lay in the client. [Y241](y241-an-old-client-drowns-new-nodes.md) has the rule, and the figures of old and new nodes side by side.

**What is left.** Until its votes come, an overload looks like a surge that the node can carry. Nodes of 0.10.0 refused both at the first long wait, which was K80. In the model, the votes of the first opens wait 2.6 s with 70% stolen, where they waited 5.9 s before the fix, and 0.1 s under the rule of 0.10.0. Where nothing is stolen, the model never meets the new rule.

We keep both older rules all the same. Without them the nodes approved a third as many decisions in the run above, and the model's calm surge loses 29,812 opens.

**Test.** `the_votes_of_an_overloads_first_opens_wait_for_less_than_a_second` in [`windows.rs`](../../../crates/flow/tests/windows.rs) is expected to fail.
