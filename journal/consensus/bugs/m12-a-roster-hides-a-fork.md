# M12: a roster's version hid a fork, and a write-off could then choose a timeline

**Found by** a model tester, on the work towards 0.9.0. Its report and its script are lost, so the first case cannot be rerun. This entry was worked out from the unfinished fix and its tests.
The tester had five finds, M12 to M16. Only M13 was named in the code, so the other four numbers were given anew, and may differ from the tester's.

**How it shows.** Two timelines meet after a power cut, and one of them has given an order that raised the roster's version, such as a new retention.
The nodes with the lower version refuse `fleet status`, since they have "an old roster". Those with the higher one hear nothing from the others, so they show no fork, and call those nodes down.
The status also shows no fork while all nodes of one side really are down. The runbook's answer to nodes that are down is a write-off, and the service took it. An abandoned timeline could so win on the word of its own fleet committee.

**Cause.** There were four.

- A survey asked only in the newest roster, and a node answers only in a roster that it knows.
- A node took any higher version for a later one.
- The status knew a fork only from two reports that differ.
- No order asked whether there was a fork.

**Fix.** A node that knows of a fork also surveys the 32 rosters before its own, and answers `fleet status` whatever versions it hears.
The status keeps showing a fork while a node is silent, and names that node. No write-off or revival is taken while any node that was reached knows of a fork.

**Cost.** If a node of the other timeline is gone for good, every node must be stopped and started before it can be written off. They then forget a timeline that none of them holds. A survey in a fork takes up to 33 waves.

**Left.** If one side is more than 32 versions ahead, its nodes show the others as silent, and not their timeline. Ask through a node of the other side.

**Tests.** `timelines::every_node_shows_both_timelines_whatever_their_rosters` and `no_write_off_chooses_between_timelines_that_have_met` run in the simulator, and `nodes_that_have_restarted_write_off_a_timeline_whose_disks_are_gone` takes the way out.
`every_node_names_a_fork_in_which_one_side_gave_an_order` runs real nodes, and `a_fork_stands_while_its_other_side_is_down_and_ends_once_that_is_given_up` checks the status.
