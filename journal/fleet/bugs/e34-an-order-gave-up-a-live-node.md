# E34: an order gave up a node that its signers did not mean

**Found by** a tester of 0.8.0, a model that did not write the code, on real processes.

## A revival shut out a node that answered

**How it showed.** A node was cut off from its peers, and answered clients. The operator listed its own host for the revival, as one does with a pod, and both commands exited with 0.

**Cause.** The probe went by address, so it passed over a node whose successor had the same one. `cluster revive` had no probe.

**Fix.** Both commands ask who answers. Every node ends the roster's history with a receipt by its own key, even before it is admitted. Only another key than the old one counts as a successor.

The report suggested the handshake at the peer address. But that is the port which is cut off, in the tester's own script too.

**What that broke.** On a busy machine the chart's check failed in 8 runs of 20, since `fleet revive` called a true successor "still answering". A successor refuses other requests, so the client doubted it, and sent the question to another node.
We first guessed that it was slow to start, and repeated the question, which only outwaited the doubt. The question now goes to that node whatever is thought of it, and 40 runs of 40 passed.

**Test.** `a_revival_asks_who_answers_at_the_old_address`, on processes.

## An old write-off hit the successor

**How it showed.** A write-off was signed, and the node was revived instead. The file was submitted while the new machine restarted, which was then out for good.

**Cause.** The order named only numbers.

**Fix.** From level 7, `write_off` means the first key of each number. A new order, `write_off_by_key`, names the present key of a node that has been revived or rekeyed. A rekey counts, since it can bring a new machine too.

| Option, weighed by reading | Verdict |
|---|---|
| Refuse an order whose deadline is before the revival's | Orders have different lives, and their drafters different clocks |
| Name the roster's version | A revival is in force before it is listed |
| Always name the keys | Every program and signer of 0.8.0 would have to change |
| **Name only later keys** | Chosen |

**Cost.** A command line of 0.8.0 cannot write off a node that has had another key, once the upgrade is finished. Until then the old rule holds, since 0.8.0 cannot read the new order.

**A second case,** known from reading. A node that was revived, never listed and then removed was judged by the key in the roster, so the old write-off could hit it.
No client can learn a removed node's unlisted key, so to judge by that key would bar every write-off of it. The removal is now refused until the key is listed or the node is written off.
`a_revived_node_is_not_removed_before_its_key_is_listed` shows that. A node that 0.8.0 has already removed so is judged as before.

**Tests.** `a_write_off_does_not_hit_a_later_holder_of_the_number` in the simulator, and `a_write_off_is_for_the_machine_that_its_signers_meant` on processes.

**A regression.** The probe took any key but the roster's for a successor's. A model tester had a node rekeyed while it went on running with its old key, and it was then revived though it answered; 0.8.0 had refused that. Now the order passes only if the answering key is the one that it names, and its preparation only if the roster never had that key (`a_node_that_still_runs_with_its_replaced_key_is_not_revived`).
