# M102: a removal of the abandoned time outlasts `--give-up-timeline`

**Found by** a model tester of [M75](m75-an-abandoned-roster-stops-the-live-fleet.md)'s fix, on real processes. The code before that fix has it too.

**How it shows.** Nodes that have given up their timeline go on refusing a node that only that timeline had removed. Shards wait, and the status advises a write-off. Deleting their `node.peers.json`, and `--trust-disk`, ends it.

**Cause.** The list of peers only moves forwards, and a give-up resets it only after a split.

**Fix.** A give-up of the fleet committee's shard leaves a note in the list. Once the node has caught up with that shard's ledger, the list takes the kept roster, though its version may be lower. Of the nodes that were out, only that roster's members come back.
By reading, the old list also ignored the kept timeline's next removals, until their version had reached its own. That ends too.

| Option, weighed by reading | What speaks against it |
|---|---|
| Admit removed nodes until the node has caught up | Every give-up would let in keys that were removed before the fork, and those may be a thief's |
| Take the roster of whatever ledger it has copied so far | That may be a part, or an old peer's, from before such a removal |
| Ask a peer that has not given up for its list | It would cure the first case below, but needs a new message in the handshake |

**Left.** We tried seven sets of yielding nodes, in a fleet of four whose node 3 had been removed. Five ended healthy. The other two still wait, since the fleet committee's shard cannot serve:

- Node 3 has that shard's only kept log.
- Node 3 is the only node of the kept timeline. No node can then tell it from a thief who has its key and an old disk.

The command now says what leads out: delete the list on the nodes that yielded, and run `--accept-empty`. The status can still advise a write-off.

**Tests.** `a_node_that_gives_up_its_timeline_forgets_the_removals_in_it` was expected to fail. It now waits for the list itself, and not for fewer than five refusals, since those go on until the node has caught up.
`a_timeline_that_is_only_on_a_removed_node_can_be_kept_as_the_command_advises` takes the way out, and `so_it_does_if_only_a_removed_node_has_the_kept_log_of_the_fleet_committee` is expected to fail.

## An abandoned revival

**Found by** a model tester of that fix, on real processes. If the abandoned time had more revivals, the node kept every key of its old list. So it refused true nodes, and let in a key that the kept timeline had replaced.

**Cause.** Orders can arrive after the ledger, so I had kept the old keys until the count of revivals caught up. An abandoned revival never arrives.

**Fix.** That guard is gone, and the list takes the kept keys and count.

**Cost.** If a kept revival is not yet listed in the roster, the dead machine's key is back for the few rounds of gossip until the order comes. The same holds for any node that has missed that order.

**Test.** `a_kept_roster_brings_back_only_its_members_and_outranks_abandoned_revivals`.

## The second fix: the operator brings the kept list

The first fix waited until the node had caught up, and in the two cases above it never could. The node cannot know which of its removals were abandoned, but a kept node's `node.peers.json` says who is in the fleet.
So `--give-up-timeline` takes that file with `--roster-from`, and the list is right before the node starts. The note in the list, and the wait in the node's loop and its transport, are deleted. The nodes that only the abandoned time had added are forgotten too, which [M75](m75-an-abandoned-roster-stops-the-live-fleet.md) had left.

| Option | Verdict |
|---|---|
| Take the file if it is given, and else wait as before | The default would still stall, and the status would still advise the write-off of the only kept log |
| Always demand it | A fleet whose nodes have never changed has nothing to learn from it |
| **Demand it if the list names any other nodes, keys or addresses than the charter's** | Chosen. The command refuses before it changes anything |

**Cost.** A runbook for such a fleet needs one more step. A stale copy lets in nodes that were removed since, until the node has caught up. The command refuses its own list, another fleet's, a damaged one, and one of a node that had never run.

**Tests.** The expected failure passes once it gives the file, which a right fix has to ask for. The test of the old way out, by deleting the list, now takes the new one. Two more cover a growth and the refusals.

## The third fix: the list is only borrowed

[A tester](../../testing/trying-the-kept-list.md) gave the command a list of the abandoned side. The node then refused a true peer for ever, while the status said `healthy`.
So the first fix is back beside the second. A list that an operator has brought is noted as borrowed, and gives way to the fleet's roster once the node has caught up with that. The file gets the node as far as the ledger, and the ledger has the last word.

| Option, weighed by reading | What speaks against it |
|---|---|
| Refuse a list that equals the node's own | The right list does too, if every change came before the fork |
| Put a digest of the ledger into the list, and refuse one that this disk has | So has the list of a kept node that has been down since the fork. No list of 0.9.0 has a digest |
| Only show the difference in the status | The operator would have to mend what the node can mend itself |

**Cost.** It is that of the first fix. If a kept revival is not yet listed in the roster, the dead machine's key is back until its order comes by gossip.
A wrong list can still keep the node from catching up, or have it exit as removed. Then the status is not `healthy`, and the command must be run again with the right list.

**Test.** `it_forgets_them_even_if_it_is_given_a_list_of_the_abandoned_side`.
